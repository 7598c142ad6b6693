package namespace

import (
	"encoding/binary"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// TrashOrigin is the newest entry that a directory was restored from or merged with. It is zero for any other directory.
type TrashOrigin struct {
	FormerID     object.FileID
	DeletionTime int64
	// earlierIDs has the other directories that this one continues, the newest first.
	earlierIDs []object.FileID
}

// maxEarlierIDCount bounds the size of a TrashOrigin. An omitted directory counts as another one, which only refuses more restores.
const maxEarlierIDCount = 1024

func (o *TrashOrigin) listIDs() []object.FileID {
	if o.FormerID == 0 {
		return nil
	}
	return append([]object.FileID{o.FormerID}, o.earlierIDs...)
}

// addEntry makes the directory continue that of entry, and those that it continued.
func (o *TrashOrigin) addEntry(entry *TrashEntry) {
	earlierID := entry.Inode.ID
	if o.DeletionTime < entry.DeletionTime {
		earlierID, o.FormerID, o.DeletionTime = o.FormerID, entry.Inode.ID, entry.DeletionTime
	}
	ids := slices.Concat(o.earlierIDs, entry.formerIDs)
	if earlierID != 0 {
		ids = slices.Insert(ids, 0, earlierID)
	}
	o.earlierIDs = ids[:min(len(ids), maxEarlierIDCount)]
}

// codeTrailingIDs codes a field that earlier formats lack.
func codeTrailingIDs(c *xdr.Codec, ids *[]object.FileID) {
	if c.HasMoreFields() {
		xdr.SliceFunc(c, ids, maxEarlierIDCount+1, xdr.Uint64[object.FileID])
	}
}

// CodeXDR implements xdr.Value.
func (o *TrashOrigin) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &o.FormerID)
	xdr.Int64(c, &o.DeletionTime)
	codeTrailingIDs(c, &o.earlierIDs)
}

func makeTrashOriginKey(directory object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(trashOriginKeyPrefix), uint64(directory))
}

// GetTrashOrigin returns the origin of directory.
func (n *Namespace) GetTrashOrigin(directory object.FileID) (origin TrashOrigin, err error) {
	_, err = readRecord(n.leader, makeTrashOriginKey(directory), &origin)
	return origin, err
}

func (t *transaction) setTrashOrigin(directory object.FileID, origin TrashOrigin, entry *TrashEntry) {
	origin.addEntry(entry)
	t.setRecord(makeTrashOriginKey(directory), &origin)
}

// raiseTrashOrigin adds entry to the origin of directory.
func (n *Namespace) raiseTrashOrigin(directory object.FileID, entry *TrashEntry) error {
	t, _, err := n.lockInode(directory)
	if err != nil {
		return err
	}
	defer t.release()
	origin, err := n.GetTrashOrigin(directory)
	if err == nil {
		t.setTrashOrigin(directory, origin, entry)
		t.commit(nil, directory)
	}
	return err
}
