package metastore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	idCounterBits = 40
	// IDLimit exceeds every result of AllocateID. The namespace derives the IDs in snapshots above it.
	IDLimit = 1 << 61
	// MaxTerm is the highest term whose IDs are below IDLimit.
	MaxTerm = IDLimit>>idCounterBits - 1
)

// Leader reads and writes the metadata for one leadership term. It is safe for concurrent use.
//
// A Leader starts with every entry of earlier terms applied. When its term ends, reads and
// WaitDurable return ErrNotLeader and Submit has no effect. A prefix of its batches is committed,
// and that prefix is final before any later Leader exists.
type Leader struct {
	term       uint64
	joinIndex  uint64
	firstIndex uint64
	database   *database
	queue      *commitQueue
	idCounter  atomic.Uint64
	witnesses  *witnessWriter
	// membershipMutex is held from the proposal of a Membership until its adoption.
	membershipMutex sync.Mutex
}

// Term returns the leadership term, which is higher than that of every earlier Leader.
func (l *Leader) Term() uint64 { return l.term }

// GetJoinIndex returns the highest log index that this member or a peer had when it
// joined. Its running process has received every later entry, so no old disk hides one.
func (l *Leader) GetJoinIndex() uint64 { return l.joinIndex }

// GetFirstIndex returns the index of the first log entry of the term.
func (l *Leader) GetFirstIndex() uint64 { return l.firstIndex }

// AllocateID returns term<<40 | counter, which is higher than every ID allocated before.
func (l *Leader) AllocateID() uint64 {
	counter := l.idCounter.Add(1)
	if counter>>idCounterBits != 0 {
		panic(fmt.Sprintf("metastore: ID counter %d of term %d exceeds %d bits", counter, l.term, idCounterBits))
	}
	return l.term<<idCounterBits | counter
}

// Done returns a channel that is closed when the term ends.
func (l *Leader) Done() <-chan struct{} { return l.queue.done }

// GetCommittedIndex returns the index of the latest committed log entry. It covers every batch
// for which WaitDurable has returned nil.
func (l *Leader) GetCommittedIndex() uint64 { return l.witnesses.committedIndex.Load() }

// Submit makes batch visible to Get and Scan atomically and queues it for commit. Batches commit
// in submission order. Submit blocks only while the backlog is full. It copies batch, which may
// be nil and must not exceed MaxBatchBytes.
func (l *Leader) Submit(batch *Batch) { l.SubmitWithDelta(batch, nil, 0) }

// HasSpareCapacity reports whether the backlog is far from the size at which Submit blocks.
func (l *Leader) HasSpareCapacity() bool { return l.queue.backlogCost.Load() < maxBacklogCost*3/4 }

// SubmitWithDelta is Submit, and adds delta to counter atomically with batch, unless batch is empty.
func (l *Leader) SubmitWithDelta(batch *Batch, counter *Counter, delta int64) {
	if batch.IsEmpty() {
		return
	}
	if len(batch.data) > MaxBatchBytes {
		panic(fmt.Sprintf("metastore: batch of %d bytes exceeds the limit of %d", len(batch.data), MaxBatchBytes))
	}
	data := bytes.Clone(batch.data)
	var buffer [16]write
	writes, err := decodeWrites(buffer[:0], data)
	if err != nil {
		panic(fmt.Sprintf("metastore: decode submitted batch: %v", err))
	}
	cost := int64(len(data) + len(writes)*writeOverheadCost)
	if l.queue.reserveCapacity(cost) {
		l.queue.enqueueBatch(&preparedBatch{data: data, nodes: buildOverlayNodes(writes), cost: cost, counter: counter, delta: delta})
	}
}

// WaitDurable returns nil once all batches submitted before the call are committed and a quorum
// has confirmed, after the call began, that no later term exists. Otherwise it returns
// ErrNotLeader or the error of ctx.
func (l *Leader) WaitDurable(ctx context.Context) error {
	return l.queue.waitDurable(ctx)
}

// RunAfterDurable calls run once with the result of WaitDurable, possibly before it returns. It
// parks no goroutine. Several callbacks share a goroutine, so run must not wait for another one.
func (l *Leader) RunAfterDurable(run func(error)) { l.queue.runAfterDurable(run) }

// RunAfterConfirmed is RunAfterDurable for a caller that has read only durable values. It waits for
// the confirmation that no later term exists, but for no commit.
func (l *Leader) RunAfterConfirmed(run func(error)) { l.queue.runAfterConfirmed(run) }

// HasPendingWrite reports whether a submitted batch that writes key is not committed yet. If it
// returns false, every value of key that was read before the call is durable.
func (l *Leader) HasPendingWrite(key []byte) bool { return l.queue.overlay.hasPendingWrite(key) }

// Get returns the value of key after all submitted batches. The caller owns the result.
func (l *Leader) Get(key []byte) (value []byte, found bool, err error) {
	return l.getValue(key, l.queue.overlay.visibleSequence.Load())
}

// GetDurable is Get without the batches that are not committed yet.
func (l *Leader) GetDurable(key []byte) (value []byte, found bool, err error) {
	return l.getValue(key, l.queue.overlay.durableSequence.Load())
}

// getValue returns the value of key after batch maxSequence, or after a later committed batch.
func (l *Leader) getValue(key []byte, maxSequence uint64) (value []byte, found bool, err error) {
	if pending := l.queue.overlay.findWrite(key, maxSequence); pending != nil {
		value, found = bytes.Clone(pending.value), !pending.isDelete
	} else if string(key) >= minimumKey {
		value, found, err = l.database.getValue(key)
	}
	// The check follows the read, because the database can hold writes of a later term.
	if l.queue.isStopped.Load() {
		return nil, false, ErrNotLeader
	}
	return value, found, err
}

// Scan calls visit for each key in [lower, upper), in order, until it returns false. A nil upper
// is unbounded. Scan sees exactly the batches submitted before one instant during the call. The
// arguments of visit are read-only and valid until it returns; visit may use the Leader.
//
// A range whose keys share their first 9 bytes is cheap. A wider one examines all pending writes.
func (l *Leader) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	if string(lower) < minimumKey {
		lower = []byte(minimumKey)
	}
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return nil
	}
	if !l.database.acquire() {
		return ErrNotLeader
	}
	defer l.database.release()
	iterator, view, err := l.openIterator(lower, upper)
	if err != nil {
		return fmt.Errorf("scan from key %q: %w", lower, err)
	}
	if l.queue.isStopped.Load() {
		return errors.Join(ErrNotLeader, iterator.Close())
	}
	visitMerged(view.collectRange(lower, upper), iterator, visit)
	if err := l.database.checkReadError(iterator.Close()); err != nil {
		return fmt.Errorf("scan from key %q: %w", lower, err)
	}
	return nil
}

// openIterator returns a database iterator and the overlay view that completes it.
func (l *Leader) openIterator(lower, upper []byte) (*pebble.Iterator, overlayView, error) {
	for {
		view := l.queue.overlay.beginView()
		iterator, err := l.database.engine.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil || l.queue.overlay.finishView(&view) {
			return iterator, view, err
		}
		if err := iterator.Close(); err != nil {
			return nil, view, err
		}
	}
}

// visitMerged visits the union of pending and iterator in key order; pending takes precedence.
// It stops at an iterator error, which Close then returns.
func visitMerged(pending []*overlayNode, iterator *pebble.Iterator, visit func(key, value []byte) bool) {
	isValid := iterator.First()
	for (isValid || len(pending) > 0) && iterator.Error() == nil {
		if len(pending) == 0 || isValid && bytes.Compare(iterator.Key(), pending[0].key) < 0 {
			value, err := iterator.ValueAndErr()
			if err != nil || !visit(iterator.Key(), value) {
				return
			}
			isValid = iterator.Next()
			continue
		}
		next := pending[0]
		pending = pending[1:]
		if !next.isDelete && !visit(next.key, next.value) {
			return
		}
		if isValid && bytes.Equal(iterator.Key(), next.key) {
			isValid = iterator.Next()
		}
	}
}

// GetFirstID returns a lower bound of the IDs of term, which is above the IDs of all earlier terms.
func GetFirstID(term uint64) uint64 { return term << idCounterBits }
