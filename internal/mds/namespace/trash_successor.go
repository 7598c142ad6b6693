package namespace

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A successor record maps the ID of a deleted symbolic link or special file to the inode that a restore has
// created for it, so that a later restore links its other names to that. It is stored like a
// tombstone. Its key has the former ID as the deletion time, and its Inode.ID is the new one.
const successorPath = "successor:"

func makeSuccessorKey(formerID object.FileID) TrashKey {
	return TrashKey{Path: successorPath, DeletionTime: int64(formerID)}
}

// findLatestSuccessor returns the newest ID of the file that had the given id. That inode may have been deleted too.
func (n *Namespace) findLatestSuccessor(id object.FileID) (object.FileID, error) {
	for {
		record, err := n.GetTrashEntry(makeSuccessorKey(id))
		if errors.Is(err, ErrNotInTrash) {
			return id, nil
		} else if err != nil {
			return 0, err
		}
		id = record.Inode.ID
	}
}

// setSuccessor keeps the record for one retention of entry from now, because every other name was deleted before now.
func (t *transaction) setSuccessor(entry *TrashEntry, newID object.FileID, now int64) error {
	formerID, err := t.namespace.findLatestSuccessor(entry.Inode.ID)
	if err == nil {
		t.setExpiringRecord(&TrashEntry{
			TrashKey: makeSuccessorKey(formerID), ExpiryTime: now + (entry.ExpiryTime - entry.DeletionTime), Inode: Inode{ID: newID, Type: TypeFIFO},
		})
	}
	return err
}
