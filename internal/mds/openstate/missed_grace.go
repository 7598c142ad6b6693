package openstate

import (
	"bytes"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// The plain opens of a client that has missed its grace period are unknown. Each file of
// an earlier term that has no link at the end of grace therefore counts as its expired open.
// A purge skips all files of earlier terms for as long as an expired open would last.

// RecordMissedGrace must be called while grace is active, and RecordExpiry must follow. It does not block.
func (t *Table) RecordMissedGrace(client clientstate.Key, ownerID string) {
	t.expired.addClient(t.newMissingClient(client, ownerID))
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	if t.expired.ownerByMissingClient == nil {
		t.expired.ownerByMissingClient = map[clientstate.Key]string{}
	}
	t.expired.ownerByMissingClient[client] = ownerID
}

// newMissingClient returns the entry for the unknown opens of client. A third field separates its key from those of the known ones.
func (t *Table) newMissingClient(client clientstate.Key, ownerID string) *expiredClient {
	return &expiredClient{
		recordKey:        records.MakeKey(records.PrefixExpiredOpens, uint64(client), 0, 0),
		ownerID:          ownerID,
		endTime:          time.Now().Add(expiredOpenLifetime),
		unknownFileLimit: t.firstNewFile,
	}
}

// saveMissedGrace submits the entry that RecordMissedGrace has added for client, if any.
func (t *Table) saveMissedGrace(client clientstate.Key, ownerID string) {
	missing := t.newMissingClient(client, ownerID)
	if t.expired.hasClient(func(expired *expiredClient) bool { return bytes.Equal(expired.recordKey, missing.recordKey) }) {
		var batch metastore.Batch
		records.SetValue(&batch, missing.recordKey, missing)
		t.leader.Submit(&batch)
	}
}

// mayHaveUnknownOpen reports whether a client that has missed its grace period, and may still return, could have f open.
func (t *Table) mayHaveUnknownOpen(f *file) bool {
	return t.expired.hasClient(func(expired *expiredClient) bool { return f.id < expired.unknownFileLimit })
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
