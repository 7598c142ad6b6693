package mds

import (
	"context"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	commitCheckInterval = 200 * time.Millisecond
	// maxCommitLatency is the part of each wait for the log that is no stall.
	maxCommitLatency = 100 * time.Millisecond
)

// commitStallMeter measures how long the log has held back replies. A client needs a reply before
// it can complete its reclaim, return a layout or ask for the next, so that time counts against none of those deadlines.
type commitStallMeter struct {
	mutex sync.Mutex
	// endedDuration sums the earlier stalls, and waitStart is zero unless a wait is in progress.
	endedDuration time.Duration
	waitStart     time.Time
}

// measureStalls calls waitDurable periodically, until that fails or ctx ends.
func (m *commitStallMeter) measureStalls(ctx context.Context, waitDurable func(context.Context) error) {
	for err := error(nil); err == nil && contexttime.Sleep(ctx, commitCheckInterval); {
		m.setWaitStart(time.Now())
		err = waitDurable(ctx)
		m.setWaitStart(time.Time{})
	}
}

func (m *commitStallMeter) setWaitStart(start time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.endedDuration, m.waitStart = m.sumStalls(), start
}

// getStalledDuration includes a stall that has not ended.
func (m *commitStallMeter) getStalledDuration() time.Duration {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.sumStalls()
}

func (m *commitStallMeter) sumStalls() time.Duration {
	if m.waitStart.IsZero() {
		return m.endedDuration
	}
	return m.endedDuration + max(0, time.Since(m.waitStart)-maxCommitLatency)
}
