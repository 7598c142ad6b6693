// Package throttle paces background copies so that they do not slow client I/O.
package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// adjustmentInterval is the length of one observation window.
	adjustmentInterval = 100 * time.Millisecond
	// pollInterval limits how late a waiter notices a refund or a higher rate.
	pollInterval = 5 * time.Millisecond
	// burstDuration is the unused time that a later acquisition may still use.
	burstDuration = 10 * time.Millisecond
	// pauseLead is how much earlier than others a copy is admitted if a writer waits for it.
	pauseLead = 4 * pollInterval
	// idleDuration is the time without client requests after which such a copy is not limited.
	idleDuration = 50 * time.Millisecond
)

// Throttle is the copy rate limit of one data server, shared by the copies of
// which it is the source or the target. It is safe for concurrent use.
type Throttle struct {
	creationTime time.Time
	// lastClientOffset is the time from creationTime to the end of the latest client request.
	lastClientOffset atomic.Int64
	pendingCount     atomic.Int64
	finishedCount    atomic.Int64
	totalLatency     atomic.Int64

	mutex      sync.Mutex
	controller controller
	// availableTime is when the bytes acquired so far are within the rate.
	availableTime time.Time
	acquiredBytes int64 // in the current window
}

// New returns a Throttle whose rate never falls below minimumBytesPerSecond, which must be positive.
func New(minimumBytesPerSecond uint64) *Throttle {
	return &Throttle{creationTime: time.Now(), controller: newController(float64(minimumBytesPerSecond))}
}

// BeginClientIO records the start of a client request that uses the disk. The
// caller passes the result to EndClientIO.
func (t *Throttle) BeginClientIO() time.Time {
	t.pendingCount.Add(1)
	return time.Now()
}

// EndClientIO records and returns the latency of a client request.
func (t *Throttle) EndClientIO(startTime time.Time) time.Duration {
	latency := time.Since(startTime)
	t.totalLatency.Add(int64(latency))
	t.finishedCount.Add(1)
	t.lastClientOffset.Store(int64(startTime.Sub(t.creationTime) + latency))
	t.pendingCount.Add(-1)
	return latency
}

// GetRate returns the current limit in bytes per second.
func (t *Throttle) GetRate() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return uint64(t.controller.rate)
}

// Request asks to copy ByteCount bytes.
type Request struct {
	ByteCount uint64
	Deadline  time.Time
	// IsPause means that a writer waits. The request then precedes all others, is not
	// limited on an idle server, and does not wait for a deadline that it cannot meet.
	IsPause bool
}

// Acquire waits until the rate permits more bytes, or else no longer than the deadline,
// and reports which. It accounts for the bytes in both cases, and fails only if ctx ends.
func (t *Throttle) Acquire(ctx context.Context, request Request) (isAdmitted bool, err error) {
	for startTime := time.Now(); ; {
		delay, isAdmitted := t.tryAcquire(request, startTime, time.Now())
		if delay == 0 {
			return isAdmitted, nil
		}
		if !contexttime.Sleep(ctx, min(delay, pollInterval)) {
			return false, context.Cause(ctx)
		}
	}
}

// tryAcquire returns a delay of zero if it accounted for a request that has waited since startTime.
func (t *Throttle) tryAcquire(request Request, startTime, now time.Time) (delay time.Duration, isAdmitted bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	admissionTime, isExpired := t.availableTime, !now.Before(request.Deadline)
	if request.IsPause {
		admissionTime = admissionTime.Add(-pauseLead)
		lastClientTime := t.creationTime.Add(time.Duration(t.lastClientOffset.Load()))
		if t.pendingCount.Load() == 0 && now.Sub(lastClientTime) >= idleDuration {
			admissionTime, t.availableTime = now, now
		}
		// Without new client requests, the server may become idle before the deadline.
		isExpired = isExpired || admissionTime.After(request.Deadline) && lastClientTime.After(startTime)
	}
	if isAdmitted = !now.Before(admissionTime); !isAdmitted && !isExpired {
		return admissionTime.Sub(now), false
	}
	t.chargeBytes(request.ByteCount, now)
	return 0, isAdmitted
}

// Charge accounts for byteCount without waiting.
func (t *Throttle) Charge(byteCount uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.chargeBytes(byteCount, time.Now())
}

func (t *Throttle) chargeBytes(byteCount uint64, now time.Time) {
	if earliest := now.Add(-burstDuration); t.availableTime.Before(earliest) {
		t.availableTime = earliest
	}
	t.addBytes(int64(byteCount))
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
	for {
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		t.closeWindow(window{
			finishedCount: t.finishedCount.Swap(0),
			totalLatency:  time.Duration(t.totalLatency.Swap(0)),
			pendingCount:  t.pendingCount.Load(),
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
