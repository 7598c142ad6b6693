package layout

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
)

// A thread of a Linux host can sync its append before another thread has queued the preceding one, which
// may need that reply first. So the reader waits instead of the writer. See journal/linux-concurrent-append-holes.md.
//
// Invariant: a client gets no size that covers a pending hole of another host; see coverage.RecentHoles.
// The mirrors track the holes of direct writes, and filestate.Entry.RecentHoles those of all others.

// awaitPendingHoles unlocks entry meanwhile. Later writes cannot prolong the wait, because their holes are beyond size.
func (m *Manager) awaitPendingHoles(entry *filestate.Entry, client clientstate.Key, size uint64) {
	for hasPendingServerHole(entry, client, size) || m.hasPendingMirrorHole(entry, client, size) {
		if !m.sleepUnlocked(entry, flushPollInterval) {
			return
		}
	}
}

// hasPendingMirrorHole unlocks entry meanwhile.
func (m *Manager) hasPendingMirrorHole(entry *filestate.Entry, client clientstate.Key, size uint64) bool {
	hasHole := func(mirror flushbarrier.Mirror) bool { return mirror.WriteCount > 0 && mirror.PendingHoleOffset < size }
	for _, writer := range m.listLinuxWriters(entry) {
		if grant := findLinuxGrant(entry, writer); writer != client && grant != nil && size > grant.SettledSize {
			if slices.ContainsFunc(m.queryFlush(entry, grant), hasHole) {
				return true
			}
			grant.SettledSize = max(grant.SettledSize, size)
		}
	}
	return false
}

func hasPendingServerHole(entry *filestate.Entry, client clientstate.Key, size uint64) bool {
	for writer, holes := range entry.RecentHoles {
		if writer != client && holes.FindPendingHole(time.Now()) < size {
			return true
		}
	}
	return false
}

// trackHoles precedes the update of size for a write of client through the metadata server.
func (m *Manager) trackHoles(entry *filestate.Entry, client clientstate.Key, size, offset, endOffset uint64) {
	if offset > size && entry.RecentHoles[client] == nil && m.Sessions.GetProfile(client).Has(clientstate.FlushesPageCache) {
		if entry.RecentHoles == nil {
			entry.RecentHoles = map[clientstate.Key]*coverage.RecentHoles{}
		}
		entry.RecentHoles[client] = new(coverage.RecentHoles)
	}
	for writer, holes := range entry.RecentHoles {
		if holes.SetLength(size); writer == client {
			holes.AddRange(offset, endOffset)
		} else {
			holes.FillRange(offset, endOffset)
		}
	}
}

// startHoleTimeouts precedes the first size that other clients get for the writes below length.
func (m *Manager) startHoleTimeouts(entry *filestate.Entry, length uint64) {
	for _, holes := range entry.RecentHoles {
		if holes.RecordSync(time.Now(), length) {
			m.scheduleTask(entry, coverage.FillTimeout, func() {}) // This keeps entry in memory.
		}
	}
}
