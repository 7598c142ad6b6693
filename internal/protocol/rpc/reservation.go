package rpc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// callOverheadBytes covers the stack of a handler, its Request and its reply.
	callOverheadBytes = 16 << 10
	// shareDivisor limits a connection to 1/32 of a contended budget, and one more reservation.
	shareDivisor = 32
	// maxRetransmissionTimeout is that of Linux.
	maxRetransmissionTimeout = 120 * time.Second
)

// reservation is memory of a MemoryPool. The zero value is none.
type reservation struct {
	class     memoryClass
	byteCount int
}

// memoryAccount is the state of one connection in its MemoryPool.
type memoryAccount struct {
	// pool is nil until the connection joins one, and then never changes.
	pool atomic.Pointer[MemoryPool]

	// Conn.mutex guards these two fields.
	bytesByClass [memoryClassCount]int
	isClosed     bool

	// queueMutexByClass admits one request of the connection to the queue of each budget.
	queueMutexByClass [memoryClassCount]sync.Mutex
	waiterCount       atomic.Int32
	latestXID         atomic.Uint32
	input, output     stallCounter
	// backoffSweepCount is how long large calls have waited for memory since data last arrived. The kernel can
	// drop a packet as the receive window closes. The peer's TCP then backs off during the whole
	// wait, and can stay silent for as long again after it, which is no stall.
	backoffSweepCount atomic.Int32
	// These belong to the reading goroutine.
	isBufferFixed bool
	nextSmallCall reservation
}

// stallCounter counts the sweeps during which a transfer has waited for the peer.
type stallCounter struct {
	// value is zero without a transfer, and otherwise one more than the count.
	value atomic.Int32
}

func (s *stallCounter) beginTransfer() { s.value.Store(1) }
func (s *stallCounter) endTransfer()   { s.value.Store(0) }
func (s *stallCounter) isActive() bool { return s.value.Load() > 0 }

// countSweep returns the count that includes this sweep, or zero without a transfer.
func (s *stallCounter) countSweep() int32 {
	value := s.value.Load()
	if value > 0 && s.value.CompareAndSwap(value, value+1) {
		return value
	}
	return 0
}

// reserveLargeCall must precede the allocation of a message of length bytes,
// of which the next missingLength are yet to be read.
func (c *Conn) reserveLargeCall(length, missingLength int) (reservation, error) {
	awaitInput := func() error { return c.awaitInput(missingLength) }
	if err := c.admitLargeMessage(awaitInput); err != nil {
		return reservation{}, err
	}
	// After a wait the receive buffer is full, so it can shrink.
	defer c.adjustReceiveBuffer()
	return c.reserveMemory(largeCalls, callOverheadBytes+getBufferCapacity(length), awaitInput)
}

// reserveNextSmallCall reports whether the next reserveSmallCall, for a buffer of
// capacity bytes, is certain not to wait. The caller holds c.mutex.
func (c *Conn) reserveNextSmallCall(capacity int) bool {
	pool := c.memory.pool.Load()
	if pool == nil {
		return true
	}
	byteCount := callOverheadBytes + capacity
	if !pool.budgetByClass[smallCalls].TryAcquire(byteCount, pool.budgetBytes/2) {
		return false
	}
	c.memory.bytesByClass[smallCalls] += byteCount
	c.memory.nextSmallCall = reservation{class: smallCalls, byteCount: byteCount}
	return true
}

// reserveSmallCall waits for the memory of a call in a buffer of capacity bytes.
func (c *Conn) reserveSmallCall(capacity int) (reservation, error) {
	if reserved := c.memory.nextSmallCall; reserved.byteCount > 0 {
		c.memory.nextSmallCall = reservation{}
		return reserved, nil
	}
	return c.reserveMemory(smallCalls, callOverheadBytes+capacity, nil)
}

// awaitOutputSpace returns once no reply of the connection waits for its peer.
func (c *Conn) awaitOutputSpace() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The release of each payload signals the condition.
	for !c.closed && c.memory.output.isActive() && c.memory.bytesByClass[replyPayloads] > 0 {
		c.admission.changed.Wait()
	}
	return c.Err()
}

// reserveMemory waits for byteCount bytes of the pool, if the connection has one. If they
// are contended, it first calls awaitPeer, which may be nil. It fails if the connection ends.
func (c *Conn) reserveMemory(class memoryClass, byteCount int, awaitPeer func() error) (reservation, error) {
	pool := c.memory.pool.Load()
	if pool == nil {
		return reservation{}, nil
	}
	if budget := pool.budgetByClass[class]; !budget.TryAcquire(byteCount, pool.budgetBytes/2) {
		c.memory.queueMutexByClass[class].Lock()
		defer c.memory.queueMutexByClass[class].Unlock()
		c.memory.waiterCount.Add(1)
		defer c.memory.waiterCount.Add(-1)
		c.awaitShare(class, pool.budgetBytes/shareDivisor)
		if awaitPeer != nil {
			if err := awaitPeer(); err != nil {
				return reservation{}, err
			}
		}
		startTime := time.Now()
		if err := budget.Wait(c.ctx, byteCount); err != nil {
			return reservation{}, err
		}
		if class == largeCalls {
			sweepCount := c.memory.backoffSweepCount.Load() + int32(time.Since(startTime)/sweepInterval)
			c.memory.backoffSweepCount.Store(min(sweepCount, int32(c.getMaxPeerBackoff()/sweepInterval)))
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.memory.isClosed {
		// The request has outlived its handler and the connection, so nothing else would release the bytes.
		pool.budgetByClass[class].Release(byteCount)
		return reservation{}, ErrClosed
	}
	c.memory.bytesByClass[class] += byteCount
	return reservation{class: class, byteCount: byteCount}, nil
}

// awaitShare returns once the connection holds less than shareBytes of class, or has ended.
func (c *Conn) awaitShare(class memoryClass, shareBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for !c.closed && c.memory.bytesByClass[class] >= shareBytes {
		c.admission.changed.Wait()
	}
}

// releaseMemory requires c.mutex.
func (c *Conn) releaseMemory(reserved reservation) {
	if reserved.byteCount > 0 && !c.memory.isClosed {
		c.memory.bytesByClass[reserved.class] -= reserved.byteCount
		c.memory.pool.Load().budgetByClass[reserved.class].Release(reserved.byteCount)
	}
}

// sendKeepalive shows a peer that waits for memory that this end is alive. Its own NULL
// call could not: that is behind the calls which are not read. The keepalive is a reply to no
// call, which clients discard. They count XIDs up, so this one is 2^31 calls from any in use.
func (c *Conn) sendKeepalive() {
	m := newMessage(c.memory.latestXID.Load() ^ 1<<31)
	encodeWords(&m.encoder, messageTypeReply, replyAccepted, uint32(AuthNone), 0, uint32(acceptSuccess))
	c.writer.send(m, 0)
}
