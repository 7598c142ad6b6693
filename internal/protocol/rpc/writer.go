package rpc

import (
	"bufio"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
)

const (
	// maxSegmentsPerWrite is below IOV_MAX by more than one message.
	maxSegmentsPerWrite = 1000
	streamBufferSize    = 32 << 10
	// A message of at most maxCoalescedSize bytes yields to other senders if at
	// least coalescingCallCount calls are in flight (journal/rpc-transport.md).
	maxCoalescedSize    = 32 << 10
	coalescingCallCount = 5
)

var streamWriterPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, streamBufferSize) }}

// TryWriter is a transport other than a socket on which a sender needs no goroutine.
type TryWriter interface {
	// TryWrite writes all of data if that needs no wait, and otherwise nothing.
	TryWrite(data []byte) (isWritten bool)
}

// writer sends messages in order without blocking the sender.
//
// At most one goroutine flushes at a time. A sender that finds no flush running
// attempts one non-blocking write itself and leaves any remainder to a new
// goroutine. Messages that arrive during a write share the next system call. On
// a busy connection the flush first lets other runnable senders queue theirs.
//
// The queue is bounded by its producers: a reply counts as in flight until it is
// written, and a call is withdrawn when its caller returns.
type writer struct {
	conn      *Conn
	socket    syscall.RawConn // nil if the transport is not a plain socket
	encrypted *TLSConn        // nil unless socket carries TLS
	tryWriter TryWriter       // nil if the transport is none

	mutex    sync.Mutex
	queue    []*message
	flushing bool

	// ioMutex guards batch and is held during a write to socket, but never
	// while waiting for the socket. Only batch[0] can be partly written.
	ioMutex sync.Mutex
	batch   []*message

	// Fields of the flushing goroutine.
	mayWait       bool
	socketErr     error
	writeCallback func(uintptr) bool // writeSocket, bound once to avoid an allocation per write
}

func (w *writer) initialize(conn *Conn, socket syscall.RawConn) {
	w.conn, w.socket, w.writeCallback = conn, socket, w.writeSocket
	w.tryWriter, _ = conn.transport.(TryWriter)
}

// flushAction is what the sender of a queued message must do.
type flushAction int

const (
	flushIsRunning flushAction = iota
	flushNow
	flushAfterYield
)

// send queues m, which belongs to one of inFlightCount calls, and starts its flush.
func (w *writer) send(m *message, inFlightCount int) { w.startFlush(w.queueMessage(m, inFlightCount)) }

// queueMessage is the part of send that may run under Conn.mutex. startFlush must follow.
func (w *writer) queueMessage(m *message, inFlightCount int) flushAction {
	m.seal()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.queue = append(w.queue, m)
	if w.flushing {
		return flushIsRunning
	}
	w.flushing = true
	if inFlightCount >= coalescingCallCount && m.encoder.Len() <= maxCoalescedSize {
		return flushAfterYield
	}
	return flushNow
}

func (w *writer) startFlush(action flushAction) {
	switch {
	case action == flushIsRunning:
	case w.tryWriter != nil && w.tryFlushStream():
	case action == flushAfterYield:
		go func() {
			runtime.Gosched()
			w.flushAll()
		}()
	case w.socket == nil || !w.flushOnce(false):
		go w.flushAll()
	}
}

func (w *writer) flushAll() {
	for !w.flushOnce(true) {
	}
}

// flushOnce writes once and reports whether the flush has ended.
func (w *writer) flushOnce(mayWait bool) (isFinished bool) {
	var err error
	if w.socket == nil {
		err = w.writeStream()
	} else {
		w.mayWait = mayWait
		if err = w.socket.Write(w.writeCallback); err == nil {
			err = w.socketErr
		}
	}
	if err != nil {
		w.conn.fail(err)
	}

	w.ioMutex.Lock()
	defer w.ioMutex.Unlock()
	if err != nil {
		w.extendBatch()
		w.releaseBatch(len(w.batch))
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.flushing = len(w.batch)+len(w.queue) > 0
	return !w.flushing
}

// extendBatch moves the queue to the batch. The caller holds ioMutex.
func (w *writer) extendBatch() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.batch = append(w.batch, w.queue...)
	clear(w.queue)
	w.queue = w.queue[:0]
}

// releaseBatch releases the first count messages. The caller holds ioMutex.
func (w *writer) releaseBatch(count int) {
	for _, m := range w.batch[:count] {
		m.release()
	}
	w.batch = slices.Delete(w.batch, 0, count)
}

// writeSocket performs one non-blocking vectored write. It returns false to be
// called again when the socket is writable.
func (w *writer) writeSocket(descriptor uintptr) bool {
	w.ioMutex.Lock()
	defer w.ioMutex.Unlock()
	if w.extendBatch(); len(w.batch) == 0 {
		return true
	}
	segments := make([]syscall.Iovec, 0, 16)
	for index := 0; index < len(w.batch) && len(segments) < maxSegmentsPerWrite; index++ {
		for _, segment := range w.batch[index].segments {
			if len(segment) > 0 {
				segments = append(segments, makeVector(segment))
			}
		}
	}
	switch byteCount, errno := w.writeVectors(descriptor, segments); errno {
	case 0:
		w.conn.memory.output.endTransfer()
		w.advanceBatch(byteCount)
	case syscall.EAGAIN:
		w.conn.memory.output.beginTransfer()
		return !w.mayWait
	default:
		w.socketErr = os.NewSyscallError("sendmsg", errno)
	}
	return true
}

func (w *writer) writeVectors(descriptor uintptr, vectors []syscall.Iovec) (int, syscall.Errno) {
	if w.encrypted != nil {
		return w.encrypted.writeSocket(descriptor, vectors)
	}
	return writeSocket(descriptor, vectors)
}

func (w *writer) advanceBatch(byteCount int) {
	completeCount := 0
	for isComplete := true; isComplete && completeCount < len(w.batch); {
		if byteCount, isComplete = w.batch[completeCount].advance(byteCount); isComplete {
			completeCount++
		}
	}
	w.releaseBatch(completeCount)
}

// tryFlushStream passes the queue to tryWriter and reports whether the flush has ended.
func (w *writer) tryFlushStream() (isFinished bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for len(w.queue) > 0 {
		m := w.queue[0]
		if hasPayload := len(m.segments[1]) > 0; hasPayload || !w.tryWriter.TryWrite(m.segments[0]) {
			return false
		}
		w.queue = slices.Delete(w.queue, 0, 1)
		m.releaseCall()
		// The release of a reply takes Conn.mutex, which precedes mutex in the lock order.
		w.mutex.Unlock()
		m.release()
		w.mutex.Lock()
	}
	w.flushing = false
	return true
}

// writeStream writes the queue to a transport that only has a blocking Write.
// Calls on such a transport reference no memory of their callers, so they can
// leave the batch before they are written.
func (w *writer) writeStream() error {
	w.mutex.Lock()
	messages := w.queue
	w.queue = nil
	for _, m := range messages {
		m.releaseCall()
	}
	w.mutex.Unlock()

	stream := streamWriterPool.Get().(*bufio.Writer)
	stream.Reset(w.conn.transport)
	defer w.conn.memory.output.endTransfer()
	for _, m := range messages {
		w.conn.memory.output.beginTransfer()
		for _, segment := range m.segments {
			_, _ = stream.Write(segment) // the error is sticky, and Flush returns it
		}
		m.release()
	}
	err := stream.Flush()
	stream.Reset(nil)
	streamWriterPool.Put(stream)
	return err
}

// withdrawCall ends all use of the arguments of call. An unsent message is
// dropped. A partly written one is completed from a copy, to keep the framing.
func (w *writer) withdrawCall(call *PendingCall) {
	w.ioMutex.Lock()
	defer w.ioMutex.Unlock()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, messages := range []*[]*message{&w.batch, &w.queue} {
		index := slices.IndexFunc(*messages, func(m *message) bool { return m.call == call })
		if index < 0 {
			continue
		}
		if m := (*messages)[index]; m.started {
			m.detachCall()
		} else {
			m.release()
			*messages = slices.Delete(*messages, index, index+1)
		}
	}
}
