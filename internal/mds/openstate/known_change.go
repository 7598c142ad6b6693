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
	if h := f.holderByClient[client]; h != nil && h.knownChange == 0 && len(h.opens) == 1 && h.opens[0].stateID.Sequence == 1 {
		h.knownChange = change
	}
}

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
