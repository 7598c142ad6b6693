package objectstore

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// minClockStep is the least change between the wall clock and the monotonic clock that can be a suspension.
const minClockStep = time.Millisecond

// runClock is the wall time of the store's start plus the time that has passed since, so that
// a step of the wall clock changes the age of no write of this run.
//
// Go's monotonic clock stops while the machine is suspended. A later write would then seem
// to precede a revocation during the suspension. CLOCK_BOOTTIME goes on, but needs a system
// call, so it is read only after a step of the wall clock, which each resumption causes.
type runClock struct {
	startTime             time.Time
	readSuspendedDuration func() time.Duration
	initialSuspension     time.Duration
	latestStep            atomic.Pointer[clockStep]
}

// clockStep holds what the wall clock has gained on the monotonic clock in this run, and the part that suspensions explain.
type clockStep struct{ wallOffset, suspendedDuration time.Duration }

func newRunClock(readSuspendedDuration func() time.Duration) *runClock {
	c := &runClock{startTime: time.Now(), readSuspendedDuration: readSuspendedDuration, initialSuspension: readSuspendedDuration()}
	c.latestStep.Store(new(clockStep))
	return c
}

// readSuspendedDuration returns the time for which the machine has been suspended since its boot.
func readSuspendedDuration() time.Duration {
	var monotonic, sinceBoot unix.Timespec
	// These fail only for an unknown clock.
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &sinceBoot)
	return time.Duration(sinceBoot.Nano() - monotonic.Nano())
}

// convertElapsed takes the times since the start by the monotonic clock and by the wall clock.
func (c *runClock) convertElapsed(monotonicElapsed, wallElapsed time.Duration) time.Time {
	offset := wallElapsed - monotonicElapsed
	step := c.latestStep.Load()
	for (offset - step.wallOffset).Abs() >= minClockStep {
		// A preemption inside readSuspendedDuration increases its result. The maximum keeps the clock monotonic.
		next := &clockStep{wallOffset: offset, suspendedDuration: max(step.suspendedDuration, c.readSuspendedDuration()-c.initialSuspension)}
		if c.latestStep.CompareAndSwap(step, next) {
			step = next
			break
		}
		step = c.latestStep.Load()
	}
	return c.startTime.Add(monotonicElapsed + step.suspendedDuration)
}

// ReadClock returns the time that a write would get now.
func (s *Store) ReadClock() time.Time {
	now := time.Now()
	return s.clock.convertElapsed(now.Sub(s.clock.startTime), now.Round(0).Sub(s.clock.startTime)).Add(s.config.ClockSkew)
}
