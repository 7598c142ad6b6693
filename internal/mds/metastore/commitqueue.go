package metastore

import (
	"context"
	"sync"
	"sync/atomic"
)

const (
	// maxBacklogCost bounds the submitted writes that the database does not hold yet. It limits
	// the overlay's memory and is part of the log tail that a restart replays.
	maxBacklogCost = 4 << 20
	// writeOverheadCost is what a write costs in a memtable or the overlay beyond its bytes.
	writeOverheadCost = 64
)

// group is the unit of commit. A group with data becomes one log entry. A group without data
// stands for one round of leadership confirmation.
type group struct {
	sequence uint64
	data     []byte
	cost     int64
	// lastBatchSequence is the overlay sequence of the last batch in data.
	lastBatchSequence uint64
	// finished is closed after err is set.
	finished chan struct{}
	err      error
}

// unappliedGroup is a proposed group that still occupies the overlay and the backlog.
type unappliedGroup struct {
	lastBatchSequence, index uint64
	cost                     int64
}

// commitQueue collects submitted batches and WaitDurable callers into groups.
//
// Invariants: groups finish in sequence order. A caller joins only the open group, whose entry or
// confirmation round starts after the call, unless needsConfirmation is false.
type commitQueue struct {
	// needsConfirmation is false in a one-member cluster, where no successor can exist.
	needsConfirmation bool
	// ready receives a signal when a group opens or gets its first batch.
	ready     chan<- struct{}
	done      chan struct{}
	isStopped atomic.Bool
	_         [64]byte // Separates the read-mostly fields from those that every Submit writes.

	// newest is the unfinished group with the highest sequence, or nil.
	newest      atomic.Pointer[group]
	backlogCost atomic.Int64
	// overlay is modified under mutex.
	overlay overlay

	mutex           sync.Mutex
	capacityChanged sync.Cond
	open            *group
	sealed          []*group
	unapplied       []unappliedGroup
	lastSequence    uint64
	lastDataLength  int
}

func newCommitQueue(needsConfirmation bool, ready chan<- struct{}) *commitQueue {
	q := &commitQueue{needsConfirmation: needsConfirmation, ready: ready, done: make(chan struct{})}
	q.capacityChanged.L = &q.mutex
	q.overlay.initialize()
	return q
}

// reserveCapacity adds cost to the backlog, and blocks while the backlog is full. It returns false
// if the queue has stopped.
func (q *commitQueue) reserveCapacity(cost int64) bool {
	for !q.isStopped.Load() {
		if backlog := q.backlogCost.Load(); backlog < maxBacklogCost {
			if q.backlogCost.CompareAndSwap(backlog, backlog+cost) {
				return true
			}
			continue
		}
		q.mutex.Lock()
		for q.backlogCost.Load() >= maxBacklogCost && !q.isStopped.Load() {
			q.capacityChanged.Wait()
		}
		q.mutex.Unlock()
	}
	return false
}

// enqueueBatch appends an encoded batch, whose cost is reserved, to the open group and makes its
// writes visible. One lock covers both, so the log order is the order of visibility.
func (q *commitQueue) enqueueBatch(data []byte, nodes []overlayNode, cost int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	open := q.getOpenGroupLocked()
	if open.data == nil {
		open.data = make([]byte, 0, q.lastDataLength+q.lastDataLength/4)
		sendSignal(q.ready)
	}
	open.data = append(open.data, data...)
	open.cost += cost
	open.lastBatchSequence = q.overlay.insertBatch(nodes, cost)
}

func (q *commitQueue) getOpenGroupLocked() *group {
	if q.open == nil {
		q.lastSequence++
		q.open = &group{sequence: q.lastSequence, finished: make(chan struct{})}
		q.newest.Store(q.open)
		if q.isStopped.Load() {
			q.open.finish(ErrNotLeader)
		}
		sendSignal(q.ready)
	}
	return q.open
}

func (g *group) finish(err error) {
	g.err = err
	close(g.finished)
}

func (q *commitQueue) waitDurable(ctx context.Context) error {
	target := q.newest.Load()
	if q.needsConfirmation {
		q.mutex.Lock()
		target = q.getOpenGroupLocked()
		q.mutex.Unlock()
	}
	if q.isStopped.Load() {
		return ErrNotLeader
	}
	if target == nil {
		return nil
	}
	select {
	case <-target.finished:
		return target.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// sealGroup closes the open group to new batches and returns it. It returns nil if there is none, or
// if the caller does not accept a group of its kind now. A group with data gets entry index.
func (q *commitQueue) sealGroup(acceptsData, acceptsEmpty bool, index uint64) *group {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	open := q.open
	if open == nil || len(open.data) > 0 && !acceptsData || len(open.data) == 0 && !acceptsEmpty {
		return nil
	}
	if len(open.data) > 0 {
		q.lastDataLength = min(len(open.data), maxBacklogCost)
		q.unapplied = append(q.unapplied, unappliedGroup{open.lastBatchSequence, index, open.cost})
	}
	q.open = nil
	q.sealed = append(q.sealed, open)
	return open
}

// finishOldest reports the oldest sealed group as durable and wakes its waiters.
func (q *commitQueue) finishOldest() {
	q.mutex.Lock()
	oldest := q.sealed[0]
	q.sealed[0] = nil
	q.sealed = q.sealed[1:]
	q.newest.CompareAndSwap(oldest, nil)
	q.mutex.Unlock()
	oldest.finish(nil)
}

// releaseApplied removes the groups up to entry index from the overlay and the backlog.
func (q *commitQueue) releaseApplied(index uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; len(q.unapplied) > 0 && q.unapplied[0].index <= index; q.unapplied = q.unapplied[1:] {
		q.overlay.evictBatches(q.unapplied[0].lastBatchSequence)
		q.backlogCost.Add(-q.unapplied[0].cost)
	}
	q.capacityChanged.Broadcast()
}

// stop fails all unfinished and future groups. The caller must not seal or finish afterwards.
func (q *commitQueue) stop() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isStopped.Store(true)
	close(q.done)
	for _, sealed := range q.sealed {
		sealed.finish(ErrNotLeader)
	}
	if q.open != nil {
		q.open.finish(ErrNotLeader)
	}
	q.sealed = nil
	q.capacityChanged.Broadcast()
}
