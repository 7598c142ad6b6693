package metastore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

const (
	// maxPendingCallCount lets further entries reach a witness during its sync, so that the next sync follows at once.
	maxPendingCallCount = 3
	// maxPendingBytes ends that overlap for large tails, because each call repeats the entries of the previous one.
	maxPendingBytes = 16 << 10
	// witnessRefreshTicks is the interval at which the tail is repeated for a witness whose record was damaged or rolled back.
	witnessRefreshTicks = 40
)

// ErrWitnessOutage means that a committed change cannot be acknowledged until a witness returns or is declared dead.
var ErrWitnessOutage = errors.New("too few witnesses are up")

// witnessLink is the state of the calls to one witness.
type witnessLink struct {
	pendingCount, pendingBytes int
	// expectedIndex is what the witness will hold if the pending calls succeed.
	expectedIndex uint64
	// storesOnlyBase means that its latest answer came from a release that keeps no entries.
	storesOnlyBase bool
}

// witnessWaiter waits until a write quorum holds index.
type witnessWaiter struct {
	index        uint64
	endsInOutage bool
	run          func(error)
}

// witnessWriter sends the tail of one term to the witnesses, in parallel with raft. It is safe for concurrent use.
//
// Each call carries the whole tail, which is normally one or two entries. No
// call thus depends on another, and a witness that was absent needs no catch-up.
type witnessWriter struct {
	node     *node
	term     uint64
	ctx      context.Context
	endCalls context.CancelFunc
	// config and witnessedIndex, which a write quorum holds and the members retain, change under mutex.
	config         atomic.Pointer[quorum.Config]
	witnessedIndex atomic.Uint64
	// committedIndex is the result of Leader.GetCommittedIndex.
	committedIndex atomic.Uint64

	mutex    sync.Mutex
	tail     witness.Tail
	linkByID map[uint64]*witnessLink
	progress quorum.WitnessProgress
	waiters  []witnessWaiter
	isOutage bool
	// retainedIndex is the highest result of quorum.CommitGate.GetRetainedIndex.
	retainedIndex uint64
}

func startWitnessWriter(n *node, config quorum.Config, tail witness.Tail) *witnessWriter {
	w := &witnessWriter{node: n, term: n.state.Term, tail: tail, linkByID: map[uint64]*witnessLink{}, progress: quorum.WitnessProgress{}}
	w.ctx, w.endCalls = context.WithCancel(n.supervisor.ctx)
	w.setConfig(config)
	return w
}

// applyChange runs change under the mutex, and then starts the calls and ends the waits that have become due.
func (w *witnessWriter) applyChange(change func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	change()
	if w.ctx.Err() != nil {
		w.finishWaiters(ErrNotLeader, func(witnessWaiter) bool { return true })
		return
	}
	set, tail := w.config.Load().Current, w.tail.LimitSize()
	for _, target := range set.Witnesses {
		w.startCallIfDue(target, tail)
	}
	if index := min(w.retainedIndex, w.progress.GetIndex(set.IsWriteQuorum, w.tail.GetLast().Index)); index > w.witnessedIndex.Load() {
		w.witnessedIndex.Store(index)
		w.finishWaiters(nil, func(waiter witnessWaiter) bool { return waiter.index <= index })
	}
	if w.isOutage {
		w.finishWaiters(ErrWitnessOutage, func(waiter witnessWaiter) bool { return waiter.endsInOutage })
	}
}

func (w *witnessWriter) setConfig(config quorum.Config) {
	w.applyChange(func() { w.config.Store(&config) })
}

// setRetainedIndex returns the lowest index above it that a waiter needs, or 0.
func (w *witnessWriter) setRetainedIndex(index uint64) (awaitedIndex uint64) {
	w.mutex.Lock()
	hasAdvanced := index > w.retainedIndex
	for _, waiter := range w.waiters {
		if waiter.index > max(index, w.retainedIndex) && (awaitedIndex == 0 || waiter.index < awaitedIndex) {
			awaitedIndex = waiter.index
		}
	}
	w.mutex.Unlock()
	if hasAdvanced {
		w.applyChange(func() { w.retainedIndex = index })
	}
	return awaitedIndex
}

func (w *witnessWriter) appendEntry(data []byte) {
	w.applyChange(func() { w.tail.Entries = append(w.tail.Entries, witness.Entry{Term: w.term, Data: data}) })
}

// advanceBase drops the entries up to index, which a majority of the members holds.
func (w *witnessWriter) advanceBase(index uint64) {
	w.applyChange(func() {
		if count := int(index - w.tail.Base.Index); count > 0 {
			w.tail = witness.Tail{Base: w.tail.GetPosition(count), Entries: slices.Clone(w.tail.Entries[count:])}
		}
	})
}

func (w *witnessWriter) repeatTail() {
	w.applyChange(func() {
		for _, link := range w.linkByID {
			link.expectedIndex = 0
		}
	})
}

func (w *witnessWriter) stop() { w.applyChange(w.endCalls) }

func (w *witnessWriter) hasOutage() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isOutage
}

func (w *witnessWriter) getCommitIndex(gate quorum.CommitGate) uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return gate.GetCommitIndex(w.config.Load().Current, w.progress)
}

// startCallIfDue needs the mutex.
func (w *witnessWriter) startCallIfDue(target quorum.Witness, tail witness.Tail) {
	link := w.linkByID[target.ID]
	if link == nil {
		link = &witnessLink{}
		w.linkByID[target.ID] = link
	}
	expected := tail.GetLast()
	if link.storesOnlyBase {
		expected = tail.Base
	}
	if link.pendingCount < maxPendingCallCount && link.pendingBytes < maxPendingBytes && expected.Index > link.expectedIndex {
		link.pendingCount++
		link.pendingBytes += tail.CountBytes()
		link.expectedIndex = expected.Index
		go w.runCall(target, link, tail)
	}
}

func (w *witnessWriter) runCall(target quorum.Witness, link *witnessLink, tail witness.Tail) {
	stored, err := w.writeTail(target, tail)
	if err != nil {
		waitForDuration(w.ctx, witnessRetryDelay)
	}
	w.applyChange(func() {
		link.pendingCount--
		link.pendingBytes -= tail.CountBytes()
		// A tail that ends in an earlier term can lose against that of another leader, so it does not count.
		if stored.Term == w.term {
			w.progress[target.ID] = max(w.progress[target.ID], min(stored.Index, tail.GetLast().Index))
		}
		isShort := stored.Precedes(tail.GetLast())
		if isShort {
			link.expectedIndex = w.progress[target.ID]
		}
		if err == nil && len(tail.Entries) > 0 {
			link.storesOnlyBase, link.expectedIndex = isShort, max(link.expectedIndex, tail.Base.Index)
		}
	})
	if err == nil && w.node.config.isReplicated() {
		sendSignal(w.node.wakeup)
	}
}

// writeTail returns the end of what target has stored. It ends the leadership if a later term has reached target first.
func (w *witnessWriter) writeTail(target quorum.Witness, tail witness.Tail) (witness.Position, error) {
	n := w.node
	committed := witness.Position{Term: w.term, Index: w.committedIndex.Load()}
	reply, err := n.callWitness(w.ctx, target, witness.Record{LineageID: w.config.Load().LineageID, ElectionTerm: w.term, Tail: tail, Committed: committed})
	if err != nil {
		return witness.Position{}, err
	}
	if reply.Previous.ElectionTerm > w.term {
		n.postEvent(func() { n.adoptTerm(reply.Previous.ElectionTerm) })
		return witness.Position{}, ErrNotLeader
	}
	return reply.Last, nil
}

// finishWaiters needs the mutex.
func (w *witnessWriter) finishWaiters(err error, isFinished func(witnessWaiter) bool) {
	if len(w.waiters) == 0 {
		return
	}
	result := newCompletion()
	w.waiters = slices.DeleteFunc(w.waiters, func(waiter witnessWaiter) bool {
		return isFinished(waiter) && result.callbacks.tryPush(waiter.run)
	})
	result.finish(err)
}

func (w *witnessWriter) addWaiter(waiter witnessWaiter) (isAdded bool, result error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch {
	case waiter.index <= w.witnessedIndex.Load():
		return false, nil
	case w.ctx.Err() != nil:
		return false, ErrNotLeader
	case w.isOutage && waiter.endsInOutage:
		return false, ErrWitnessOutage
	}
	if w.waiters = append(w.waiters, waiter); waiter.index > w.retainedIndex {
		sendSignal(w.node.wakeup)
	}
	return true, nil
}

// RunAfterWitnessed calls run once, possibly before it returns: with nil when a write quorum of the witnesses
// holds all that is committed and the members retain it, or with ErrNotLeader. If endsInOutage is set, it also ends with
// ErrWitnessOutage. Several callbacks share a goroutine, so run must not wait for another one.
func (l *Leader) RunAfterWitnessed(endsInOutage bool, run func(error)) {
	index := l.GetCommittedIndex()
	if index <= l.witnesses.witnessedIndex.Load() {
		run(nil)
	} else if isAdded, result := l.witnesses.addWaiter(witnessWaiter{index, endsInOutage, run}); !isAdded {
		run(result)
	}
}

// SetWitnessOutage states whether the probes find no write quorum of the witnesses.
func (l *Leader) SetWitnessOutage(isOutage bool) {
	l.witnesses.applyChange(func() { l.witnesses.isOutage = isOutage })
}
