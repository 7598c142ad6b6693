package rpc

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"unsafe"
)

const (
	// maxRecordSize is the most plaintext in one TLS record.
	maxRecordSize = 16 << 10
	// tlsWriteSize is about the most plaintext whose records share a system call.
	tlsWriteSize = 128 << 10
	// tlsReadSize limits a read of records, so crypto/tls holds less than maxTLSBufferedSize bytes of input.
	tlsReadSize        = 32 << 10
	maxTLSBufferedSize = tlsReadSize + 2*maxRecordSize
)

// TLSConn is a transport after the handshake of RFC 9289. Its Close sends no alert, which could wait
// for a paused peer. Record marking reveals a truncated message without one.
//
// On a socket, a Conn uses it without blocking, through readSocket and writeSocket. The event
// loop, the payload references and the limits of memory thus work as they do without TLS.
type TLSConn struct {
	// Conn carries the records.
	net.Conn
	// CheckPeer, if not nil, follows each read. Its error ends the connection.
	CheckPeer func() error

	session *tls.Conn
	records recordTransport
	// isByteWithheld means that the first byte of the next writeSocket is encrypted already.
	isByteWithheld bool
}

// UnwrapTLS returns the transport beneath a TLSConn, and any other transport itself.
func UnwrapTLS(transport net.Conn) net.Conn {
	if encrypted, isEncrypted := transport.(*TLSConn); isEncrypted {
		return encrypted.Conn
	}
	return transport
}

// GetState returns the result of the handshake.
func (c *TLSConn) GetState() tls.ConnectionState { return c.session.ConnectionState() }

// Read implements net.Conn.
func (c *TLSConn) Read(destination []byte) (int, error) {
	count, err := c.session.Read(destination)
	if c.CheckPeer != nil {
		if err := c.CheckPeer(); err != nil {
			return 0, err
		}
	}
	return count, err
}

// Write implements net.Conn, until NewConn gets a TLSConn on a socket.
func (c *TLSConn) Write(data []byte) (int, error) { return c.session.Write(data) }

// readSocket decrypts the input that has arrived. It fails with syscall.EAGAIN if no record is complete.
// As for a plain socket, a count below len(destination) means that further input causes a new event.
func (c *TLSConn) readSocket(descriptor uintptr, destination []byte) (total int, err error) {
	c.records.descriptor, c.records.readMode, c.records.wasReadShort = descriptor, readWithoutWait, false
	defer func() { c.records.readMode = readWithWait }()
	for err == nil && total < len(destination) {
		var count int
		count, err = c.Read(destination[total:])
		total += count
		if c.records.wasReadShort {
			c.records.readMode = readNothing
		}
	}
	// The next read finds the end of the input again. A damaged record causes no further event, so its error cannot wait.
	if total > 0 && (errors.Is(err, syscall.EAGAIN) || errors.Is(err, io.EOF)) {
		err = nil
	}
	return total, err
}

// writeSocket encrypts and writes the start of vectors. While the socket has not taken all records, it
// withholds their last byte from the count. The writer thus calls it again, and withdraws no encrypted message.
func (c *TLSConn) writeSocket(descriptor uintptr, vectors []syscall.Iovec) (count int, errno syscall.Errno) {
	if c.isByteWithheld {
		count = 1
	} else if count = c.encryptVectors(vectors); count == 0 {
		return 0, syscall.EPROTO
	}
	isComplete, errno := c.records.flushOutput(descriptor)
	if c.isByteWithheld = !isComplete; c.isByteWithheld {
		count--
	}
	if errno == syscall.EAGAIN && count > 0 {
		errno = 0
	}
	return count, errno
}

// encryptVectors returns the length that it has encrypted, or 0 if the session has failed. Small vectors share a record.
func (c *TLSConn) encryptVectors(vectors []syscall.Iovec) (total int) {
	storage := allocateBuffer(maxRecordSize)
	defer storage.release()
	record := storage.data[:0]
	var err error
	encrypt := func(plaintext []byte) {
		if err == nil && len(plaintext) > 0 {
			_, err = c.session.Write(plaintext)
		}
	}
	for index := 0; index < len(vectors) && total < tlsWriteSize; index++ {
		segment := unsafe.Slice(vectors[index].Base, min(vectors[index].Len, tlsWriteSize))
		total += len(segment)
		if len(record)+len(segment) > maxRecordSize {
			encrypt(record)
			record = record[:0]
		}
		if len(segment) > maxRecordSize {
			encrypt(segment)
		} else {
			record = append(record, segment...)
		}
	}
	if encrypt(record); err != nil {
		return 0
	}
	return total
}

// readMode is what recordTransport.Read does.
type readMode int

const (
	readWithWait readMode = iota
	// readWithoutWait fails with syscall.EAGAIN. That is a temporary net.Error, after which crypto/tls keeps a partial record.
	readWithoutWait
	// readNothing fails likewise. It saves the system call that would follow a short read.
	readNothing
)

var recordBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// recordTransport is the transport as crypto/tls sees it.
type recordTransport struct {
	net.Conn

	// These fields belong to the reader.
	readMode     readMode
	descriptor   uintptr
	wasReadShort bool

	// isOutputBuffered leaves all output to flushOutput. It is set before the connection is shared.
	isOutputBuffered bool
	// outputMutex is needed because a read can write an alert or a key update.
	outputMutex   sync.Mutex
	output        *[]byte // nil while it is empty
	flushedLength int
}

func (t *recordTransport) Read(destination []byte) (int, error) {
	destination = destination[:min(len(destination), tlsReadSize)]
	if t.readMode == readWithWait {
		return t.Conn.Read(destination)
	}
	if t.readMode == readNothing {
		return 0, syscall.EAGAIN
	}
	count, err := convertReadResult(readSocket(t.descriptor, destination))
	t.wasReadShort = count < len(destination)
	return count, err
}

func (t *recordTransport) Write(data []byte) (int, error) {
	if !t.isOutputBuffered {
		return t.Conn.Write(data)
	}
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	if t.output == nil {
		t.output = recordBufferPool.Get().(*[]byte)
	}
	*t.output = append(*t.output, data...)
	return len(data), nil
}

// flushOutput performs one write of the output, which must not be empty.
func (t *recordTransport) flushOutput(descriptor uintptr) (isComplete bool, errno syscall.Errno) {
	t.outputMutex.Lock()
	defer t.outputMutex.Unlock()
	count, errno := writeSocket(descriptor, []syscall.Iovec{makeVector((*t.output)[t.flushedLength:])})
	if errno != 0 {
		return false, errno
	}
	if t.flushedLength += count; t.flushedLength < len(*t.output) {
		return false, 0
	}
	*t.output = (*t.output)[:0]
	recordBufferPool.Put(t.output)
	t.output, t.flushedLength = nil, 0
	return true, 0
}
