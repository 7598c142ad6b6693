package namespace

import (
	"encoding/binary"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const orphanPageLength = 1024

// orphanRecord is the value in orphanTable. Its fields are optional, and 0 if absent.
type orphanRecord struct {
	// directory had the file's last name.
	directory object.FileID
	// formerQuota is the quota out of which UnchargeOrphan has taken the file.
	formerQuota quotaID
}

func (n *Namespace) readOrphanRecord(id object.FileID) (record orphanRecord, isFound bool, err error) {
	value, isFound, err := n.leader.Get(makeFileKey(orphanTable, id))
	var fields [16]byte
	copy(fields[:], value)
	return orphanRecord{object.FileID(binary.BigEndian.Uint64(fields[:])), quotaID(binary.BigEndian.Uint64(fields[8:]))}, isFound, err
}

func (r orphanRecord) encodeValue() []byte {
	value := binary.BigEndian.AppendUint64(nil, uint64(r.directory))
	if r.formerQuota != 0 {
		value = binary.BigEndian.AppendUint64(value, uint64(r.formerQuota))
	}
	return value
}

// ScanOrphans calls visit for each regular file without a link, in ID order, until it returns
// false. visit may block and may call the Namespace.
func (n *Namespace) ScanOrphans(visit func(object.FileID) bool) error {
	var next object.FileID
	for {
		var page []object.FileID
		err := n.leader.Scan(makeFileKey(orphanTable, next), []byte{orphanTable + 1}, func(key, _ []byte) bool {
			page = append(page, object.FileID(binary.BigEndian.Uint64(key[1:])))
			return len(page) < orphanPageLength
		})
		if err != nil {
			return err
		}
		for _, id := range page {
			if !visit(id) {
				return nil
			}
			next = id + 1
		}
		if len(page) < orphanPageLength {
			return nil
		}
	}
}

// IsOrphan reports whether a regular file has no link and may still be open. A file in the trash stops being one at its last close.
func (n *Namespace) IsOrphan(id object.FileID) (bool, error) {
	_, found, err := n.leader.Get(makeFileKey(orphanTable, id))
	return found, err
}

// Destroy deletes the orphan id with its extended attributes, together with batch, which may be
// nil. It returns EBUSY if the file has a link or a trash entry. After an error, nothing is submitted.
func (n *Namespace) Destroy(id object.FileID, batch *metastore.Batch) error {
	t, inode, err := n.lockInode(id)
	if err != nil {
		return err
	}
	defer t.release()
	if inode.isReferenced() {
		return syscall.EBUSY
	}
	t.useBatch(batch)
	if err := t.deleteInode(inode); err != nil {
		return err
	}
	t.batch.Delete(makeFileKey(orphanTable, id))
	t.commit(nil, id)
	return nil
}

// RecreateOrphan creates an empty regular file without a link under the ID of a destroyed one.
// It returns EEXIST if that file exists.
func (n *Namespace) RecreateOrphan(caller Credentials, id object.FileID, attributes Attributes, umask uint32) (Inode, error) {
	t, err := n.beginTransaction(0, id)
	if err != nil {
		return Inode{}, err
	}
	defer t.release()
	if t.getMember(id).exists {
		return Inode{}, syscall.EEXIST
	}
	var noDirectory Inode
	now := n.Now()
	request := &CreateRequest{Type: TypeRegular, Attributes: attributes, Umask: umask}
	inode := t.insertInode(n.makeInode(id, &noDirectory, request, now))
	inode.LinkCount, inode.ChangeTime = 0, now
	if err := setInitialAttributes(caller, &noDirectory, inode, request, now); err != nil {
		return Inode{}, err
	}
	t.batch.Set(makeFileKey(orphanTable, id), nil)
	t.commit(nil, id)
	return *inode, nil
}
