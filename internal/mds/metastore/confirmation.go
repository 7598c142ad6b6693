package metastore

import "sync/atomic"

// confirmationRound is one exchange of heartbeats that proves that no later term exists. It waits
// for no disk.
type confirmationRound struct {
	completion
	isRequested atomic.Bool
}

// confirmationQueue collects callers into rounds. Only the node goroutine starts and stops them.
//
// Invariant: the round that a caller joins starts after the call began.
type confirmationQueue struct {
	// ready receives a signal when the next round gets its first caller.
	ready chan<- struct{}
	// next has not started. After stop it has failed, and is never replaced.
	next atomic.Pointer[confirmationRound]
}

func newConfirmationQueue(ready chan<- struct{}) *confirmationQueue {
	q := &confirmationQueue{ready: ready}
	q.openRound()
	return q
}

func (q *confirmationQueue) openRound() {
	q.next.Store(&confirmationRound{completion: newCompletion()})
}

func (q *confirmationQueue) joinRound() *completion {
	round := q.next.Load()
	if !round.isRequested.Load() && !round.isRequested.Swap(true) {
		sendSignal(q.ready)
	}
	return &round.completion
}

// startRound returns the next round, which the caller must finish, or nil if nobody has joined it.
func (q *confirmationQueue) startRound() *completion {
	round := q.next.Load()
	if !round.isRequested.Load() {
		return nil
	}
	q.openRound()
	return &round.completion
}

// stop fails all rounds that have not started.
func (q *confirmationQueue) stop() { q.next.Load().finish(ErrNotLeader) }
