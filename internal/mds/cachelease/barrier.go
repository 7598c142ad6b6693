package cachelease

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

// Wait ends when a client has acknowledged an invalidation, or its lease has expired.
type Wait struct {
	holder   *holder
	sequence uint64
	// deadline ends the lease that the client had at the time of the invalidation. A later
	// renewal does not extend the wait, because it delivers the invalidation.
	deadline time.Time
}

// GetClient returns the client whose acknowledgment ends the wait.
func (w Wait) GetClient() clientstate.Key { return w.holder.client }

func (w Wait) isOver(now time.Time) bool {
	return w.holder.acknowledgedSequence >= w.sequence || !now.Before(w.deadline)
}

func (w Wait) isIncludedIn(delivered coherence.Position) bool {
	return w.holder.unacknowledged.End.StreamID == delivered.StreamID && w.sequence <= delivered.Sequence
}

// Barrier holds the waits of one change, at most one for each client. All replies about its files
// share it, because each client that acknowledges may ask again at once. It is part of its Table's state.
type Barrier struct {
	waits []Wait
	// hasCallbacks means that the Manager has started them.
	hasCallbacks bool
}

// newBarrier returns nil if all waits are over. It keeps each client's latest wait, which outlasts its earlier ones.
func newBarrier(now time.Time, waits []Wait) *Barrier {
	waits = slices.DeleteFunc(waits, func(w Wait) bool { return w.isOver(now) })
	if len(waits) == 0 {
		return nil
	}
	slices.SortFunc(waits, func(a, b Wait) int {
		return cmp.Or(cmp.Compare(a.holder.id, b.holder.id), cmp.Compare(b.sequence, a.sequence))
	})
	return &Barrier{waits: slices.CompactFunc(waits, func(a, b Wait) bool { return a.holder == b.holder })}
}

// FindWait returns a wait that must still precede a reply. The reply carries the stream of its own
// client through delivered, so that part needs no acknowledgment.
func (b *Barrier) FindWait(now time.Time, delivered coherence.Position) (wait Wait, found bool) {
	for index, candidate := range slices.Backward(b.waits) {
		if candidate.isOver(now) {
			b.waits = slices.Delete(b.waits, index, index+1)
		} else if !candidate.isIncludedIn(delivered) {
			return candidate, true
		}
	}
	return Wait{}, false
}
