package namespace

import (
	"encoding/binary"
	"errors"
	"maps"
	"path"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// trashTable holds the directories whose trees retain deleted files.
type trashTable struct {
	// mutex orders the replacements of retentionByDirectory. The lock of a directory orders the changes of its record.
	mutex                sync.Mutex
	retentionByDirectory atomic.Pointer[map[object.FileID]time.Duration]
	// addedBytes is the result of GetAddedTrashBytes.
	addedBytes atomic.Uint64
	// mayHaveEntries is false if the trash has been empty throughout this term.
	mayHaveEntries atomic.Bool
	clock          deletionClock
	// expiryScanTime, if not nil, is when ListExpiredTrash may scan again.
	expiryScanTime atomic.Pointer[time.Time]
}

func makeRetentionKey(directory object.FileID) []byte {
	return binary.BigEndian.AppendUint64([]byte(retentionKeyPrefix), uint64(directory))
}

func (n *Namespace) loadTrash() error {
	retentions := map[object.FileID]time.Duration{}
	var decodeErr error
	scanErr := n.leader.Scan(makeRetentionKey(0), makeRetentionKey(^object.FileID(0)), func(key, value []byte) bool {
		var retention integerRecord
		decodeErr = decodeRecord(key, value, &retention)
		retentions[object.FileID(binary.BigEndian.Uint64(key[len(retentionKeyPrefix):]))] = time.Duration(retention)
		return decodeErr == nil
	})
	n.trash.retentionByDirectory.Store(&retentions)
	oldest, listErr := n.ListOldestTrash(0, 1)
	if len(oldest) > 0 {
		n.trash.mayHaveEntries.Store(true)
		n.trash.addedBytes.Store(1 << 60)
	}
	return errors.Join(scanErr, decodeErr, listErr)
}

// GetRetentions returns the retention of each directory that has its own. The result is read-only.
func (n *Namespace) GetRetentions() map[object.FileID]time.Duration {
	return *n.trash.retentionByDirectory.Load()
}

// SetRetention makes the tree at directory retain the files that are deleted from now on. The
// nearest retention above a file applies. Zero removes that of directory.
func (n *Namespace) SetRetention(directory object.FileID, retention time.Duration) error {
	t, inode, err := n.lockInode(directory)
	if err != nil {
		return err
	}
	defer t.release()
	if inode.Type != TypeDirectory {
		return syscall.ENOTDIR
	}
	t.setRetention(directory, retention)
	t.commit(nil, directory)
	return nil
}

// setRetention takes effect at once, so the transaction must commit.
func (t *transaction) setRetention(directory object.FileID, retention time.Duration) {
	if t.namespace.GetRetentions()[directory] == retention {
		return
	}
	table := &t.namespace.trash
	table.mutex.Lock()
	defer table.mutex.Unlock()
	retentions := maps.Clone(t.namespace.GetRetentions())
	if retention == 0 {
		delete(retentions, directory)
		t.batch.Delete(makeRetentionKey(directory))
	} else {
		retentions[directory] = retention
		t.setRecord(makeRetentionKey(directory), new(integerRecord(retention)))
	}
	table.retentionByDirectory.Store(&retentions)
}

func (t *transaction) removeDeletedRetentions() {
	for i := range t.members {
		if m := &t.members[i]; m.isChanged && !m.exists {
			t.setRetention(m.node.id, 0)
		}
	}
}

// trashDestination says how to retain a file. The zero value retains nothing.
type trashDestination struct {
	path      string
	retention time.Duration
	ancestors []TrashAncestor
}

// findTrashDestination precedes the locks of a removal, because it reads the ancestors. It leaves
// the errors of an invalid location to that removal.
func (n *Namespace) findTrashDestination(location Location) (trashDestination, error) {
	retentions := n.GetRetentions()
	if len(retentions) == 0 && !n.trash.mayHaveEntries.Load() {
		return trashDestination{}, nil
	}
	// The directory that has a retention is retained too.
	target := resolution{Location: location}
	if err := n.resolveLocation(&target); err != nil {
		return trashDestination{}, err
	}
	retention := retentions[target.fileID]
	for id := location.Directory; retention == 0; {
		directory, err := n.GetInode(id)
		retention = retentions[id]
		if err != nil || directory.Type != TypeDirectory {
			return trashDestination{}, err
		}
		if retention == 0 && id == RootID {
			return n.findAncestorDestination(&target)
		}
		id = directory.Parent
	}
	destination, err := n.describeLocation(location)
	destination.retention = retention
	return destination, err
}

// describeLocation returns the destination of location, without a retention.
func (n *Namespace) describeLocation(location Location) (trashDestination, error) {
	directoryPath, err := n.buildPath(location.Directory)
	if err != nil {
		return trashDestination{}, err
	}
	ancestors, err := n.listTrashAncestors(location.Directory)
	return trashDestination{path: path.Join(directoryPath, location.Name), ancestors: ancestors}, err
}

// findAncestorDestination retains a directory without a retention for as long as what was deleted below it. A
// restore needs its owner and its mode, which may have been all that protected those files.
func (n *Namespace) findAncestorDestination(target *resolution) (trashDestination, error) {
	if target.fileID == 0 || !n.trash.mayHaveEntries.Load() || target.bucket.entries[target.bucket.findIndex(target.Name)].Type != TypeDirectory {
		return trashDestination{}, nil
	}
	destination, err := n.describeLocation(target.Location)
	if err != nil {
		return trashDestination{}, err
	}
	expiryTime, err := n.findLatestExpiry(destination.path)
	destination.retention = max(0, time.Duration(expiryTime-n.Now()))
	return destination, err
}

// findLatestExpiry returns the latest ExpiryTime of the entries below directoryPath, or 0 if there is none.
func (n *Namespace) findLatestExpiry(directoryPath string) (expiryTime int64, err error) {
	for after := (TrashKey{Path: directoryPath}); ; {
		entries, err := n.ListTrash(directoryPath, after, orphanPageLength)
		for index := range entries {
			after, expiryTime = entries[index].TrashKey, max(expiryTime, entries[index].ExpiryTime)
		}
		if len(entries) < orphanPageLength {
			return expiryTime, err
		}
	}
}
