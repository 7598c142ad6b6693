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
func (p *repairPlanner) recordCopyFailure(failed Copy, target *Mirror, err error) {
	now, failures := p.environment.Now(), &target.failures
	if failures.count++; failures.count == 1 {
		failures.firstTime = now
	}
	if failures.count >= maxCopyFailureCount && now.Sub(failures.firstTime) >= minCopyFailureDuration {
		failures.isSuspended, p.suspensionEnd = true, now.Add(suspensionDuration)
	}
	if failed.Mode == object.CopyWrittenRanges && errors.Is(err, control.ErrDamaged) {
		p.hasOverlayMetDamage = true
	}
	p.hasPauseFailed = true
	if p.grants.hasRefusedWriter {
		p.grants.hasRefusedWriter, p.copyRetryTime = false, now.Add(p.timing.ReservationTimeout)
	}
	p.resetRound()
	p.round.notBefore = now.Add(p.timing.RetryDelay)
}

// IsCopyAwaited reports whether a writer waits for the running copy.
func (p *repairPlanner) IsCopyAwaited() bool { return p.grants.hasRefusedWriter }

func (m *Mirror) isSuspended() bool { return m.failures.isSuspended }

func (p *repairPlanner) isSuspensionOver() bool {
	return !p.suspensionEnd.IsZero() && !p.environment.Now().Before(p.suspensionEnd)
}

// resumeTargets gives each suspended target one more attempt.
func (p *repairPlanner) resumeTargets() {
	p.suspensionEnd = time.Time{}
	for index := range p.Mirrors {
		p.Mirrors[index].failures.isSuspended = false
	}
	p.resetRound()
}

// chooseCopySource returns source, or after a failed copy to target the next mirror with the same content.
func (p *repairPlanner) chooseCopySource(source, target *Mirror) *Mirror {
	sources := append([]*Mirror{source}, p.selectMirrors(func(mirror *Mirror) bool {
		return mirror != source && mirror.isFenced() && mirror.round.status.HasSameContent(source.round.status)
	})...)
	return sources[target.failures.count%len(sources)]
}

func blockOnFailedCopy(target *Mirror) Blocker {
	return Blocker{Cause: BlockedByFailedCopy, Store: target.Store}
}
