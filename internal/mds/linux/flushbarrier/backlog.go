package flushbarrier

import (
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// Linux can queue one WRITE behind many later ones, of any file. The silence of a hole thus proves
// nothing while its host is sending a backlog. See journal/overtaken-relayed-write.md.

const (
	// minBacklogSlotID is the least sa_highest_slotid that shows a backlog. A waiting COMMIT and a few calls beside it stay below it.
	minBacklogSlotID = 4
	// maxOvertakingWriteCount ends the wait for the hole of a sparse file on a host that always has a backlog. Linux has 64 slots.
	maxOvertakingWriteCount = 512
)

// Backlog counts the unstable WRITEs that a host has sent with other requests outstanding. It is safe for concurrent use.
type Backlog struct{ startedCount, finishedCount atomic.Uint64 }

// TrackWrite precedes an unstable WRITE, and finish follows it. highestSlotID is from its SEQUENCE.
func (b *Backlog) TrackWrite(highestSlotID uint32) (finish func()) {
	if highestSlotID < minBacklogSlotID {
		return func() {}
	}
	b.startedCount.Add(1)
	return func() { b.finishedCount.Add(1) }
}

// ObserveBacklog precedes IsOver, for each host that is flushing the file. It restarts the timeout
// if that host has sent a WRITE of a backlog since the previous call, or one still occupies a slot.
func (w *HoleWait) ObserveBacklog(now time.Time, host clientstate.Key, backlog *Backlog) {
	finishedCount := backlog.finishedCount.Load()
	previousCount, isKnown := w.finishedCountByHost[host]
	if !isKnown {
		previousCount = finishedCount
	}
	if w.finishedCountByHost == nil {
		w.finishedCountByHost = map[clientstate.Key]uint64{}
	}
	w.finishedCountByHost[host] = finishedCount
	w.overtakingWriteCount += finishedCount - previousCount
	if backlog.startedCount.Load() > previousCount && w.overtakingWriteCount < maxOvertakingWriteCount {
		w.deadline = now.Add(queuedWriteTimeout)
	}
}
