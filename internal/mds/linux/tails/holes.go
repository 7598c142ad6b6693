package tails

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
)

// getHostTime converts now to a clock that stops while host is stalled.
func (t *Tracker) getHostTime(now time.Time, host clientstate.Key) time.Time {
	return now.Add(-t.SampleStalls(now, host).TotalDuration)
}

// FindPendingHole returns the offset of the first hole that a host other than client may still fill, or coverage.NoHole.
func (t *Tracker) FindPendingHole(entry *filestate.Entry, client clientstate.Key) uint64 {
	offset := uint64(coverage.NoHole)
	for writer, holes := range entry.RecentHoles {
		if writer != client && holes.HasRunningTimeout() {
			offset = min(offset, holes.FindPendingHole(t.getHostTime(time.Now(), writer)))
		}
	}
	return offset
}

// AwaitPendingHoles waits until FindPendingHole reaches size, or returns ErrHostStalled. It unlocks entry meanwhile.
func (t *Tracker) AwaitPendingHoles(entry *filestate.Entry, client clientstate.Key, size uint64) error {
	for startTime := time.Now(); t.FindPendingHole(entry, client) < size; {
		for writer, holes := range entry.RecentHoles {
			if now := time.Now(); writer != client && holes.HasRunningTimeout() && t.SampleStalls(now, writer).HasOutlastedTimeout(startTime, now) {
				return ErrHostStalled
			}
		}
		if !t.SleepUnlocked(entry, pollInterval) {
			return t.ctx.Err()
		}
	}
	return nil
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
	for writer, holes := range entry.RecentHoles {
		if holes.HasHoles() && holes.RecordSync(t.getHostTime(time.Now(), writer), length) && !entry.IsHolePollScheduled {
			t.pollPendingHoles(entry)
		}
	}
}

// pollPendingHoles lets the timeouts of the pending holes run without a reader, and keeps entry in memory until they end.
func (t *Tracker) pollPendingHoles(entry *filestate.Entry) {
	entry.IsHolePollScheduled = true
	t.ScheduleTask(entry, pollInterval, func() {
		if entry.IsHolePollScheduled = false; t.FindPendingHole(entry, 0) != coverage.NoHole {
			t.pollPendingHoles(entry)
		}
	})
}
