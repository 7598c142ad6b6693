package multiplex

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// windowSize limits the unread bytes of one stream.
	windowSize = 256 << 10
	// An empty input buffer is kept only up to maxIdleBufferSize.
	maxIdleBufferSize = 4 << 10
)

// stream is a net.Conn whose Close never waits for the peer, and ends every Read and Write.
//
// Invariant: input.Len() + consumedCount + the peer's credit + the bytes and credits in transit = windowSize.
type stream struct {
	link *link
	id   uint64
	// onClose may be nil.
	onClose  func()
	isClosed atomic.Bool
	// writeMutex keeps the frames of one Write together. activePeriod belongs to the sendQueue.
	writeMutex   sync.Mutex
	activePeriod uint64

	mutex              sync.Mutex
	readable, writable sync.Cond
	input              bytes.Buffer
	// consumedCount is the number of bytes that were read since the last frameCredit.
	consumedCount int
	credit        int
	// err is the result of Write, and of Read once input is empty.
	err error
}

func newStream(l *link, id uint64) *stream {
	s := &stream{link: l, id: id, credit: windowSize}
	s.readable.L, s.writable.L = &s.mutex, &s.mutex
	return s
}

func (s *stream) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.input.Len() == 0 && s.err == nil {
		s.readable.Wait()
	}
	if s.isClosed.Load() {
		return 0, net.ErrClosed
	} else if s.input.Len() == 0 {
		return 0, s.err
	}
	count := copy(buffer, s.input.Next(len(buffer)))
	if s.input.Len() == 0 && s.input.Cap() > maxIdleBufferSize {
		s.input = bytes.Buffer{}
	}
	if s.consumedCount += count; s.consumedCount >= windowSize/2 {
		s.link.sendQueue.sendControl(frameCredit, s.id, s.consumedCount)
		s.consumedCount = 0
	}
	return count, nil
}

// PeekInput implements rpc.Peeker.
func (s *stream) PeekInput(isSufficient func(input []byte) bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for !isSufficient(s.input.Bytes()) {
		if s.err != nil {
			return s.err
		}
		s.readable.Wait()
	}
	return nil
}

func (s *stream) Write(data []byte) (writtenCount int, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for writtenCount < len(data) {
		count, err := s.takeCredit(min(len(data)-writtenCount, maxFrameLength))
		if err == nil {
			err = s.link.sendQueue.sendData(s, data[writtenCount:writtenCount+count])
		}
		if err != nil {
			return writtenCount, err
		}
		writtenCount += count
	}
	return writtenCount, nil
}

// TryWrite writes all of data if that needs no wait, and otherwise nothing.
func (s *stream) TryWrite(data []byte) (isWritten bool) {
	if len(data) > maxFrameLength || !s.writeMutex.TryLock() {
		return false
	}
	defer s.writeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil || s.credit < len(data) || !s.link.sendQueue.trySendData(s, data) {
		return false
	}
	s.credit -= len(data)
	return true
}

// takeCredit waits for permission to send from 1 to limit bytes.
func (s *stream) takeCredit(limit int) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.err == nil && s.credit == 0 {
		s.writable.Wait()
	}
	if s.err != nil {
		return 0, net.ErrClosed
	}
	count := min(s.credit, limit)
	s.credit -= count
	return count, nil
}

func (s *stream) receiveData(data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if usedCount := s.input.Len() + s.consumedCount + len(data); usedCount > windowSize {
		return fmt.Errorf("%w: stream %d has %d bytes without credit, limit %d", errProtocol, s.id, usedCount, windowSize)
	}
	if s.err == nil {
		s.input.Write(data)
		s.readable.Broadcast()
	}
	return nil
}

func (s *stream) receiveCredit(count int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.credit += count
	s.writable.Broadcast()
}

func (s *stream) end(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		s.err = cause
	}
	s.readable.Broadcast()
	s.writable.Broadcast()
}

func (s *stream) Close() error {
	if s.isClosed.Swap(true) {
		return nil
	}
	s.end(net.ErrClosed)
	s.link.removeStream(s.id)
	s.link.sendQueue.sendClose(s.id)
	if s.onClose != nil {
		s.onClose()
	}
	return nil
}

func (s *stream) LocalAddr() net.Addr  { return s.link.connection.LocalAddr() }
func (s *stream) RemoteAddr() net.Addr { return s.link.connection.RemoteAddr() }

// SetDeadline supports only the zero deadline, with which package rpc tests for a closed transport.
func (s *stream) SetDeadline(deadline time.Time) error {
	switch {
	case s.isClosed.Load():
		return net.ErrClosed
	case !deadline.IsZero():
		return fmt.Errorf("deadline %v on stream %d: %w", deadline, s.id, errors.ErrUnsupported)
	}
	return nil
}

func (s *stream) SetReadDeadline(deadline time.Time) error  { return s.SetDeadline(deadline) }
func (s *stream) SetWriteDeadline(deadline time.Time) error { return s.SetDeadline(deadline) }
