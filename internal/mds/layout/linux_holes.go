package layout

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
)

// A thread of a Linux host can sync its append before another thread has queued the preceding one, which
// may need that reply first. So the reader waits instead of the writer. See journal/linux-concurrent-append-holes.md.
//
// Invariant: a client gets no size that covers a pending hole of another host; see coverage.RecentHoles.
// The mirrors track the holes of direct writes, and filestate.Entry.RecentHoles those of all others.

// awaitPendingHoles unlocks entry meanwhile. Later writes cannot prolong the wait, because their holes are beyond size.
// It returns tails.ErrHostStalled if a hole remains.
func (m *Manager) awaitPendingHoles(entry *filestate.Entry, client clientstate.Key, size uint64) error {
	for m.hasPendingMirrorHole(entry, client, size) {
		if !m.SleepUnlocked(entry, flushPollInterval) {
			return m.ctx.Err()
		}
	}
	return m.tails.AwaitPendingHoles(entry, client, size)
}

// hasPendingMirrorHole unlocks entry meanwhile.
func (m *Manager) hasPendingMirrorHole(entry *filestate.Entry, client clientstate.Key, size uint64) bool {
	hasHole := func(mirror flushbarrier.Mirror) bool { return mirror.WriteCount > 0 && mirror.PendingHoleOffset < size }
	for _, writer := range m.listLinuxWriters(entry) {
		if grant := flushquery.FindGrant(entry, writer); writer != client && grant != nil && size > grant.SettledSize {
			if slices.ContainsFunc(m.flushes.QueryFlush(entry, grant), hasHole) {
				return true
			}
			grant.SettledSize = max(grant.SettledSize, size)
		}
	}
	return false
}
