package fsclient

import (
	"context"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

const (
	// lockPollInterval limits the wait for a notification, which a restart or a broken connection can lose.
	lockPollInterval    = 200 * time.Millisecond
	maxLockPollInterval = 10 * time.Second
	// lockPollBackoffFactor is the ratio of the poll interval to the latency of an attempt, so that polls cannot saturate the MDS.
	lockPollBackoffFactor = 200
)

// lockCall is a call that changes a file's locks, through all its attempts.
type lockCall struct {
	owner    string
	isUnlock bool
	// isPoll means that its next attempt repeats a denied one, without a notification since.
	isPoll   bool
	isQueued bool
	// queuedAt orders the polls.
	queuedAt  time.Time
	startTime time.Time
	// Each channel has a capacity of 1.
	notified, admitted chan struct{}
}

// lockQueue lets one attempt at a time change a file's locks. The fileState's mutex guards it.
//
// The polls of many waiters must not delay the requests that pass the lock on, so they get only every second turn.
type lockQueue struct {
	// calls is in the order of arrival.
	calls             []*lockCall
	isBusy, wasPolled bool
}

func (q *lockQueue) removeCall(call *lockCall) {
	q.calls = slices.DeleteFunc(q.calls, func(other *lockCall) bool { return other == call })
}

// admitNext admits an unlock, or else the oldest call with a prospect of success, or the poll that has waited longest.
func (q *lockQueue) admitNext() {
	var next, poll *lockCall
	for _, call := range q.calls {
		switch {
		case !call.isQueued:
		case call.isPoll:
			if poll == nil || call.queuedAt.Before(poll.queuedAt) {
				poll = call
			}
		case next == nil || call.isUnlock && !next.isUnlock:
			next = call
		}
	}
	if next == nil || poll != nil && !q.wasPolled {
		next = poll
	}
	if q.isBusy = next != nil; q.isBusy {
		q.wasPolled, next.isQueued = next.isPoll, false
		next.admitted <- struct{}{}
	}
}

// beginLockCall must be called without the mutex, and so must end.
func (s *fileState) beginLockCall(ownerID uint64, isUnlock bool) (call *lockCall, end func()) {
	call = &lockCall{owner: encodeLockOwner(0, ownerID).Owner, isUnlock: isUnlock, startTime: time.Now(), notified: make(chan struct{}, 1), admitted: make(chan struct{}, 1)}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.locks.queue.calls = append(s.locks.queue.calls, call)
	return call, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.locks.queue.removeCall(call)
	}
}

// awaitAdmission releases the mutex until call may make an attempt. Then the caller must call admitNext after it.
func (s *fileState) awaitAdmission(ctx context.Context, call *lockCall) (err error) {
	queue := &s.locks.queue
	call.isQueued, call.queuedAt = true, time.Now()
	if !queue.isBusy {
		queue.admitNext()
	}
	if call.isQueued {
		s.mutex.Unlock()
		select {
		case <-call.admitted:
		case <-ctx.Done():
			err = ctx.Err()
		case <-s.client.lifetime.Done():
			err = ErrClientClosed
		}
		s.mutex.Lock()
	} else {
		<-call.admitted
	}
	if err != nil && !call.isQueued {
		queue.admitNext()
	}
	// The attempt answers every notification so far.
	call.isQueued, call.isPoll = false, true
	select {
	case <-call.notified:
	default:
	}
	return err
}

// awaitNotification returns at the first notification since the latest admission, or after the poll interval.
// That interval follows latency, the duration of the latest attempt, but at most doubles the age of the call.
func (c *lockCall) awaitNotification(ctx context.Context, latency time.Duration) error {
	interval := max(lockPollInterval, min(lockPollBackoffFactor*latency, time.Since(c.startTime), maxLockPollInterval))
	select {
	case <-c.notified:
	case <-time.After(interval):
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (c *Client) notifyLock(handle nfs4.FileHandle, owner string) {
	s := c.files.find(Handle(handle))
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, call := range s.locks.queue.calls {
		if call.owner == owner && call.isPoll {
			call.isPoll = false
			call.notified <- struct{}{}
		}
	}
}
