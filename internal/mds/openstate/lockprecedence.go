package openstate

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// minPrecedenceDuration is the length of a waiter's first precedence.
const minPrecedenceDuration = 10 * time.Second

// precedence is a period in which later requests yield to a waiter although held locks conflict with it.
//
// It must end, because a holder may be waiting for one of those requests. The next one starts once all
// blockers have unlocked, and is twice as long. A waiter therefore succeeds if holders unlock within any bounded time.
type precedence struct {
	endTime  time.Time
	duration time.Duration
	// blockers have held a conflicting lock since the start of the period.
	blockers []*lockOwner
}

// updatePrecedence must follow every change of the locks of f.
func (f *file) updatePrecedence(waiter *lockWaiter) {
	isBlocker := func(owner *lockOwner) bool {
		return slices.ContainsFunc(owner.locks, waiter.lock.ConflictsWith)
	}
	p := &waiter.precedence
	if p.blockers = slices.DeleteFunc(p.blockers, func(owner *lockOwner) bool { return !isBlocker(owner) }); len(p.blockers) > 0 {
		return
	}
	for _, h := range f.recorded {
		for _, owner := range h.lockOwners {
			if isBlocker(owner) && (h.client != waiter.client || owner.name != waiter.owner) {
				p.blockers = append(p.blockers, owner)
			}
		}
	}
	if len(p.blockers) > 0 && !p.isActive() {
		p.duration = max(2*p.duration, minPrecedenceDuration)
		p.endTime = time.Now().Add(p.duration)
	}
}

func (p *precedence) isActive() bool { return time.Now().Before(p.endTime) }

func (f *file) holdsLock(client clientstate.Key, ownerName string) bool {
	return slices.ContainsFunc(f.holderByClient[client].lockOwners, func(owner *lockOwner) bool {
		return len(owner.locks) > 0 && owner.name == ownerName
	})
}
