package workload

import (
	"context"
	"math/rand/v2"
	"sort"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// ClosedLoopDepth is the number of concurrent operations of each client at the maximum rate.
const ClosedLoopDepth = 4

// SleepUntil returns at deadline, or with the cause of ctx if that ends first.
func SleepUntil(ctx context.Context, deadline time.Time) error {
	if !contexttime.Sleep(ctx, time.Until(deadline)) {
		return context.Cause(ctx)
	}
	return nil
}

func (l *Load) runOperation(ctx context.Context, s *stream, scheduledAt time.Time) error {
	startedAt := time.Now()
	err := s.run(ctx, scheduledAt)
	if duration := time.Since(startedAt); duration > s.longestOperation {
		s.longestOperation = duration
		l.update(func() { l.latencies.LongestOperation = max(l.latencies.LongestOperation, duration) })
	}
	return err
}

// runOpenLoop runs a stream as a Poisson process. Its schedule does not depend
// on latencies, so an operation that starts late includes that wait.
func (l *Load) runOpenLoop(ctx context.Context, s *stream, operationsPerSecond float64) {
	end := l.start.Add(l.config.Duration)
	for elapsedSeconds := 0.0; ctx.Err() == nil; {
		if elapsedSeconds += s.arrivals.ExpFloat64() / operationsPerSecond; elapsedSeconds >= l.config.Duration.Seconds() {
			return
		}
		scheduledAt := l.start.Add(time.Duration(elapsedSeconds * float64(time.Second)))
		now := time.Now()
		if now.After(end) {
			l.recordLatency(&l.latencies.Unissued, scheduledAt)
			continue
		}
		// Unlike a select on ctx, Sleep takes no lock that all streams share.
		time.Sleep(scheduledAt.Sub(now))
		if err := l.runOperation(ctx, s, scheduledAt); err != nil {
			l.addError(s.name, err)
			return
		}
	}
}

// runClosedLoop runs operations back to back, choosing each stream by its share.
func (l *Load) runClosedLoop(ctx context.Context, streams []*stream, random *rand.Rand) {
	cumulativeShares, total := make([]float64, len(streams)), 0.0
	for index, s := range streams {
		total += s.share
		cumulativeShares[index] = total
	}
	if SleepUntil(ctx, l.start) != nil {
		return
	}
	for now := time.Now(); now.Sub(l.start) < l.config.Duration; now = time.Now() {
		s := streams[sort.SearchFloat64s(cumulativeShares, random.Float64()*total)]
		s.mutex.Lock()
		err := l.runOperation(ctx, s, now)
		s.mutex.Unlock()
		if err != nil {
			l.addError(s.name, err)
			return
		}
	}
}
