package openstate

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

const (
	// minPrecedenceDuration is the length of a waiter's first precedence.
	minPrecedenceDuration = 10 * time.Second
	// measuredGenerationCount covers the holders that have outlasted a precedence, and the requests that it has delayed.
	measuredGenerationCount = 2
	// initialPeriodCount is the number of periods whose length does not depend on the holders.
	initialPeriodCount = 3
	// maxInitialGenerationCount shortens the interval before an initial period if the holders are fast.
	maxInitialGenerationCount = 16
)

// precedence is a period in which later requests yield to a waiter although held locks conflict with it.
//
// It must end, because a holder may be waiting for one of those requests. The next one follows an interval in
// which they make progress. The initial periods double, for holders whose wait has a timeout. Later ones follow the time
// that holders take outside a period, so they outlast slow holders, but do not grow through their own delay.
type precedence struct {
	endTime  time.Time
	duration time.Duration
	// blockers is the rest of one generation: the holders of a conflicting lock at the end of the previous generation.
	blockers []blocker
	// generationCount counts the generations that have ended since endTime.
	generationCount int
	periodCount     int
}

// blocker is a holder with its releaseCount at the start of a generation, which shows a release between two updates.
type blocker struct {
	owner        *lockOwner
	releaseCount uint64
}

// updatePrecedence must follow the changes of the locks of f.
func (f *file) updatePrecedence(waiter *lockWaiter) {
	isBlocker := func(owner *lockOwner) bool {
		return slices.ContainsFunc(owner.locks, waiter.lock.ConflictsWith)
	}
	p := &waiter.precedence
	hasReleased := func(b blocker) bool { return b.releaseCount != b.owner.releaseCount || !isBlocker(b.owner) }
	if p.blockers = slices.DeleteFunc(p.blockers, hasReleased); len(p.blockers) > 0 {
		return
	}
	for _, h := range f.recorded {
		for _, owner := range h.lockOwners {
			if isBlocker(owner) && (h.client != waiter.client || owner.name != waiter.owner) {
				p.blockers = append(p.blockers, blocker{owner, owner.releaseCount})
			}
		}
	}
	if len(p.blockers) > 0 && !p.isActive() {
		p.startGeneration()
	}
}

// startGeneration starts the next period if it is due. p must not be active.
func (p *precedence) startGeneration() {
	elapsed, isInitial := time.Since(p.endTime), p.periodCount < initialPeriodCount
	if p.generationCount++; p.generationCount == measuredGenerationCount && !isInitial {
		p.duration = max(minPrecedenceDuration, 2*min(p.duration, elapsed))
	}
	isDue := p.generationCount >= measuredGenerationCount && elapsed >= p.duration || isInitial && p.generationCount >= maxInitialGenerationCount
	if p.periodCount > 0 && !isDue {
		return
	}
	if isInitial {
		p.duration = minPrecedenceDuration << p.periodCount
	}
	p.endTime, p.generationCount = time.Now().Add(p.duration), 0
	p.periodCount++
}

func (p *precedence) isActive() bool { return time.Now().Before(p.endTime) }

func (f *file) holdsLock(client clientstate.Key, ownerName string) bool {
	return slices.ContainsFunc(f.holderByClient[client].lockOwners, func(owner *lockOwner) bool {
		return len(owner.locks) > 0 && owner.name == ownerName
	})
}
