package namespace

import (
	"errors"
	"strings"
)

// A tombstone records a deletion whose entry was restored, merged or purged by an operator. Without it, the
// entry's absence would look like a pause in a series of deletions.
//
// It is a TrashEntry whose path has tombstonePrefix, which keeps it out of ListTrash. Only the expiry index has
// it, so it is purged when its entry would have expired. Its type is never TypeRegular, so it references no inode.
const tombstonePrefix = "tombstone:"

// singleFileMode is the Inode.Mode of a tombstone after TrashRestoration.IsSingleFile.
const singleFileMode = 1

// makePurgeTombstone keeps no attribute of entry, and describes directoryPath, which is above it.
func makePurgeTombstone(entry *TrashEntry, directoryPath string) *TrashEntry {
	return &TrashEntry{
		TrashKey:   TrashKey{Path: tombstonePrefix + directoryPath, DeletionTime: entry.DeletionTime},
		ExpiryTime: entry.ExpiryTime, Inode: Inode{ID: entry.Inode.ID, Type: TypeDirectory},
	}
}

func makeRestoreTombstone(entry *TrashEntry, restoreTime int64, isSingleFile bool) *TrashEntry {
	tombstone := &TrashEntry{
		TrashKey:   TrashKey{Path: tombstonePrefix + entry.Path, DeletionTime: entry.DeletionTime},
		ExpiryTime: entry.ExpiryTime, ParentModifyTime: entry.ParentModifyTime,
		Inode: Inode{ID: entry.Inode.ID, Type: TypeFIFO, ModifyTime: entry.Inode.ModifyTime, ChangeTime: restoreTime, Size: entry.Inode.Size},
	}
	if entry.Inode.Type == TypeDirectory {
		tombstone.Inode.Type = TypeDirectory
	}
	if isSingleFile {
		tombstone.Inode.Mode = singleFileMode
	}
	return tombstone
}

// GetRestoreDetails describes the restore that has left a tombstone. restoreTime is 0 after a purge.
func (e *TrashEntry) GetRestoreDetails() (restoreTime int64, isSingleFile bool) {
	return e.Inode.ChangeTime, e.Inode.Mode == singleFileMode
}

// setExpiringRecord writes a record that only the expiry index has. For a tombstone,
// it must follow the removal of the entry, because it replaces that entry's key in the index.
func (t *transaction) setExpiringRecord(record *TrashEntry) {
	t.setRecord(makeTrashKey(record.TrashKey), (*trashRecord)(record))
	t.batch.Set(record.makeExpiryKey(), []byte(record.Path))
}

// addTombstone also removes replaced, unless that is nil.
func (n *Namespace) addTombstone(tombstone, replaced *TrashEntry) error {
	t, err := n.beginTransaction(0, tombstone.Inode.ID)
	if err != nil {
		return err
	}
	defer t.release()
	if replaced != nil {
		if _, err := t.removeTrashEntry(replaced); err != nil {
			return err
		}
	}
	t.setExpiringRecord(tombstone)
	t.commit(nil, tombstone.Inode.ID)
	return nil
}

// AddTombstone records the deletion time of a purged entry under directoryPath.
func (n *Namespace) AddTombstone(entry *TrashEntry, directoryPath string) error {
	return n.addTombstone(makePurgeTombstone(entry, directoryPath), nil)
}

// MoveTombstones replaces the tombstones that have purgedPath with those of a purge under directoryPath.
func (n *Namespace) MoveTombstones(purgedPath, directoryPath string) error {
	for after := (TrashKey{}); ; {
		page, err := n.ListTrash(tombstonePrefix+purgedPath, after, 1)
		if err != nil || len(page) == 0 || page[0].Path != tombstonePrefix+purgedPath {
			return err
		}
		if err := n.addTombstone(makePurgeTombstone(&page[0], directoryPath), &page[0]); err != nil && !errors.Is(err, ErrNotInTrash) {
			return err
		}
		after = page[0].TrashKey
	}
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
