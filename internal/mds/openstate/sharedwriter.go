package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A new leader does not know the opens of a mount that has not reclaimed them, and so cannot push to it. Making every writer
// wait for that mount's lease would stall all clients. A writer's open is therefore recorded once such a mount may share its file.

// recordSharedWriters follows an OPEN of opener.
func (t *Table) recordSharedWriters(f *file, opener *holder, request OpenRequest) {
	if !f.hadWriter || request.IsReclaim {
		return
	}
	recordWriter := func(h *holder) {
		if !h.recordsAccess && h.getAccess()&ShareWrite != 0 {
			h.recordsAccess = true
			t.saveRecord(f, h)
		}
	}
	if request.Access&ShareWrite != 0 && request.MayMissPushReceiver && t.mayHaveUnreclaimedOpen(f) {
		recordWriter(opener)
	}
	for _, other := range f.holderByClient {
		if other != opener && other.receivesPushes {
			recordWriter(opener)
		}
		if other != opener && opener.receivesPushes {
			recordWriter(other)
		}
	}
}

// MayHaveUnreclaimedReceiver is false if no other client with pushes can have had the file open before the restart.
func (t *Table) MayHaveUnreclaimedReceiver(writer clientstate.Key, id object.FileID) bool {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	h := f.holderByClient[writer]
	return t.mayHaveUnreclaimedOpen(f) && (h == nil || h.recordsAccess || h.getAccess()&ShareWrite == 0)
}
