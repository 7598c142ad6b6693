package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
)

const (
	// idleBufferSize holds a typical metadata message. It is the only read
	// buffer of an idle connection.
	idleBufferSize = 1024
	// burstBufferSize is the size of the pooled buffer that a reader uses while
	// small messages arrive faster than idleBufferSize bytes per read.
	burstBufferSize = 32 << 10
	// directReadSize is the length from which data bypasses the read buffer.
	directReadSize = 2 << 10
)

// reader buffers the input of a connection. One goroutine uses it.
type reader struct {
	transport net.Conn
	socket    syscall.RawConn // nil if the transport is not a plain socket
	unread    []byte          // aliases idle or burst
	burst     *buffer
	saturated bool // the last read filled the buffer, so more input is likely
	inMessage bool // the current message is incomplete
	idle      [idleBufferSize]byte
}

func (r *reader) initialize(transport net.Conn, socket syscall.RawConn) {
	r.transport, r.socket = transport, socket
}

// fill reads until at least length bytes are unread. The length is at most
// idleBufferSize.
func (r *reader) fill(length int) error {
	for len(r.unread) < length {
		// A read between messages can block indefinitely, so it must not hold
		// the burst buffer.
		useBurst := r.saturated && (r.inMessage || len(r.unread) > 0)
		storage := r.idle[:]
		if useBurst {
			if r.burst == nil {
				r.burst = allocateBuffer(burstBufferSize)
			}
			storage = r.burst.data
		}
		retained := copy(storage, r.unread)
		if !useBurst {
			r.burst.release()
			r.burst = nil
		}
		count, err := r.transport.Read(storage[retained:])
		r.unread = storage[:retained+count]
		r.saturated = len(r.unread) == len(storage)
		if err != nil && len(r.unread) < length {
			return err
		}
	}
	return nil
}

// copyUnread moves buffered input to destination and returns its length.
func (r *reader) copyUnread(destination []byte) int {
	count := copy(destination, r.unread)
	r.unread = r.unread[count:]
	return count
}

// readFull fills destination.
func (r *reader) readFull(destination []byte) error {
	if len(destination)-len(r.unread) >= directReadSize {
		_, err := io.ReadFull(r.transport, destination[r.copyUnread(destination):])
		return err
	}
	for len(destination) > 0 {
		if err := r.fill(1); err != nil {
			return err
		}
		destination = destination[r.copyUnread(destination):]
	}
	return nil
}

// discard skips length bytes.
func (r *reader) discard(length int) error {
	for length > 0 {
		if err := r.fill(1); err != nil {
			return err
		}
		count := min(length, len(r.unread))
		r.unread, length = r.unread[count:], length-count
	}
	return nil
}

// readPayload fills destination, which belongs to call, and returns the number
// of bytes consumed. It stops early once the call is abandoned. It never waits
// for input while it holds call.mutex.
func (r *reader) readPayload(call *pendingCall, destination []byte) (consumed int, err error) {
	abandoned := false
	readSocket := func(descriptor uintptr) bool {
		call.mutex.Lock()
		defer call.mutex.Unlock()
		if abandoned = call.abandoned; abandoned {
			return true
		}
		count, readErr := syscall.Read(int(descriptor), destination[consumed:])
		switch {
		case errors.Is(readErr, syscall.EAGAIN):
			return false
		case errors.Is(readErr, syscall.EINTR):
		case readErr != nil:
			err = os.NewSyscallError("read", readErr)
		case count == 0:
			err = io.EOF
		default:
			consumed += count
		}
		return true
	}
	for consumed < len(destination) && !abandoned && err == nil {
		missing := len(destination) - consumed
		switch {
		case len(r.unread) > 0:
			call.mutex.Lock()
			if abandoned = call.abandoned; !abandoned {
				consumed += r.copyUnread(destination[consumed:])
			}
			call.mutex.Unlock()
		case r.socket != nil && missing >= directReadSize:
			if waitErr := r.socket.Read(readSocket); waitErr != nil {
				err = waitErr
			}
		default:
			err = r.fill(1)
		}
	}
	return consumed, err
}
