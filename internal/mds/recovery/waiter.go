package recovery

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// AddWaiter queues a request that waits for the intent. Waiters are served in order.
func (f *File) AddWaiter(client clientstate.Key) {
	f.waiters = append(f.waiters, client)
	f.hasRefusedWriter = f.hasRefusedWriter || client != AttributeWaiter
	if client == f.InterruptedWriter {
		f.reservation.deadline = time.Time{}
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
func (f *File) CanSetAttributes() bool { return !f.HasIntent() && f.hasNextGrant(AttributeWaiter) }

func (f *File) isNextWaiter(client clientstate.Key) bool {
	return len(f.waiters) == 0 || f.waiters[0] == client
}

func (f *File) hasConflictingWaiter() bool {
	return slices.ContainsFunc(f.waiters, func(client clientstate.Key) bool { return client != f.Intent.Client })
}

func (f *File) hasWaitingWriter() bool {
	return slices.ContainsFunc(f.waiters, func(client clientstate.Key) bool { return client != AttributeWaiter })
}
