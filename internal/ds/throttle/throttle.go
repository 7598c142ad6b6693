// Package throttle paces background copies so that they do not slow client I/O.
package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// adjustmentInterval is the length of one observation window.
	adjustmentInterval = 100 * time.Millisecond
	// pollInterval limits how late a waiter notices a refund or a higher rate.
	pollInterval = 5 * time.Millisecond
	// burstDuration is the unused time that a later acquisition may still use.
	burstDuration = 10 * time.Millisecond
)

// Throttle is the copy rate limit of one data server, shared by the copies of
// which it is the source or the target. It is safe for concurrent use.
type Throttle struct {
	startedCount  atomic.Int64
	finishedCount atomic.Int64
	totalLatency  atomic.Int64

	mutex      sync.Mutex
	controller controller
	// availableTime is when the bytes acquired so far are within the rate.
	availableTime time.Time
	acquiredBytes int64 // in the current window
}

// New returns a Throttle whose rate never falls below minimumBytesPerSecond, which must be positive.
func New(minimumBytesPerSecond uint64) *Throttle {
	return &Throttle{controller: newController(float64(minimumBytesPerSecond))}
}

// BeginClientIO records the start of a client request that uses the disk. The
// caller passes the result to EndClientIO.
func (t *Throttle) BeginClientIO() time.Time {
	t.startedCount.Add(1)
	return time.Now()
}

// EndClientIO records and returns the latency of a client request.
func (t *Throttle) EndClientIO(startTime time.Time) time.Duration {
	latency := time.Since(startTime)
	t.totalLatency.Add(int64(latency))
	t.finishedCount.Add(1)
	return latency
}

// Acquire waits until the rate permits more bytes or deadline has passed, and
// then accounts for byteCount. It fails only if ctx ends.
func (t *Throttle) Acquire(ctx context.Context, byteCount uint64, deadline time.Time) error {
	for {
		delay := t.tryAcquire(int64(byteCount), time.Now(), deadline)
		if delay == 0 {
			return nil
		}
		select {
		case <-time.After(min(delay, pollInterval)):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// tryAcquire returns zero if it accounted for byteCount, and otherwise the time to wait.
func (t *Throttle) tryAcquire(byteCount int64, now, deadline time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now.Before(t.availableTime) && now.Before(deadline) {
		return t.availableTime.Sub(now)
	}
	if earliest := now.Add(-burstDuration); t.availableTime.Before(earliest) {
		t.availableTime = earliest
	}
	t.addBytes(byteCount)
	return 0
}

// Refund returns acquired bytes that were not copied.
func (t *Throttle) Refund(byteCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addBytes(-int64(byteCount))
}

func (t *Throttle) addBytes(byteCount int64) {
	t.acquiredBytes += byteCount
	t.availableTime = t.availableTime.Add(time.Duration(float64(byteCount) / t.controller.rate * float64(time.Second)))
}

// Run adapts the rate until ctx ends.
func (t *Throttle) Run(ctx context.Context) {
	ticker := time.NewTicker(adjustmentInterval)
	defer ticker.Stop()
	var pendingCount int64
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		finishedCount := t.finishedCount.Swap(0)
		pendingCount += t.startedCount.Swap(0) - finishedCount
		t.closeWindow(window{
			finishedCount: finishedCount,
			totalLatency:  time.Duration(t.totalLatency.Swap(0)),
			pendingCount:  pendingCount,
		}, time.Now())
	}
}

func (t *Throttle) closeWindow(observed window, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	observed.copyRate = float64(max(t.acquiredBytes, 0)) / adjustmentInterval.Seconds()
	t.acquiredBytes = 0
	previousRate := t.controller.rate
	t.controller.adjustRate(observed)
	// Outstanding bytes are repaid at the new rate. The limit keeps acquisitions
	// that passed their deadline from delaying later copies without bound.
	if debt := t.availableTime.Sub(now); debt > 0 {
		t.availableTime = now.Add(min(time.Duration(float64(debt)*previousRate/t.controller.rate), time.Second))
	}
}
