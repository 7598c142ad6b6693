package fusedevice

import (
	"encoding/binary"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
)

const (
	// maxCopiedRequestSize is the largest request that does not keep its read buffer, in bytes.
	maxCopiedRequestSize = 1024
	maxIdleWorkerCount   = 256
)

// worker is a goroutine that reads or serves requests. It is reused, so that its stack grows once.
type worker struct {
	*Connection
	// tasks carries a request to serve, or nil for the reader's role.
	tasks chan request
	// order belongs to the request in tasks.
	order requestOrder
	// isAbandoned means that the caller of that request was killed before its start.
	isAbandoned bool
	// readBuffer holds the current request, or is nil if copiedRequest does.
	readBuffer    *[]byte
	copiedRequest [maxCopiedRequestSize]byte
	replyHeader   [replyHeaderSize]byte
}

// takeWorker returns a worker that waits for one task.
func (c *Connection) takeWorker() *worker {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if lastIndex := len(c.idleWorkers) - 1; lastIndex >= 0 {
		idle := c.idleWorkers[lastIndex]
		c.idleWorkers = c.idleWorkers[:lastIndex]
		return idle
	}
	started := &worker{Connection: c, tasks: make(chan request, 1)}
	go started.run()
	return started
}

func (w *worker) run() {
	for current := range w.tasks {
		if current == nil {
			w.readRequests()
		} else {
			w.isAbandoned = !w.order.awaitStart(func() bool { return w.killDetector != nil && w.killDetector.IsBeingKilled(current.getThreadID()) })
			w.serveRequest(current)
			w.isAbandoned = false
			w.order.markDone()
		}
		if !w.becomeIdle() {
			return
		}
	}
}

// becomeIdle returns false if the worker must end.
func (w *worker) becomeIdle() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isNeeded := !w.isEnded && len(w.idleWorkers) < maxIdleWorkerCount
	if isNeeded {
		w.idleWorkers = append(w.idleWorkers, w)
	}
	return isNeeded
}

// readRequests returns when the worker is no longer the reader.
func (w *worker) readRequests() {
	for wasInline := false; ; {
		current, err := w.readRequest(wasInline)
		if err != nil {
			w.ended <- err
			return
		}
		if current.getOpcode() == opNotifyReply {
			w.passMarker(current)
			w.releaseReadBuffer()
			continue
		}
		order := w.writeBacks.addRequest(current)
		if wasInline = current.startsInline() && order.previousDone == nil; !wasInline {
			other := w.takeWorker()
			other.order = order
			other.tasks <- other.adoptRequest(current, w)
			continue
		}
		// No request that the kernel sends has the ID 0.
		id := current.getID()
		w.beginInlineRequest(id)
		w.serveRequest(w.adoptRequest(current, w))
		if !w.inlineID.CompareAndSwap(id, 0) {
			return
		}
	}
}

func (w *worker) readRequest(isExpectedSoon bool) (request, error) {
	w.readBuffer = w.readBuffers.Get().(*[]byte)
	size, err := w.reader.read(*w.readBuffer, isExpectedSoon)
	return (*w.readBuffer)[:size], err
}

// adoptRequest moves a request from the read buffer of reader to memory that w owns.
func (w *worker) adoptRequest(current request, reader *worker) request {
	if len(current) > len(w.copiedRequest) {
		buffer := reader.readBuffer
		reader.readBuffer = nil
		w.readBuffer = buffer
		return current
	}
	defer reader.releaseReadBuffer()
	return append(w.copiedRequest[:0], current...)
}

func (w *worker) releaseReadBuffer() {
	if w.readBuffer != nil {
		w.readBuffers.Put(w.readBuffer)
		w.readBuffer = nil
	}
}

func (w *worker) serveRequest(current request) {
	defer w.releaseReadBuffer()
	defer w.markReplySent(current)
	maxSize := current.getMaxReplySize()
	body := bufferpool.Allocate(maxSize)[:maxSize]
	defer bufferpool.Release(body)
	size := w.buildReply(current, body)
	if size == 0 {
		return
	}
	if w.isRefusalOutdated(current) {
		size = w.buildReply(current, body)
	}
	for w.sendReply(current, body[:size-replyHeaderSize]) {
		size = w.buildReply(current, body)
	}
}

// buildReply fills replyHeader and body. It returns their total size, or 0 if the request has no reply.
func (w *worker) buildReply(current request, body []byte) (size int) {
	var status fuse.Status
	if w.isAbandoned {
		status = fuse.EINTR
	} else if current.hasStaleNode() {
		status = fuse.Status(syscall.ESTALE)
	} else if current.getOpcode() == opSyncFS && w.syncer != nil {
		var header fuse.InHeader
		_, _ = binary.Decode(current, binary.NativeEndian, &header) // Every request has a header.
		status = w.syncer.SyncFS(&header)
	} else if size, status = w.dispatchRequest(current, body); status.Ok() {
		return size
	}
	size, _ = binary.Encode(w.replyHeader[:], binary.NativeEndian,
		&fuse.OutHeader{Length: uint32(replyHeaderSize), Status: -int32(status), Unique: current.getID()})
	return size
}
