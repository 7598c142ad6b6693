package multiplex

import (
	"bufio"
	"net"
	"sync"
	"time"
)

const (
	// A Write waits while maxPendingSize bytes are queued.
	maxPendingSize = 1 << 20
	readBufferSize = 64 << 10
	// A flush of at least busyWriteCount writes and under fullBatchSize bytes is followed by
	// coalescingDelay. A single caller that waits for each reply is therefore never delayed.
	busyWriteCount  = 3
	fullBatchSize   = 32 << 10
	coalescingDelay = 500 * time.Microsecond
)

// coalescer is a transport that sends many small writes in one. Close discards unsent bytes.
type coalescer struct {
	*bufio.Reader
	connection net.Conn

	mutex sync.Mutex
	// changed signals a change of pending or err.
	changed    sync.Cond
	pending    []byte
	writeCount int
	err        error
}

func newCoalescer(connection net.Conn) *coalescer {
	c := &coalescer{Reader: bufio.NewReaderSize(connection, readBufferSize), connection: connection}
	c.changed.L = &c.mutex
	go c.flushUntilClosed()
	return c
}

func (c *coalescer) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && len(c.pending) >= maxPendingSize {
		c.changed.Wait()
	}
	if c.err != nil {
		return 0, c.err
	}
	c.pending = append(c.pending, data...)
	c.writeCount++
	c.changed.Broadcast()
	return len(data), nil
}

func (c *coalescer) Close() error {
	c.mutex.Lock()
	c.err = net.ErrClosed
	c.changed.Broadcast()
	c.mutex.Unlock()
	return closeTransport(c.connection)
}

func (c *coalescer) flushUntilClosed() {
	defer c.Close()
	for batch, writeCount := c.takeBatch(nil); writeCount > 0; batch, writeCount = c.takeBatch(batch) {
		if _, err := c.connection.Write(batch); err != nil {
			return
		}
		if writeCount >= busyWriteCount && len(batch) < fullBatchSize {
			time.Sleep(coalescingDelay)
		}
	}
}

// takeBatch waits for pending bytes and exchanges their buffer for spare. writeCount is 0 after Close.
func (c *coalescer) takeBatch(spare []byte) (batch []byte, writeCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && c.writeCount == 0 {
		c.changed.Wait()
	}
	if c.err != nil {
		return nil, 0
	}
	batch, writeCount = c.pending, c.writeCount
	c.pending, c.writeCount = spare[:0], 0
	c.changed.Broadcast()
	return batch, writeCount
}
