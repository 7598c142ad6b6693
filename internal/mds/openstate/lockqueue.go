package openstate

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

const (
	// lockClaimTimeout is how long a notified waiter keeps its position without repeating its request.
	lockClaimTimeout = time.Second
	// queueCheckInterval is the longest time between two examinations of the queue while a waiter is grantable.
	queueCheckInterval = 3 * lockClaimTimeout / 2
	// queueHeadLength is the number of waiters that each request examines.
	queueHeadLength = 32
	// queueBatchDelay is how long requests share one examination of the other waiters.
	queueBatchDelay = 50 * time.Millisecond
	// probesPerAbandonedWaiter lets a full queue of abandoned requests expire in five periods of lockClaimTimeout.
	probesPerAbandonedWaiter = 3
	// maxLockWaiterCount limits the queue of one file. Further requests poll without a position.
	maxLockWaiterCount = 4096
)

// waiterKey identifies the repetitions of a blocking request.
type waiterKey struct {
	client clientstate.Key
	owner  string
	lock   rangelock.Lock
}

// lockWaiter is a blocking request that was denied (RFC 8881 section 9.6).
//
// A later blocking request yields to it while no held lock conflicts with it, which is as if it had been
// granted, and otherwise only for a limited time. The queue therefore adds no deadlock. A request that does
// not block ignores the queue, so that a waiter that has given up never causes a false conflict.
//
// The queue is not durable. After a restart, the waiters take new positions when they poll.
type lockWaiter struct {
	waiterKey
	// arrivalIndex increases along the queue.
	arrivalIndex uint64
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
func (f *file) findWaiter(key waiterKey) int {
	arrivalIndex, isQueued := f.arrivalIndexByWaiter[key]
	if !isQueued {
		return len(f.waiters)
	}
	position, _ := slices.BinarySearchFunc(f.waiters, arrivalIndex, func(waiter *lockWaiter, target uint64) int {
		return cmp.Compare(waiter.arrivalIndex, target)
	})
	return position
}

func (f *file) appendWaiter(waiter *lockWaiter) {
	if f.arrivalIndexByWaiter == nil {
		f.arrivalIndexByWaiter = map[waiterKey]uint64{}
	}
	f.arrivalCount++
	f.abandonedCount = max(0, f.abandonedCount-1)
	waiter.arrivalIndex, f.arrivalIndexByWaiter[waiter.waiterKey] = f.arrivalCount, f.arrivalCount
	f.waiters = append(f.waiters, waiter)
	f.updatePrecedence(waiter)
}

func (f *file) removeWaiter(position int) {
	delete(f.arrivalIndexByWaiter, f.waiters[position].waiterKey)
	f.waiters = slices.Delete(f.waiters, position, position+1)
}

func (f *file) removeClientWaiters(client clientstate.Key) {
	for position, waiter := range slices.Backward(f.waiters) {
		if waiter.client == client {
			f.removeWaiter(position)
		}
	}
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
	waiter := &lockWaiter{waiterKey: waiterKey{request.Client, owner, request.Lock}, requestTime: time.Now()}
	position := f.findWaiter(waiter.waiterKey)
	err := f.checkLock(request.Client, owner, request.Lock)
	isBlocking := request.IsBlocking && !request.IsReclaim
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
	isQueued, mustWait := position < len(f.waiters), err != nil && isBlocking
	if isQueued && f.waiters[position].expiry != nil {
		f.waiters[position].expiry.Stop()
	}
	switch {
	case isQueued && mustWait:
		// An expiry that has fired already finds its waiter replaced.
		waiter.arrivalIndex, waiter.precedence = f.waiters[position].arrivalIndex, f.waiters[position].precedence
		f.waiters[position] = waiter
	case isQueued:
		f.removeWaiter(position)
		if err == nil {
			f.abandonedCount = 0
		}
	case mustWait && position < maxLockWaiterCount:
		f.appendWaiter(waiter)
	}
	return err
}

// notifyWaiters must follow every change of the locks or the queue of f. Its work does not grow with the queue:
// otherwise it would delay the polls until waiters expire, and each expiry and new arrival would delay them further.
func (t *Table) notifyWaiters(f *file) {
	t.examineWaiters(f, min(len(f.waiters), queueHeadLength))
	if len(f.waiters) > queueHeadLength {
		t.scheduleQueueCheck(f, queueBatchDelay, &f.isBatchScheduled)
	}
}

// scheduleQueueCheck examines all waiters after delay, unless isScheduled, a field of f, is set already.
func (t *Table) scheduleQueueCheck(f *file, delay time.Duration, isScheduled *bool) {
	if *isScheduled {
		return
	}
	*isScheduled = true
	time.AfterFunc(delay, func() {
		f := t.lockFile(f.id)
		defer t.unlockFile(f)
		*isScheduled = false
		t.examineWaiters(f, len(f.waiters))
	})
}

// examineWaiters notifies those of the first waiterCount waiters
// whose request would succeed. While only the queue delays a waiter, it also notifies those before it that
// have not polled recently, so that abandoned requests expire together and not one after the other.
// Of the waiters for one lock it probes only the first probeLimit, because the answers of all would delay that of the first.
func (t *Table) examineWaiters(f *file, waiterCount int) {
	lastGrantable := -1
	for position, waiter := range f.waiters[:waiterCount] {
		if f.updatePrecedence(waiter); f.isGrantable(waiter) {
			lastGrantable = position
		}
	}
	probeLimit, waiterCountByLock := queueHeadLength+probesPerAbandonedWaiter*f.abandonedCount, map[rangelock.Lock]int{}
	for position, waiter := range f.waiters[:lastGrantable+1] {
		if waiterCountByLock[waiter.lock]++; waiter.expiry != nil {
			continue
		}
		needsProbe := waiterCountByLock[waiter.lock] <= probeLimit && time.Since(waiter.requestTime) > lockClaimTimeout
		if needsProbe || f.isGrantable(waiter) && f.checkQueue(position, waiter) == nil {
			// A request that is told to wait can hold up the others of its client, so their silence shows nothing.
			isDelayed := t.observer.CheckExclusion(f.id) != nil
			waiter.expiry = time.AfterFunc(lockClaimTimeout, func() {
				f := t.lockFile(f.id)
				defer t.unlockFile(f)
				waiter.expiry = nil
				if position := f.findWaiter(waiter.waiterKey); !isDelayed && position < len(f.waiters) && f.waiters[position] == waiter {
					f.removeWaiter(position)
					f.abandonedCount++
				}
				t.notifyWaiters(f)
			})
			t.observer.NotifyLock(waiter.client, f.id, waiter.owner)
		}
	}
	// No request announces the end of a precedence or of a silent waiter, and Linux polls only every 30 s.
	if lastGrantable >= 0 {
		t.scheduleQueueCheck(f, queueCheckInterval, &f.isQueueCheckScheduled)
	}
}
