package openstate

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

const (
	// lockClaimTimeout is how long a notified waiter keeps its position without repeating its request.
	lockClaimTimeout = time.Second
	// queueCheckInterval is the longest time between two calls of notifyWaiters while a waiter is grantable.
	queueCheckInterval = 3 * lockClaimTimeout / 2
	// longQueueLength is the length from which a poll does not check the whole queue.
	longQueueLength = 32
	// maxLockWaiterCount limits the queue of one file. Further requests poll without a position.
	maxLockWaiterCount = 4096
)

// lockWaiter is a blocking request that was denied (RFC 8881 section 9.6).
//
// A later blocking request yields to it while no held lock conflicts with it, which is as if it had been
// granted, and otherwise only for a limited time. The queue therefore adds no deadlock. A request that does
// not block ignores the queue, so that a waiter that has given up never causes a false conflict.
//
// The queue is not durable. After a restart, the waiters take new positions when they poll.
type lockWaiter struct {
	client clientstate.Key
	owner  string
	lock   rangelock.Lock
	// requestTime is that of its latest request.
	requestTime time.Time
	// expiry runs from a notification until the next request, and is otherwise nil.
	expiry     *time.Timer
	precedence precedence
}

func (f *file) isGrantable(waiter *lockWaiter) bool {
	return f.checkLock(waiter.client, waiter.owner, waiter.lock) == nil
}

// findWaiter returns the position of a request in the queue, which is its end for a new one.
func (f *file) findWaiter(request LockRequest, owner string) int {
	for index, waiter := range f.waiters {
		if waiter.client == request.Client && waiter.owner == owner && waiter.lock == request.Lock {
			return index
		}
	}
	return len(f.waiters)
}

// checkQueue returns a *ConflictError if waiter must yield to one before position. The owner
// of a lock yields only to a grantable one, because any other may be waiting for that lock.
func (f *file) checkQueue(position int, waiter *lockWaiter) error {
	isHolder := f.holdsLock(waiter.client, waiter.owner)
	for _, earlier := range f.waiters[:position] {
		if earlier.lock.ConflictsWith(waiter.lock) && (!isHolder && earlier.precedence.isActive() || f.isGrantable(earlier)) {
			return &ConflictError{Client: earlier.client, Owner: earlier.owner, Lock: earlier.lock}
		}
	}
	return nil
}

// admitLock returns the conflict of request, or the error of CheckExclusion.
// It keeps the request in the queue if, and only if, it blocks and fails.
func (t *Table) admitLock(f *file, request LockRequest, owner string) error {
	position := f.findWaiter(request, owner)
	err := f.checkLock(request.Client, owner, request.Lock)
	isBlocking := request.IsBlocking && !request.IsReclaim
	waiter := &lockWaiter{client: request.Client, owner: owner, lock: request.Lock, requestTime: time.Now()}
	if position < len(f.waiters) {
		waiter.precedence = f.waiters[position].precedence
	}
	// The queue may be waiting for the flush that follows this grant.
	if err == nil && isBlocking && f.skippedFlushes[request.Client].scope == 0 {
		err = f.checkQueue(position, waiter)
	}
	if err == nil && !request.IsReclaim {
		if request.Lock.IsExclusive {
			t.guardSuccessor(f, request.Client, false)
		}
		err = t.observer.CheckExclusion(f.id)
	}
	if err == nil && !request.IsReclaim && f.isLockDelayed(request.Client, request.Lock) {
		err = nfs4.ErrDelay
	}
	var replacement []*lockWaiter
	if err != nil && isBlocking && position < maxLockWaiterCount {
		replacement = append(replacement, waiter)
	}
	if position < len(f.waiters) && f.waiters[position].expiry != nil {
		f.waiters[position].expiry.Stop()
	}
	f.waiters = slices.Replace(f.waiters, position, min(position+1, len(f.waiters)), replacement...)
	return err
}

// notifyWaiters must follow every change of the locks or the queue of f. It notifies the waiters
// whose request would succeed. While only the queue delays a waiter, it also notifies those before it that
// have not polled recently, so that abandoned requests expire together and not one after the other.
func (t *Table) notifyWaiters(f *file) {
	lastGrantable := -1
	for position, waiter := range f.waiters {
		if f.updatePrecedence(waiter); f.isGrantable(waiter) {
			lastGrantable = position
		}
	}
	for position, waiter := range f.waiters[:lastGrantable+1] {
		if waiter.expiry != nil {
			continue
		}
		if time.Since(waiter.requestTime) > lockClaimTimeout || f.isGrantable(waiter) && f.checkQueue(position, waiter) == nil {
			// A request that is told to wait can hold up the others of its client, so their silence shows nothing.
			isDelayed := t.observer.CheckExclusion(f.id) != nil
			waiter.expiry = time.AfterFunc(lockClaimTimeout, func() {
				f := t.lockFile(f.id)
				defer t.unlockFile(f)
				waiter.expiry = nil
				f.waiters = slices.DeleteFunc(f.waiters, func(other *lockWaiter) bool { return other == waiter && !isDelayed })
				t.notifyWaiters(f)
			})
			t.observer.NotifyLock(waiter.client, f.id, waiter.owner)
		}
	}
	// No request announces the end of a precedence or of a silent waiter, and Linux polls only every 30 s.
	if lastGrantable >= 0 && !f.isQueueCheckScheduled {
		f.isQueueCheckScheduled = true
		time.AfterFunc(queueCheckInterval, func() {
			f := t.lockFile(f.id)
			defer t.unlockFile(f)
			f.isQueueCheckScheduled = false
			t.notifyWaiters(f)
		})
	}
}
