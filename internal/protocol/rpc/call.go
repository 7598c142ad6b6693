package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Call describes one remote procedure call.
type Call struct {
	Program    uint32
	Version    uint32
	Procedure  uint32
	Credential Credential
	// Args and Result may be nil. Decoded byte slices in Result belong to the
	// caller and stay valid.
	Args   xdr.Value
	Result xdr.Value
	// PayloadBuffer, if not nil, receives the first xdr.Payload of Result, such
	// as the data of a READ. A longer payload is an error. After an error its
	// content is undefined.
	PayloadBuffer []byte
	// BorrowsReply saves StartCall an allocation: the byte slices in Result, other
	// than PayloadBuffer, are then valid only until Completion.CompleteCall returns.
	BorrowsReply bool
}

// Completion receives the outcome of Conn.StartCall.
type Completion interface {
	// CompleteCall gets the error that Conn.Call would return. It usually runs on the goroutine
	// that reads the connection, so it must not block. It may start calls and close connections.
	CompleteCall(err error)
}

// PendingCall is the state of one Conn.StartCall. The caller provides it, so that a call
// allocates nothing. Its zero value is ready, and it may be used again once CompleteCall
// has begun or Conn.CancelCall has returned true.
//
// Whoever removes it from Conn.callByXID calls Conn.detachCall and reports the outcome.
type PendingCall struct {
	result        xdr.Value
	payloadBuffer []byte
	borrowsReply  bool
	completion    Completion
	xid           uint32
	decoder       xdr.Codec
	// written is set once the writer no longer references the arguments.
	written atomic.Bool
}

// blockingCall is the Completion of Conn.Call.
type blockingCall chan error

func (b blockingCall) CompleteCall(err error) { b <- err }

// Call sends call and waits for its reply, the end of ctx (ctx.Err()), or the
// end of the connection (ErrClosed). In the last two cases the peer may or may
// not execute the call. It never retransmits. After it returns, the connection
// no longer uses any memory that call references.
func (c *Conn) Call(ctx context.Context, call Call) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	call.BorrowsReply = false
	var pending PendingCall
	outcome := make(blockingCall, 1)
	if err := c.StartCall(&pending, call, outcome); err != nil {
		return err
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		if c.CancelCall(&pending) {
			return ctx.Err()
		}
		return <-outcome
	}
}

// StartCall is Call without any wait. If it returns an error, it has sent nothing. Otherwise
// completion runs exactly once, unless CancelCall returns true. It may run before StartCall
// returns, but never on the stack of StartCall, CancelCall or Close, so their callers may hold
// a lock that it takes. From then on the connection uses no memory that call references.
func (c *Conn) StartCall(pending *PendingCall, call Call, completion Completion) error {
	m, err := c.encodeCall(&call)
	if err != nil {
		return err
	}
	c.mutex.Lock()
	if c.closed {
		c.mutex.Unlock()
		m.release()
		return c.Err()
	}
	pending.result = call.Result
	pending.payloadBuffer = call.PayloadBuffer
	pending.borrowsReply = call.BorrowsReply
	pending.completion = completion
	pending.written.Store(false)
	c.registerCall(pending)
	m.call = pending
	m.encoder.PatchUint32(recordMarkSize, pending.xid)
	// The message is queued under c.mutex, so that whoever removes the call can withdraw it.
	action := c.writer.queueMessage(m, len(c.callByXID))
	c.mutex.Unlock()
	c.writer.startFlush(action)
	return nil
}

// CancelCall abandons a call of this connection, which the peer may or may not execute. It
// returns false if the completion has run or is about to. It must not be concurrent with a
// StartCall that uses pending on another connection.
func (c *Conn) CancelCall(pending *PendingCall) bool {
	c.mutex.Lock()
	isPending := c.callByXID[pending.xid] == pending
	if isPending {
		delete(c.callByXID, pending.xid)
	}
	c.mutex.Unlock()
	if isPending {
		c.detachCall(pending)
	}
	return isPending
}

func (c *Conn) encodeCall(call *Call) (*message, error) {
	m := newMessage(0)
	if c.writer.socket != nil {
		m.encoder.EnablePayloadReference()
	}
	encodeCallHeader(&m.encoder, call)
	if call.Args != nil {
		call.Args.CodeXDR(&m.encoder)
	}
	if err := m.encoder.Err(); err != nil {
		m.release()
		return nil, fmt.Errorf("encode call of program %d, procedure %d: %w", call.Program, call.Procedure, err)
	}
	return m, nil
}

// registerCall assigns an unused XID. The caller holds c.mutex.
func (c *Conn) registerCall(call *PendingCall) {
	if c.callByXID == nil {
		c.callByXID = make(map[uint32]*PendingCall)
	}
	for c.nextXID++; c.callByXID[c.nextXID] != nil; {
		c.nextXID++
	}
	call.xid = c.nextXID
	c.callByXID[call.xid] = call
	c.admission.changed.Broadcast()
}

// takeCall removes and detaches a call. It returns nil if the call is abandoned or unknown.
func (c *Conn) takeCall(xid uint32) *PendingCall {
	c.mutex.Lock()
	call := c.callByXID[xid]
	delete(c.callByXID, xid)
	c.mutex.Unlock()
	if call != nil {
		c.detachCall(call)
	}
	return call
}

// detachCall ends the use of the memory of a removed call by the writer and the reader.
func (c *Conn) detachCall(call *PendingCall) {
	if !call.written.Load() {
		c.writer.withdrawCall(call)
	}
	if call.payloadBuffer != nil {
		c.reader.releasePayload(call)
	}
}

// completeCall delivers a reply. If isBorrowed is true, record is part of the read buffer.
func (c *Conn) completeCall(xid uint32, record []byte, isBorrowed bool) {
	call := c.takeCall(xid)
	if call == nil {
		return
	}
	if isBorrowed && !call.borrowsReply {
		record = slices.Clone(record)
	}
	call.completion.CompleteCall(call.decodeReply(record, 0))
}

// failCalls completes the calls of a connection that has ended.
func (c *Conn) failCalls(callByXID map[uint32]*PendingCall) {
	for _, call := range callByXID {
		c.detachCall(call)
		call.completion.CompleteCall(c.Err())
	}
}

// decodeReply decodes a reply whose last missingLength bytes are not in record.
func (p *PendingCall) decodeReply(record []byte, missingLength int) error {
	p.decoder.ResetDecoder(record[messagePrefixSize:])
	p.decoder.SetPayloadDestination(p.payloadBuffer, missingLength)
	if err := decodeReplyHeader(&p.decoder); err != nil || p.result == nil {
		return err
	}
	if p.result.CodeXDR(&p.decoder); p.decoder.Err() != nil {
		return fmt.Errorf("%w: result: %w", ErrMalformed, p.decoder.Err())
	}
	return nil
}
