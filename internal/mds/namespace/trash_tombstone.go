package namespace

import "strings"

// A tombstone records a deletion whose entry was restored, merged or purged by an operator. Without it, the
// entry's absence would look like a pause in a series of deletions.
//
// It is a TrashEntry whose path has tombstonePrefix, which keeps it out of ListTrash. Only the expiry index has
// it, so it is purged when its entry would have expired. Its type is never TypeRegular, so it references no inode.
const tombstonePrefix = "tombstone:"

// setTombstone must follow the removal of entry, because it replaces that entry's key in the expiry index.
func (t *transaction) setTombstone(entry *TrashEntry, deletedPath string) {
	tombstone := TrashEntry{
		TrashKey:   TrashKey{Path: tombstonePrefix + deletedPath, DeletionTime: entry.DeletionTime},
		ExpiryTime: entry.ExpiryTime,
		Inode:      Inode{ID: entry.Inode.ID, Type: TypeFIFO, ModifyTime: entry.Inode.ModifyTime, Size: entry.Inode.Size},
	}
	if entry.Inode.Type == TypeDirectory {
		tombstone.Inode.Type = TypeDirectory
	}
	t.setRecord(makeTrashKey(tombstone.TrashKey), (*trashRecord)(&tombstone))
	t.batch.Set(tombstone.makeExpiryKey(), []byte(tombstone.Path))
}

// AddTombstone records the deletion of a purged entry under deletedPath, which is its path or a directory above that.
func (n *Namespace) AddTombstone(entry *TrashEntry, deletedPath string) error {
	t, err := n.beginTransaction(0, entry.Inode.ID)
	if err != nil {
		return err
	}
	defer t.release()
	t.setTombstone(entry, deletedPath)
	t.commit(nil, entry.Inode.ID)
	return nil
}

// ListTombstones is ListTrash for tombstones.
func (n *Namespace) ListTombstones(treePath string, after TrashKey, limit int) ([]TrashEntry, error) {
	after.Path = tombstonePrefix + after.Path
	tombstones, err := n.ListTrash(tombstonePrefix+treePath, after, limit)
	for index := range tombstones {
		tombstones[index].Path = strings.TrimPrefix(tombstones[index].Path, tombstonePrefix)
	}
	return tombstones, err
}
