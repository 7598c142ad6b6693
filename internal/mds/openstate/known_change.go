package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// InitializeKnownChange records the change attribute that client receives with its first open of a file.
//
// A later open sets no value, after a reclaim either. The client can process that reply after the reply
// to a commit of its earlier open, and then ignores the attributes in it as outdated.
func (t *Table) InitializeKnownChange(client clientstate.Key, id object.FileID, change uint64) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	if h := f.holderByClient[client]; h != nil && h.knownChange == 0 && h.hasSingleOpen() {
		h.knownChange = change
	}
}

// hasSingleOpen reports whether the client's state of the file results from one OPEN.
func (h *holder) hasSingleOpen() bool { return len(h.opens) == 1 && h.opens[0].stateID.Sequence == 1 }

// AdvanceKnownChange reports whether the commits of client explain every change of a file since its
// first open. change is the change attribute after such a commit, which has incremented it once.
func (t *Table) AdvanceKnownChange(client clientstate.Key, id object.FileID, change uint64) bool {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	h := f.holderByClient[client]
	if h == nil || h.knownChange == 0 || change != h.knownChange+1 {
		return false
	}
	h.knownChange = change
	return true
}

// AnticipateKnownChange precedes a WRITE of client, which increments the change attribute once. Concurrent WRITEs
// finish in any order, so each counts beforehand. The known value can then cover another client's change, but only
// until the last of those WRITEs has finished. If one fails, the caller must call ForgetKnownChange.
func (t *Table) AnticipateKnownChange(client clientstate.Key, id object.FileID) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	if h := f.holderByClient[client]; h != nil && h.knownChange != 0 {
		h.knownChange++
	}
}

// IsKnownChange reports whether the WRITEs of client explain every change of a file from its first open up to change.
func (t *Table) IsKnownChange(client clientstate.Key, id object.FileID, change uint64) bool {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	h := f.holderByClient[client]
	return h != nil && change <= h.knownChange
}

// ForgetKnownChange makes every later change count as another client's, and reports whether client had a known one.
func (t *Table) ForgetKnownChange(client clientstate.Key, id object.FileID) (wasKnown bool) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	if h := f.holderByClient[client]; h != nil {
		wasKnown, h.knownChange = h.knownChange != 0, 0
	}
	return wasKnown
}
