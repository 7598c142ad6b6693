package mirrorio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// MaxTransferSize is the most data in one call. Longer I/O is split.
const MaxTransferSize = 1 << 20

// maxInlineWriteSize is the most data that StartWrite sends on its caller's goroutine. For more,
// parallel copies into the sockets are worth a goroutine for each mirror.
const maxInlineWriteSize = 64 << 10

// Mirror is one copy of a file.
type Mirror struct {
	Address string
	Handle  []byte
}

// WriteStable writes data to all mirrors in parallel, and returns nil once it is
// durable on each. It waits for every mirror, also after one has failed.
func (p *Pool) WriteStable(ctx context.Context, mirrors []Mirror, offset uint64, data []byte) error {
	return p.WriteWithSequences(ctx, mirrors, offset, data, make([]object.SignedSequence, len(mirrors)))
}

// WriteWithSequences is WriteStable. It also fills sequences, which is parallel to
// mirrors, with the sequence numbers that cover the write.
func (p *Pool) WriteWithSequences(ctx context.Context, mirrors []Mirror, offset uint64, data []byte, sequences []object.SignedSequence) error {
	if len(mirrors) == 0 {
		return errors.New("write without mirrors")
	}
	var write PendingWrite
	outcome := make(blockingWrite, 1)
	p.StartWrite(ctx, &write, mirrors, offset, data, outcome)
	defer context.AfterFunc(ctx, write.Cancel)()
	err := <-outcome
	copy(sequences, write.Sequences)
	return err
}

// WriteCompletion receives the outcome of Pool.StartWrite.
type WriteCompletion interface {
	// CompleteWrite gets the error that Pool.WriteStable would return. It usually runs on
	// a goroutine that reads connections, so it must not block.
	CompleteWrite(err error)
}

type blockingWrite chan error

func (b blockingWrite) CompleteWrite(err error) { b <- err }

// PendingWrite is the state of one Pool.StartWrite. Its zero value is ready. It may be used
// again, without an allocation, once StartWrite has returned and the completion has begun.
type PendingWrite struct {
	// Sequences is parallel to the mirrors. After a success, its numbers cover the write.
	Sequences []object.SignedSequence

	pool       *Pool
	ctx        context.Context
	offset     uint64
	data       []byte
	completion WriteCompletion
	calls      []mirrorWrite
	// unfinishedCount counts the elements of calls that have no outcome yet.
	unfinishedCount atomic.Int32
}

// mirrorWrite is the part of a PendingWrite that goes to one mirror.
type mirrorWrite struct {
	write   *PendingWrite
	address string
	// args describes the data that the mirror has not yet confirmed, up to MaxTransferSize.
	args   nfs3.WriteArgs
	result nfs3.WriteResult
	err    error
	// connection is that of pending, or nil if a goroutine makes all calls.
	connection *connection
	pending    rpc.PendingCall
}

// StartWrite is WriteStable without any wait. mirrors must not be empty. completion runs exactly
// once, and never on the stack of StartWrite or Cancel, so their callers may hold a lock that it takes.
//
// Watching ctx would cost each write several allocations. Whoever ends ctx must call write.Cancel instead.
func (p *Pool) StartWrite(ctx context.Context, write *PendingWrite, mirrors []Mirror, offset uint64, data []byte, completion WriteCompletion) {
	write.pool = p
	write.ctx = ctx
	write.offset = offset
	write.data = data
	write.completion = completion
	write.calls = slices.Grow(write.calls[:0], len(mirrors))[:len(mirrors)]
	write.unfinishedCount.Store(int32(len(mirrors)))
	isInline := len(data) > 0 && len(data) <= maxInlineWriteSize && ctx.Err() == nil
	for index, mirror := range mirrors {
		m := &write.calls[index]
		m.write = write
		m.address = mirror.Address
		m.args = nfs3.WriteArgs{FileHandle: mirror.Handle, Stability: nfs3.FileSync}
		m.connection = nil
		m.selectData(0)
		if !isInline || !m.tryStartCall() {
			go m.writeRemainder()
		}
	}
}

// Cancel abandons the calls of a write whose context has ended. It has no effect on
// a finished write, and must not be concurrent with StartWrite.
func (w *PendingWrite) Cancel() {
	for index := range w.calls {
		if m := &w.calls[index]; m.connection != nil && m.connection.rpc.Load().CancelCall(&m.pending) {
			go m.CompleteCall(w.ctx.Err())
		}
	}
}

// selectData prepares the call that follows the first writtenCount bytes.
func (m *mirrorWrite) selectData(writtenCount int) {
	remaining := m.write.data[writtenCount:]
	m.args.Offset = m.write.offset + uint64(writtenCount)
	m.args.Data = remaining[:min(len(remaining), MaxTransferSize)]
}

// tryStartCall returns false, and sends nothing, unless there is an established connection.
func (m *mirrorWrite) tryStartCall() bool {
	_, c := m.write.pool.selectConnection(m.address, len(m.args.Data))
	if c == nil || c.rpc.Load() == nil {
		return false
	}
	call := newCall(m.write.ctx, nfs3.ProcedureWrite, &m.args, &m.result)
	call.BorrowsReply = true
	m.connection = c
	c.pendingCount.Add(1)
	if c.rpc.Load().StartCall(&m.pending, call, m) != nil {
		c.pendingCount.Add(-1)
		m.connection = nil
		return false
	}
	return true
}

// CompleteCall implements rpc.Completion.
func (m *mirrorWrite) CompleteCall(err error) {
	m.connection.pendingCount.Add(-1)
	if err = m.connection.recordOutcome(err); err == nil {
		err = m.applyResult()
	}
	if err == nil && len(m.args.Data) > 0 {
		go m.writeRemainder()
		return
	}
	m.finishWrite(err)
}

// writeRemainder makes blocking calls until the mirror has confirmed all data.
func (m *mirrorWrite) writeRemainder() {
	goroutine.GrowStack()
	var err error
	for err == nil && len(m.args.Data) > 0 {
		if err = m.write.pool.call(m.write.ctx, m.address, nfs3.ProcedureWrite, &m.args, &m.result, nil); err == nil {
			err = m.applyResult()
		}
	}
	m.finishWrite(err)
}

// applyResult checks a reply, and advances args past the data that it confirms.
func (m *mirrorWrite) applyResult() error {
	result := &m.result
	switch {
	case result.Status != nfs3.OK:
		return result.Status
	case result.Count == 0 || int(result.Count) > len(m.args.Data) || result.Stability != nfs3.FileSync:
		return fmt.Errorf("server wrote %d of %d bytes with stability %d, expected %d", result.Count, len(m.args.Data), result.Stability, nfs3.FileSync)
	}
	m.selectData(int(m.args.Offset-m.write.offset) + int(result.Count))
	return nil
}

// finishWrite records the outcome on one mirror. The last one runs the completion.
func (m *mirrorWrite) finishWrite(err error) {
	m.err = err
	if w := m.write; w.unfinishedCount.Add(-1) == 0 {
		w.completion.CompleteWrite(w.collectOutcomes())
	}
}

// collectOutcomes also drops the references to the data, which an idle PendingWrite would keep in memory.
func (w *PendingWrite) collectOutcomes() error {
	var failures []Failure
	isComplete := true
	w.Sequences = w.Sequences[:0]
	for index := range w.calls {
		m := &w.calls[index]
		m.args.Data = nil
		w.Sequences = append(w.Sequences, m.result.GetDurableSequence())
		isComplete = isComplete && m.err == nil
		if m.err != nil && !isCanceled(w.ctx, m.err) {
			failures = append(failures, Failure{index, m.address, OperationWrite, w.offset, uint64(len(w.data)), m.err})
		}
	}
	w.data = nil
	if isComplete {
		return nil
	}
	return combineFailures(w.ctx, failures)
}
