package tails

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
)

// HasPendingHole reports whether a host other than client may still fill a hole below size.
func HasPendingHole(entry *filestate.Entry, client clientstate.Key, size uint64) bool {
	for writer, holes := range entry.RecentHoles {
		if writer != client && holes.FindPendingHole(time.Now()) < size {
			return true
		}
	}
	return false
}

// trackHoles precedes the update of size for a write of client through the metadata server.
func (t *Tracker) trackHoles(entry *filestate.Entry, client clientstate.Key, size, offset, endOffset uint64) {
	if offset > size && entry.RecentHoles[client] == nil && t.GetProfile(client).Has(clientstate.FlushesPageCache) {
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
func (t *Tracker) startHoleTimeouts(entry *filestate.Entry, length uint64) {
	for _, holes := range entry.RecentHoles {
		if holes.RecordSync(time.Now(), length) {
			t.ScheduleTask(entry, coverage.FillTimeout, func() {}) // This keeps entry in memory.
		}
	}
}
