package recovery

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// maxReservedDuration keeps a writer that always fails from starving the others.
const maxReservedDuration = 20 * time.Second

// AddWaiter queues a request that waits for the intent. Waiters are served in order.
func (f *File) AddWaiter(client clientstate.Key) {
	f.waiters = append(f.waiters, client)
	if client == f.InterruptedWriter {
		f.turnDeadline = time.Time{}
	}
}

// RemoveWaiter undoes one AddWaiter.
func (f *File) RemoveWaiter(client clientstate.Key) {
	index := slices.Index(f.waiters, client)
	f.waiters = slices.Delete(f.waiters, index, index+1)
}

// ExtendHold protects the latest grant from waiters, but not from a repair, for duration.
func (f *File) ExtendHold(duration time.Duration) { f.extendedHold = duration }

// EndExtendedHold undoes ExtendHold, and reports whether that can make a recall due.
func (f *File) EndExtendedHold() bool {
	wasExtended := f.extendedHold > 0
	f.extendedHold = 0
	return wasExtended && f.hasConflictingWaiter()
}

// CanSetAttributes reports whether an AttributeWaiter may proceed.
func (f *File) CanSetAttributes() bool { return !f.HasIntent() && f.isNextWaiter(AttributeWaiter) }

func (f *File) isNextWaiter(client clientstate.Key) bool {
	return len(f.waiters) == 0 || f.waiters[0] == client
}

func (f *File) hasConflictingWaiter() bool {
	return slices.ContainsFunc(f.waiters, func(client clientstate.Key) bool { return client != f.Intent.Client })
}

func (f *File) hasWaitingWriter() bool {
	return slices.ContainsFunc(f.waiters, func(client clientstate.Key) bool { return client != AttributeWaiter })
}

// reserveNextTurn lets a writer finish the writes that an error or a restart interrupted
// before any other writer runs. Part of them may be on the source, and a client
// cannot tell, so repeating an append after another client's would duplicate it.
func (f *File) reserveNextTurn(client clientstate.Key) {
	if client != ServerWriter && (f.reservedSince.IsZero() || f.environment.Now().Sub(f.reservedSince) < maxReservedDuration) {
		f.InterruptedWriter = client
		f.markChanged()
	}
}

func (f *File) cancelReservedTurn() {
	f.InterruptedWriter, f.turnDeadline = 0, time.Time{}
	f.markChanged()
}

func (f *File) hasNextTurn(client clientstate.Key) bool {
	return f.InterruptedWriter == client || f.InterruptedWriter == 0 && f.isNextWaiter(client)
}

func (f *File) beginTurn(client clientstate.Key) {
	if f.InterruptedWriter != client {
		f.reservedSince = time.Time{}
	} else if f.reservedSince.IsZero() {
		f.reservedSince = f.environment.Now()
	}
	f.cancelReservedTurn()
}

// isTurnUnclaimed reports whether the timeout runs for an interrupted writer that has not asked
// for its turn. It starts when another writer waits. turnDeadline and reservedSince are not
// stored, so while either is set the timeout runs without a waiter, which keeps the file in memory.
func (f *File) isTurnUnclaimed() bool {
	isTimed := f.hasWaitingWriter() || !f.turnDeadline.IsZero() || !f.reservedSince.IsZero()
	return isTimed && f.InterruptedWriter != 0 && !f.HasIntent() && !slices.Contains(f.waiters, f.InterruptedWriter)
}

// planTurnTimeout ends an unclaimed turn after Timing.TurnTimeout. idle is the plan apart from that.
func (f *File) planTurnTimeout(idle Action) Action {
	now := f.environment.Now()
	if f.turnDeadline.IsZero() {
		f.turnDeadline = now.Add(f.timing.TurnTimeout)
	}
	if now.Before(f.turnDeadline) {
		return Action{Kind: ActionWait, Until: f.turnDeadline, Blocker: idle.Blocker}
	}
	f.cancelReservedTurn()
	return idle
}
