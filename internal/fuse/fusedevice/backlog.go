package fusedevice

import "runtime"

// backlogRequestCount is the number of requests in a row that the reader finds waiting before it starts an extra reader.
const backlogRequestCount = 16

// maxExtraReaderCount is small, because the readers contend for the locks of the client's cache.
var maxExtraReaderCount = int32(min(runtime.GOMAXPROCS(0)/4, 3))

// startExtraReader serves a backlog on one more processor. Most of the cost of a short request is the
// wake-up of its caller, so passing it to a worker would cost the reader as much as serving it.
func (c *Connection) startExtraReader() {
	// Only a single reader knows the order of the write-backs.
	if !c.writeBacks.isEnabled && c.extraReaderCount.Load() < maxExtraReaderCount {
		c.extraReaderCount.Add(1)
		go (&worker{Connection: c}).readBacklog()
	}
}

// readBacklog returns when no request arrives in time. It does not have the reader's role, so it may wait in a request.
func (w *worker) readBacklog() {
	defer w.extraReaderCount.Add(-1)
	defer w.releaseReadBuffer()
	for {
		w.readBuffer = w.readBuffers.Get().(*[]byte)
		var size int
		// The reader reports the end of the connection.
		_ = w.raw.Control(func(descriptor uintptr) { size, _ = pollDevice(descriptor, *w.readBuffer, backlogSpinDuration) })
		if size <= 0 {
			return
		}
		if current := request((*w.readBuffer)[:size]); current.startsInline() {
			w.serveRequest(w.adoptRequest(current, w))
		} else {
			w.passToWorker(current, requestOrder{})
		}
	}
}
