package namespace

import (
	"encoding/binary"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// TrashOrigin is the newest entry that a directory was restored from or merged with. It is zero for any other directory.
type TrashOrigin struct {
	FormerID     object.FileID
	DeletionTime int64
}

// CodeXDR implements xdr.Value.
func (o *TrashOrigin) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &o.FormerID)
	xdr.Int64(c, &o.DeletionTime)
}

func makeTrashOriginKey(directory object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(trashOriginKeyPrefix), uint64(directory))
}

// GetTrashOrigin returns the origin of directory.
func (n *Namespace) GetTrashOrigin(directory object.FileID) (origin TrashOrigin, err error) {
	_, err = readRecord(n.leader, makeTrashOriginKey(directory), &origin)
	return origin, err
}

func (t *transaction) setTrashOrigin(directory object.FileID, entry *TrashEntry) {
	t.setRecord(makeTrashOriginKey(directory), &TrashOrigin{FormerID: entry.Inode.ID, DeletionTime: entry.DeletionTime})
}

// raiseTrashOrigin makes entry the origin of directory, unless that has a newer one.
func (n *Namespace) raiseTrashOrigin(directory object.FileID, entry *TrashEntry) error {
	t, _, err := n.lockInode(directory)
	if err != nil {
		return err
	}
	defer t.release()
	origin, err := n.GetTrashOrigin(directory)
	if err == nil && origin.DeletionTime < entry.DeletionTime {
		t.setTrashOrigin(directory, entry)
		t.commit(nil, directory)
	}
	return err
}
