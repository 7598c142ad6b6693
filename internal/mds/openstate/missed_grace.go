package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The plain opens of a client that has missed its grace period are unknown. Each file of
// an earlier term that has no link at the end of grace therefore counts as its expired open.

// RecordMissedGrace must be called while grace is active. It does not block.
func (t *Table) RecordMissedGrace(client clientstate.Key, ownerID string) {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	if t.expired.ownerByMissingClient == nil {
		t.expired.ownerByMissingClient = map[clientstate.Key]string{}
	}
	t.expired.ownerByMissingClient[client] = ownerID
}

// mayBecomeExpiredOpen reports whether addOrphansAsExpiredOpens can still select f.
func (t *Table) mayBecomeExpiredOpen(f *file) bool {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	return f.id < t.firstNewFile && len(t.expired.ownerByMissingClient) > 0
}

// addOrphansAsExpiredOpens follows the end of grace. The missing clients get about MaxStateIDCount opens in total at most.
func (t *Table) addOrphansAsExpiredOpens() error {
	t.expired.mutex.Lock()
	ownerByClient := t.expired.ownerByMissingClient
	t.expired.mutex.Unlock()
	if len(ownerByClient) == 0 {
		return nil
	}
	var files []object.FileID
	err := t.inodes.ScanOrphans(func(id object.FileID) bool {
		if id < t.firstNewFile {
			files = append(files, id)
		}
		return id < t.firstNewFile && len(files) < MaxStateIDCount/len(ownerByClient)
	})
	if len(files) > 0 {
		for client, ownerID := range ownerByClient {
			t.addExpiredOpens(client, ownerID, 0, files, expiredRights{})
		}
	}
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	t.expired.ownerByMissingClient = nil
	return err
}
