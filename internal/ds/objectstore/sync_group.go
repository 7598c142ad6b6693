package objectstore

import "context"

// SyncWaiter receives the outcome of Store.StartSync.
type SyncWaiter interface {
	// CompleteSync gets the error that Store.Sync would return. It must not block.
	CompleteSync(err error)
}

// syncGroup is the set of callers that wait for one sync.
type syncGroup struct {
	// sequence is the last frame that the sync covers. It is set when the sync starts.
	sequence uint64
	// waiters is guarded by writeLog.mutex while the group is currentSync or nextSync.
	waiters []SyncWaiter
}

// blockingWaiter is the SyncWaiter of Store.Sync.
type blockingWaiter chan error

func (w blockingWaiter) CompleteSync(err error) { w <- err }

// StartSync is Sync without the wait. It calls waiter exactly once, possibly before it returns.
func (s *Store) StartSync(waiter SyncWaiter) { s.log.startSync(waiter) }

// sync waits until all appended records are durable.
func (l *writeLog) sync() error {
	outcome := make(blockingWaiter, 1)
	l.startSync(outcome)
	return <-outcome
}

func (l *writeLog) startSync(waiter SyncWaiter) {
	l.mutex.Lock()
	if l.lifetime.Err() != nil || l.durableSequence.Load() >= l.sequence {
		l.mutex.Unlock()
		waiter.CompleteSync(context.Cause(l.lifetime))
		return
	}
	group := l.currentSync
	if group == nil || group.sequence < l.sequence {
		if l.nextSync == nil {
			l.nextSync = &syncGroup{waiters: make([]SyncWaiter, 0, 16)}
			l.hasWork.Signal()
		}
		group = l.nextSync
	}
	group.waiters = append(group.waiters, waiter)
	l.mutex.Unlock()
}

// completeGroup follows the sync of group or the stop of the store. The caller does not hold l.mutex.
func (l *writeLog) completeGroup(group *syncGroup) {
	var err error
	if group.sequence == 0 || l.durableSequence.Load() < group.sequence {
		err = context.Cause(l.lifetime)
	}
	for _, waiter := range group.waiters {
		waiter.CompleteSync(err)
	}
}
