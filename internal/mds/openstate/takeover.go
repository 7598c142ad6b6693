package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// anyReclaimer holds the records of the clients that may still reclaim an open which the table does not know.
const anyReclaimer clientstate.Key = 0

// RecordOpens makes the access of a file's opens durable. It accompanies a change of the file's owner, mode or names after
// which a reclaim with formerAccess is no longer plausible.
func (t *Table) RecordOpens(id object.FileID, formerAccess Share) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	if t.mayHaveUnreclaimedOpen(f) {
		h := f.ensureHolder(anyReclaimer)
		if h.unreclaimed == nil {
			h.unreclaimed = new(record)
			index := t.ensureIndex(anyReclaimer)
			index.mutex.Lock()
			index.unreclaimedFiles = append(index.unreclaimedFiles, id)
			index.mutex.Unlock()
		}
		h.unreclaimed.access |= formerAccess
	}
	t.recordOpens(f)
}

func (t *Table) recordOpens(f *file) {
	for _, h := range f.holderByClient {
		if h.recordsAccess = true; h.unreclaimed != nil {
			h.unreclaimed.access |= h.getAccess()
		}
		t.saveRecord(f, h)
	}
}

func (h *holder) getAccess() (access Share) {
	for _, o := range h.opens {
		access |= o.access
	}
	return access
}

// GetRecordedAccess returns the access that client may reclaim because of RecordOpens.
func (t *Table) GetRecordedAccess(client clientstate.Key, id object.FileID) (access Share) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	for _, key := range []clientstate.Key{client, anyReclaimer} {
		if h := f.holderByClient[key]; h != nil && h.unreclaimed != nil {
			access |= h.unreclaimed.access
		}
	}
	return access
}

// HasRecordedOpen reports whether client itself has an open from RecordOpens to reclaim.
func (t *Table) HasRecordedOpen(client clientstate.Key, id object.FileID) (isRecorded bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) { isRecorded = h.unreclaimed != nil && h.unreclaimed.access != 0 })
	return isRecorded
}
