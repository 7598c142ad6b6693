package rpc

import (
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	initialMessageCapacity   = 1 << 10
	maxPooledMessageCapacity = 128 << 10
)

// message is an outgoing record. After writer.send it belongs to the writer.
type message struct {
	encoder  xdr.Codec
	segments [3][]byte // the unwritten bytes
	started  bool      // some bytes have been written

	// At most one of these is set. It is notified by release.
	call    *PendingCall
	request *Request
}

var messagePool = sync.Pool{New: func() any {
	m := new(message)
	m.encoder.ResetEncoder(make([]byte, 0, initialMessageCapacity))
	return m
}}

// newMessage returns a message that holds a blank record mark and xid.
func newMessage(xid uint32) *message {
	m := messagePool.Get().(*message)
	encodeWords(&m.encoder, 0, xid)
	return m
}

// seal completes the record mark and sets segments.
func (m *message) seal() {
	m.encoder.PatchUint32(0, lastFragmentFlag|uint32(m.encoder.Len()-recordMarkSize))
	m.segments[0], m.segments[1], m.segments[2] = m.encoder.Segments()
}

// advance marks up to count bytes as written. It returns the unused part of
// count, and whether the whole message is written.
func (m *message) advance(count int) (remainder int, isComplete bool) {
	m.started = m.started || count > 0
	for index, segment := range m.segments {
		if count < len(segment) {
			m.segments[index] = segment[count:]
			return 0, false
		}
		m.segments[index], count = nil, count-len(segment)
	}
	return count, true
}

// detachCall ends the use of the memory of the caller.
func (m *message) detachCall() {
	m.segments[1] = slices.Clone(m.segments[1])
	m.releaseCall()
}

// releaseCall tells the call, if any, that m references neither it nor its arguments.
func (m *message) releaseCall() {
	if m.call != nil {
		m.call.written.Store(true)
		m.call = nil
	}
}

// release ends the life of a message, whether or not it was written.
func (m *message) release() {
	m.releaseCall()
	if m.request != nil {
		m.request.release()
	}
	if storage, _, _ := m.encoder.Segments(); cap(storage) <= maxPooledMessageCapacity {
		*m = message{}
		m.encoder.ResetEncoder(storage[:0])
		messagePool.Put(m)
	}
}
