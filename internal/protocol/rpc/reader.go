package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

const (
	// idleBufferSize holds a typical metadata message. It is the only read
	// buffer of an idle connection.
	idleBufferSize = 1024
	// burstBufferSize is the size of the pooled buffer that a reader holds while a socket has input.
	burstBufferSize = 16 << 10
	// directReadSize is the length from which data bypasses the read buffer.
	directReadSize = 2 << 10
)

// reader buffers the input of a connection. One goroutine uses it.
type reader struct {
	transport net.Conn
	socket    syscall.RawConn // nil if the transport is not a plain socket
	encrypted *TLSConn        // nil unless socket carries TLS
	unread    []byte          // aliases idle or burst
	burst     *buffer
	inMessage bool // the current message is incomplete
	idle      [idleBufferSize]byte

	// The reader writes to the payload buffer of a call only under payloadMutex,
	// and only while that call is payloadOwner.
	payloadMutex sync.Mutex
	payloadOwner *PendingCall

	socketErr    error
	fillCallback func(uintptr) bool // fillFromSocket, bound once to avoid an allocation per read
}

func (r *reader) initialize(transport net.Conn, socket syscall.RawConn) {
	r.transport, r.socket, r.fillCallback = transport, socket, r.fillFromSocket
}

// fill reads until at least length bytes are unread. The length is at most
// idleBufferSize.
func (r *reader) fill(length int) error {
	for len(r.unread) < length {
		var err error
		if r.socket == nil {
			retained := copy(r.idle[:], r.unread)
			var count int
			count, err = r.transport.Read(r.idle[retained:])
			r.unread = r.idle[:retained+count]
		} else if err = r.socket.Read(r.fillCallback); err == nil {
			err = r.socketErr
		}
		if err != nil && len(r.unread) < length {
			return err
		}
	}
	return nil
}

// fillFromSocket performs one read. If there is no input, it releases the burst
// buffer and returns false, to be called again when the socket is readable.
func (r *reader) fillFromSocket(descriptor uintptr) bool {
	if r.burst == nil {
		r.burst = allocateBuffer(burstBufferSize)
	}
	retained := copy(r.burst.data, r.unread)
	count, isReady, err := r.readInput(descriptor, r.burst.data[retained:])
	if !isReady {
		r.unread = r.burst.data[:retained]
		r.releaseBurst()
		return false
	}
	r.socketErr = err
	r.unread = r.burst.data[:retained+count]
	return true
}

// releaseBurst moves the unread input, which must fit, to the idle buffer.
func (r *reader) releaseBurst() {
	r.unread = r.idle[:copy(r.idle[:], r.unread)]
	r.burst.release()
	r.burst = nil
}

// readInput reads from the socket without a wait.
func (r *reader) readInput(descriptor uintptr, destination []byte) (count int, isReady bool, err error) {
	if r.encrypted != nil {
		count, err = r.encrypted.readSocket(descriptor, destination)
	} else {
		count, err = convertReadResult(readSocket(descriptor, destination))
	}
	return count, err == nil || !errors.Is(err, syscall.EAGAIN), err
}

func convertReadResult(count int, errno syscall.Errno) (int, error) {
	switch {
	case errno == syscall.EAGAIN:
		return 0, syscall.EAGAIN
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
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

// readPayload fills destination, which belongs to r.payloadOwner, and returns the number
// of bytes consumed. It stops early once the call is abandoned. It never waits
// for input while it holds r.payloadMutex.
func (r *reader) readPayload(destination []byte) (consumed int, err error) {
	abandoned := false
	readDirectly := func(descriptor uintptr) bool {
		r.payloadMutex.Lock()
		defer r.payloadMutex.Unlock()
		if abandoned = r.payloadOwner == nil; abandoned {
			return true
		}
		count, isReady, readErr := r.readInput(descriptor, destination[consumed:])
		if isReady {
			consumed, err = consumed+count, readErr
		}
		return isReady
	}
	for consumed < len(destination) && !abandoned && err == nil {
		missing := len(destination) - consumed
		switch {
		case len(r.unread) > 0:
			r.payloadMutex.Lock()
			if abandoned = r.payloadOwner == nil; !abandoned {
				consumed += r.copyUnread(destination[consumed:])
			}
			r.payloadMutex.Unlock()
		case r.socket != nil && missing >= directReadSize:
			if waitErr := r.socket.Read(readDirectly); waitErr != nil {
				err = waitErr
			}
		default:
			err = r.fill(1)
		}
	}
	return consumed, err
}

// releasePayload ends the use of the payload buffer of call. Any goroutine may call it.
func (r *reader) releasePayload(call *PendingCall) {
	r.payloadMutex.Lock()
	defer r.payloadMutex.Unlock()
	if r.payloadOwner == call {
		r.payloadOwner = nil
	}
}
