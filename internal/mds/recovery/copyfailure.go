package recovery

import (
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Invariant: a repair makes progress, changes its plan, or stalls with a Blocker. A failed copy
// ends the writer's pause, and the next copy reads from another identical mirror. A target whose
// copies keep failing is suspended, so another server takes its place.

const (
	// A target is suspended after maxCopyFailureCount consecutive failures that span minCopyFailureDuration.
	maxCopyFailureCount    = 3
	minCopyFailureDuration = 5 * time.Second
	suspensionDuration     = 30 * time.Second
	// maxSuspendedCount limits the targets that a repair adds if the fault is at the source.
	maxSuspendedCount = 3
)

// copyFailures counts the consecutive failed copies to one mirror. It outlasts the rounds, and is not stored.
type copyFailures struct {
	count       int
	firstTime   time.Time
	isSuspended bool
}

// recordCopyFailure follows a copy of the current round that has not brought target closer to its source.
func (f *File) recordCopyFailure(failed Copy, target *Mirror, err error) {
	now, failures := f.environment.Now(), &target.failures
	if failures.count++; failures.count == 1 {
		failures.firstTime = now
	}
	if failures.count >= maxCopyFailureCount && now.Sub(failures.firstTime) >= minCopyFailureDuration {
		failures.isSuspended, f.suspensionEnd = true, now.Add(suspensionDuration)
	}
	if failed.Mode == object.CopyWrittenRanges && errors.Is(err, control.ErrDamaged) {
		f.hasOverlayMetDamage = true
	}
	f.hasPauseFailed = true
	if f.hasRefusedWriter {
		f.hasRefusedWriter, f.copyRetryTime = false, now.Add(f.timing.ReservationTimeout)
	}
	f.resetRound()
	f.notBefore = now.Add(f.timing.RetryDelay)
}

// IsCopyAwaited reports whether a writer waits for the running copy.
func (f *File) IsCopyAwaited() bool { return f.hasRefusedWriter }

func (m *Mirror) isSuspended() bool { return m.failures.isSuspended }

// refusesCopies reports whether another copy to mirror is expected to fail.
func (f *File) refusesCopies(mirror *Mirror) bool {
	return mirror.isSuspended() || mirror.failures.count > 0 && f.isOnFullServer(mirror)
}

func (f *File) isSuspensionOver() bool {
	return !f.suspensionEnd.IsZero() && !f.environment.Now().Before(f.suspensionEnd)
}

// resumeTargets gives each suspended target one more attempt.
func (f *File) resumeTargets() {
	f.suspensionEnd = time.Time{}
	for index := range f.Mirrors {
		f.Mirrors[index].failures.isSuspended = false
	}
	f.resetRound()
}

// chooseCopySource returns source, or after a failed copy to target the next mirror with the same content.
func (f *File) chooseCopySource(source, target *Mirror) *Mirror {
	sources := append([]*Mirror{source}, f.selectMirrors(func(mirror *Mirror) bool {
		return mirror != source && mirror.isFenced() && mirror.round.status.HasSameContent(source.round.status)
	})...)
	return sources[target.failures.count%len(sources)]
}

func blockOnFailedCopy(target *Mirror) Blocker {
	return Blocker{Cause: BlockedByFailedCopy, Store: target.Store}
}
