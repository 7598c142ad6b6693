package rpc

import (
	"context"
	"fmt"
	"slices"
	"sync"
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
}

// pendingCall is a call that awaits its reply. Whoever removes it from
// Conn.callByXID, other than its caller, sets record or err and closes done.
type pendingCall struct {
	result        xdr.Value
	payloadBuffer []byte
	inFlightCount int // of the connection, when the call began

	done   chan struct{}
	record []byte // nil if the reading goroutine has decoded the reply
	err    error

	// written is set once the writer no longer references the arguments.
	written atomic.Bool

	// The reading goroutine uses result, payloadBuffer and decoder only under
	// mutex, and only while abandoned is false.
	mutex     sync.Mutex
	abandoned bool
	decoder   xdr.Codec
}

// Call sends call and waits for its reply, the end of ctx (ctx.Err()), or the
// end of the connection (ErrClosed). In the last two cases the peer may or may
// not execute the call. It never retransmits. After it returns, the connection
// no longer uses any memory that call references.
func (c *Conn) Call(ctx context.Context, call Call) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	pending := &pendingCall{result: call.Result, payloadBuffer: call.PayloadBuffer, done: make(chan struct{})}
	xid, err := c.registerCall(pending)
	if err != nil {
		return err
	}
	if err = c.sendCall(xid, &call, pending); err == nil {
		select {
		case <-pending.done:
			err = pending.err
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if !pending.written.Load() {
		c.writer.withdrawCall(pending)
	}
	if err != nil {
		c.removeCall(xid)
		pending.mutex.Lock()
		pending.abandoned = true
		pending.mutex.Unlock()
		return err
	}
	if pending.record == nil {
		return nil
	}
	return pending.decodeReply(pending.record, 0)
}

func (c *Conn) registerCall(call *pendingCall) (xid uint32, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return 0, c.Err()
	}
	if c.callByXID == nil {
		c.callByXID = make(map[uint32]*pendingCall)
	}
	for c.nextXID++; c.callByXID[c.nextXID] != nil; {
		c.nextXID++
	}
	c.callByXID[c.nextXID] = call
	call.inFlightCount = len(c.callByXID)
	c.admission.changed.Broadcast()
	return c.nextXID, nil
}

func (c *Conn) sendCall(xid uint32, call *Call, pending *pendingCall) error {
	m := newMessage(xid)
	m.call = pending
	if c.writer.socket != nil {
		m.encoder.EnablePayloadReference()
	}
	encodeCallHeader(&m.encoder, call)
	if call.Args != nil {
		call.Args.CodeXDR(&m.encoder)
	}
	if err := m.encoder.Err(); err != nil {
		m.release()
		return fmt.Errorf("encode call of program %d, procedure %d: %w", call.Program, call.Procedure, err)
	}
	c.writer.send(m, pending.inFlightCount)
	return nil
}

func (c *Conn) removeCall(xid uint32) *pendingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.callByXID[xid]
	delete(c.callByXID, xid)
	return call
}

// completeCall delivers a reply. The reply of an abandoned call is ignored.
func (c *Conn) completeCall(xid uint32, record []byte) {
	if call := c.removeCall(xid); call != nil {
		call.record = record
		close(call.done)
	}
}

// decodeReply decodes a reply whose last missingLength bytes are not in record.
func (p *pendingCall) decodeReply(record []byte, missingLength int) error {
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

// decodePrefix decodes a reply of length bytes from its prefix, and returns the
// part of the payload buffer that the remainder fills. The result is empty if
// the remainder holds anything except payload.
func (p *pendingCall) decodePrefix(prefix []byte, length int) []byte {
	if p.payloadBuffer == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.abandoned || p.decodeReply(slices.Clone(prefix), length-len(prefix)) != nil {
		return nil
	}
	return p.decoder.UnfilledPayload()
}
