package metastore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxBacklogCost bounds the submitted writes that the database does not hold yet. It limits
	// the overlay's memory and is part of the log tail that a restart replays. It holds 120 ms of
	// the nightly load at 120,000 saved writes/s, twice the time until a busy leader applies a batch.
	maxBacklogCost = 8 << 20
	// writeOverheadCost is what a write costs in a memtable or the overlay beyond its bytes.
	writeOverheadCost = 64
)

// group is the unit of commit, and becomes one log entry.
type group struct {
	completion
	// batches holds the encoded batches, which the overlay shares.
	batches         [][]byte
	changedCounters []*Counter
	cost            int64
	// lastBatchSequence is the overlay sequence of the last batch.
	lastBatchSequence uint64
	// majorityTime is zero with one member.
	openTime, sealTime, majorityTime time.Time
}

// unappliedGroup is a proposed group that still occupies the overlay and the backlog.
type unappliedGroup struct {
	lastBatchSequence, index uint64
	cost                     int64
}

// commitQueue collects submitted batches and WaitDurable callers into groups.
//
// Invariant: groups finish in the order in which they were opened.
type commitQueue struct {
	// confirmations is nil in a one-member cluster, where no successor can exist.
	confirmations *confirmationQueue
	// ready receives a signal when a group opens.
	ready     chan<- struct{}
	done      chan struct{}
	latencies *stageLatencies
	isStopped atomic.Bool
	_         [64]byte // Separates the read-mostly fields from those that every Submit writes.

	// newest is the latest unfinished group, or nil.
	newest      atomic.Pointer[group]
	backlogCost atomic.Int64
	// overlay is modified under mutex.
	overlay overlay

	// capacityFreed holds a channel that is closed, and replaced, when the backlog shrinks.
	capacityFreed atomic.Pointer[chan struct{}]
	// waiting is the stack of submissions that found mutex locked.
	waiting atomic.Pointer[submission]
	// open is the group that accepts batches, or nil. It is set under mutex.
	open atomic.Pointer[group]

	mutex          sync.Mutex
	sealed         []*group
	unapplied      []unappliedGroup
	lastBatchCount int
	// setCounters have changed without a batch. The next sealed group stores them.
	setCounters []*Counter
}

func newCommitQueue(needsConfirmation bool, ready chan<- struct{}, latencies *stageLatencies) *commitQueue {
	q := &commitQueue{ready: ready, done: make(chan struct{}), latencies: latencies}
	if needsConfirmation {
		q.confirmations = newConfirmationQueue(ready)
	}
	q.capacityFreed.Store(new(make(chan struct{})))
	q.overlay.initialize()
	return q
}

// reserveCapacity adds cost to the backlog, and blocks while the backlog is full. It returns false
// if the queue has stopped.
func (q *commitQueue) reserveCapacity(cost int64) bool {
	for !q.isStopped.Load() {
		freed := *q.capacityFreed.Load()
		if backlog := q.backlogCost.Load(); backlog < maxBacklogCost {
			if q.backlogCost.CompareAndSwap(backlog, backlog+cost) {
				return true
			}
			continue
		}
		waitStartTime := time.Now()
		select {
		case <-freed:
			q.latencies.backlog.RecordSince(waitStartTime)
		case <-q.done:
		}
	}
	return false
}

// preparedBatch is an encoded batch whose cost is reserved.
type preparedBatch struct {
	data  []byte
	nodes []overlayNode
	cost  int64
	// counter changes by delta, unless that is 0.
	counter *Counter
	delta   int64
}

// submission is a batch that waits for the mutex.
type submission struct {
	batch preparedBatch
	next  *submission
	// isEnqueued is shared by all submissions on one stack.
	isEnqueued chan struct{}
}

// enqueueBatch appends batch to the open group and makes its writes visible.
// One lock covers both, so the log order is the order of visibility.
//
// Under contention one caller waits for the mutex and enqueues the batches of all others. If each
// waited itself, the mutex would pass from one sleeping goroutine to the next, at the rate at which
// the scheduler wakes them; see journal/nightly-speed.md.
func (q *commitQueue) enqueueBatch(batch *preparedBatch) {
	const spinCount = 200
	for range spinCount {
		if q.mutex.TryLock() {
			q.enqueueLocked(batch)
			q.mutex.Unlock()
			return
		}
	}
	own, isEnqueued := &submission{batch: *batch}, make(chan struct{})
	for {
		if own.next, own.isEnqueued = q.waiting.Load(), isEnqueued; own.next != nil {
			own.isEnqueued = own.next.isEnqueued
		}
		if q.waiting.CompareAndSwap(own.next, own) {
			break
		}
	}
	if own.next != nil {
		<-own.isEnqueued
		return
	}
	q.mutex.Lock()
	for waiting := q.waiting.Swap(nil); waiting != nil; waiting = waiting.next {
		q.enqueueLocked(&waiting.batch)
	}
	q.mutex.Unlock()
	close(isEnqueued)
}

func (q *commitQueue) enqueueLocked(batch *preparedBatch) {
	open := q.getOpenGroupLocked()
	open.batches = append(open.batches, batch.data)
	open.cost += batch.cost
	open.lastBatchSequence = q.overlay.insertBatch(batch.nodes, batch.cost)
	if batch.delta != 0 {
		batch.counter.value.Add(batch.delta)
		if !slices.Contains(open.changedCounters, batch.counter) {
			open.changedCounters = append(open.changedCounters, batch.counter)
		}
	}
}

// openGroup makes sure that there is a group to propose, which may be empty.
func (q *commitQueue) openGroup() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.getOpenGroupLocked()
}

func (q *commitQueue) getOpenGroupLocked() *group {
	open := q.open.Load()
	if open == nil {
		open = &group{completion: newCompletion(), batches: make([][]byte, 0, q.lastBatchCount), openTime: time.Now()}
		// The group may stay empty, and its commit must not lower the overlay's durableSequence.
		open.lastBatchSequence = q.overlay.visibleSequence.Load()
		open.callbackLatency = &q.latencies.reply
		q.newest.Store(open)
		q.open.Store(open)
		if q.isStopped.Load() {
			open.finish(ErrNotLeader)
		}
		sendSignal(q.ready)
	}
	return open
}

// joinCommit returns the two results that WaitDurable needs, either of which may be nil.
func (q *commitQueue) joinCommit() (confirmation, commit *completion, err error) {
	// The entry of the open group is proposed after this call began, so its commit also confirms the term.
	target := q.open.Load()
	if target == nil {
		target, confirmation = q.newest.Load(), q.joinConfirmation()
	}
	if q.isStopped.Load() {
		return nil, nil, ErrNotLeader
	}
	if target != nil {
		commit = &target.completion
	}
	return confirmation, commit, nil
}

func (q *commitQueue) joinConfirmation() *completion {
	if q.confirmations == nil {
		return nil
	}
	return q.confirmations.joinRound()
}

func (q *commitQueue) runAfterConfirmed(run func(error)) {
	if q.isStopped.Load() {
		run(ErrNotLeader)
	} else {
		q.joinConfirmation().runAfterFinish(run)
	}
}

func (q *commitQueue) runAfterDurable(run func(error)) {
	switch confirmation, commit, err := q.joinCommit(); {
	case err != nil:
		run(err)
	case confirmation == nil:
		commit.runAfterFinish(run)
	default:
		confirmation.runAfterFinish(func(err error) {
			if err != nil {
				run(err)
			} else {
				commit.runAfterFinish(run)
			}
		})
	}
}

func (q *commitQueue) waitDurable(ctx context.Context) error {
	confirmation, commit, err := q.joinCommit()
	if err == nil {
		err = confirmation.waitForResult(ctx)
	}
	if err != nil {
		return err
	}
	return commit.waitForResult(ctx)
}

// sealGroup closes the open group to new batches and returns it as entry index. It returns nil if
// there is none.
func (q *commitQueue) sealGroup(index uint64) *group {
	open := q.open.Load()
	if open == nil {
		return nil
	}
	open.sealTime = time.Now()
	q.latencies.group.Record(open.sealTime.Sub(open.openTime))
	q.mutex.Lock()
	defer q.mutex.Unlock()
	open.batches = append(open.batches, encodeCounters(append(open.changedCounters, q.setCounters...)))
	q.setCounters = q.setCounters[:0]
	q.lastBatchCount = len(open.batches)
	q.unapplied = append(q.unapplied, unappliedGroup{open.lastBatchSequence, index, open.cost})
	q.open.Store(nil)
	q.sealed = append(q.sealed, open)
	return open
}

// finishOldest reports the oldest sealed group as durable and wakes its waiters.
func (q *commitQueue) finishOldest() {
	q.mutex.Lock()
	oldest := q.sealed[0]
	q.sealed[0] = nil
	q.sealed = q.sealed[1:]
	// Every way of learning that the group is durable follows this store.
	q.overlay.durableSequence.Store(oldest.lastBatchSequence)
	q.newest.CompareAndSwap(oldest, nil)
	q.mutex.Unlock()
	oldest.finish(nil)
	q.latencies.commit.RecordSince(oldest.sealTime)
	if !oldest.majorityTime.IsZero() {
		q.latencies.lastMember.RecordSince(oldest.majorityTime)
	}
}

// releaseApplied removes the groups up to entry index from the overlay and the backlog.
func (q *commitQueue) releaseApplied(index uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.unapplied) > 0 && q.unapplied[0].index <= index; q.unapplied = q.unapplied[1:] {
		q.overlay.evictBatches(q.unapplied[0].lastBatchSequence)
		q.backlogCost.Add(-q.unapplied[0].cost)
	}
	close(*q.capacityFreed.Swap(new(make(chan struct{}))))
}

// stop fails all unfinished and future groups. The caller must not seal or finish afterwards.
func (q *commitQueue) stop() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped.Store(true)
	close(q.done)
	if q.confirmations != nil {
		q.confirmations.stop()
	}
	for _, sealed := range q.sealed {
		sealed.finish(ErrNotLeader)
	}
	if open := q.open.Load(); open != nil {
		open.finish(ErrNotLeader)
	}
	q.sealed = nil
}
