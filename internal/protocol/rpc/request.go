package rpc

import (
	"fmt"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Request is a call from the peer. One goroutine at a time may use it.
//
// Exactly one of Reply, SendReply, Reject, Deny, Drop or a failing Decode
// completes it. None of them waits for the peer, and all are harmless after the
// connection has ended. On completion Args, every slice decoded from Args and
// the buffer of AllocatePayload return to a pool and must no longer be used.
type Request struct {
	XID        uint32
	Procedure  uint32
	Credential Credential
	// Args holds the encoded arguments.
	Args []byte

	conn          *Conn
	record        []byte
	recordStorage *buffer // nil if record is not pooled
	payload       *buffer
	payloadLength int
	recordMemory  reservation
	payloadMemory reservation
	reply         *message
	completed     bool
	inFlightCount int // of the connection, when the handler started
	// isReusable is true if an InlineHandler has the request.
	isReusable bool
}

var requestPool = sync.Pool{New: func() any { return new(Request) }}

// Conn returns the connection that received the request.
func (r *Request) Conn() *Conn { return r.conn }

// Size returns the length of the call message with its RPC header.
func (r *Request) Size() int { return len(r.record) }

// ReleaseArguments ends the use of Args and of the slices decoded from it. If the reply
// follows much later, the next call thus gets a buffer that is still in the CPU's cache.
func (r *Request) ReleaseArguments() {
	r.recordStorage.release()
	r.recordStorage = nil
	r.Args = nil
}

// Decode decodes Args into args. If that fails, it completes the request with
// ErrGarbageArgs and returns false.
func (r *Request) Decode(args xdr.Value) bool {
	if xdr.Unmarshal(r.Args, args) != nil {
		r.Reject(ErrGarbageArgs)
		return false
	}
	return true
}

// AllocatePayload returns a pooled buffer with arbitrary content, at most once
// per request. The reply then references its xdr.Payload, which must be part of
// that buffer, instead of copying it. AllocatePayload waits while the payloads
// of the connection exceed MaxInFlightBytes, and for Config.MemoryPool. It returns
// nil if the connection ends during the latter wait.
func (r *Request) AllocatePayload(length int) []byte {
	if r.payload != nil {
		panic(fmt.Sprintf("rpc: second payload for XID %#x", r.XID))
	}
	r.conn.reservePayload(length)
	r.payloadLength = length
	var err error
	if r.payloadMemory, err = r.conn.reserveMemory(replyPayloads, getBufferCapacity(length), r.conn.awaitOutputSpace); err != nil {
		return nil
	}
	r.payload = allocateBuffer(length)
	if r.reply != nil {
		r.reply.encoder.EnablePayloadReference()
	}
	return r.payload.data
}

// Reply completes the request with result, which may be nil. The result is
// encoded before Reply returns.
func (r *Request) Reply(result xdr.Value) {
	if encoder := r.BeginReply(); result != nil {
		result.CodeXDR(encoder)
	}
	r.SendReply()
}

// BeginReply returns an encoder that holds the RPC header of a successful
// reply. The caller appends the result and calls SendReply.
func (r *Request) BeginReply() *xdr.Codec {
	r.beginMessage(replyAccepted, uint32(AuthNone), 0, uint32(acceptSuccess))
	if r.payload != nil {
		r.reply.encoder.EnablePayloadReference()
	}
	return &r.reply.encoder
}

// SendReply completes the request with the output of the encoder of BeginReply,
// or with ErrSystem if the encoder has failed. The encoder and its buffer must
// no longer be used.
func (r *Request) SendReply() {
	if r.reply.encoder.Err() != nil {
		r.Reject(ErrSystem)
		return
	}
	m := r.reply
	r.complete()
	m.request = r
	r.conn.writer.send(m, r.inFlightCount)
}

// Reject completes the request with ErrProcedureUnavailable, ErrGarbageArgs,
// ErrProgramUnavailable or ErrSystem.
func (r *Request) Reject(status AcceptStatus) {
	r.sendWords(replyAccepted, uint32(AuthNone), 0, uint32(status))
}

// Deny completes the request with an authentication error.
func (r *Request) Deny(status AuthStatus) { r.sendWords(replyDenied, deniedAuthError, uint32(status)) }

// Drop completes the request without a reply.
func (r *Request) Drop() {
	r.discardReply()
	r.complete()
	r.release()
}

func (r *Request) sendWords(words ...uint32) {
	r.beginMessage(words...)
	r.SendReply()
}

// beginMessage replaces any reply under construction with the given header.
func (r *Request) beginMessage(words ...uint32) {
	r.discardReply()
	r.reply = newMessage(r.XID)
	encodeWords(&r.reply.encoder, messageTypeReply)
	encodeWords(&r.reply.encoder, words...)
}

func (r *Request) discardReply() {
	if r.reply != nil {
		r.reply.release()
		r.reply = nil
	}
}

func (r *Request) complete() {
	if r.completed {
		panic(fmt.Sprintf("rpc: request with XID %#x completed twice", r.XID))
	}
	r.completed, r.reply = true, nil
}

// release frees the buffers and the in-flight reservations of the request.
func (r *Request) release() {
	r.payload.release()
	r.recordStorage.release()
	r.conn.finishRequest(r)
	if r.isReusable {
		*r = Request{}
		requestPool.Put(r)
	}
}
