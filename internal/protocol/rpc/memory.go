package rpc

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/memorybudget"
)

// memoryClass selects one of the budgets of a MemoryPool. Small calls have their own, so that
// they do not wait behind streams. So do payloads, because their calls already hold memory.
type memoryClass int

const (
	smallCalls memoryClass = iota
	largeCalls
	replyPayloads
	memoryClassCount
)

const (
	// sweepInterval is the period of keepalives and of the search for stalled peers.
	// Sweeps are counted, not timed, so a pause of this process ends no connection.
	sweepInterval = time.Second
	// maxStalledSweepCount is how long a stalled peer may hold contended memory.
	maxStalledSweepCount = 10
)

// MemoryPool bounds the memory of the calls that a set of connections serves.
// A connection that gets no memory is not read, so TCP slows its peer down.
//
// The first half of each budget goes to whoever asks. Beyond that it is contended:
// connections wait in FIFO order, and each holds only a small share. A call then gets
// memory only once the kernel has received all of it, and a payload only while the peer
// reads its replies, so stalled peers leave the second half to the others.
type MemoryPool struct {
	budgetBytes    int
	budgetByClass  [memoryClassCount]*memorybudget.Budget
	growingBuffers *memorybudget.Budget

	mutex       sync.Mutex
	connections map[*Conn]struct{}
}

// NewMemoryPool returns a pool of limitBytes. The caller must run Run.
func NewMemoryPool(limitBytes int) *MemoryPool {
	p := &MemoryPool{budgetBytes: limitBytes / int(memoryClassCount), connections: map[*Conn]struct{}{}}
	p.growingBuffers = memorybudget.New(maxGrowingCount)
	for class := range p.budgetByClass {
		p.budgetByClass[class] = memorybudget.New(p.budgetBytes)
	}
	return p
}

// NewPayloadPool returns a pool of limitBytes that limits only Request.AllocatePayload, so that
// a call without a payload never waits. The caller must run Run.
func NewPayloadPool(limitBytes int) *MemoryPool {
	p := NewMemoryPool(limitBytes * int(memoryClassCount))
	p.budgetByClass[smallCalls].SetLimit(math.MaxInt)
	p.budgetByClass[largeCalls].SetLimit(math.MaxInt)
	return p
}

// GetUsedBytes returns the memory that the connections hold.
func (p *MemoryPool) GetUsedBytes() (usedBytes int) {
	for _, budget := range p.budgetByClass {
		usedBytes += budget.GetUsedBytes()
	}
	return usedBytes
}

// Run supervises the connections until ctx ends.
func (p *MemoryPool) Run(ctx context.Context) {
	ticker := time.NewTicker(sweepInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
			p.sweepConnections()
		case <-ctx.Done():
			return
		}
	}
}

func (p *MemoryPool) sweepConnections() {
	// Below this usage no budget is contended, so nobody waits and a stalled peer does no harm.
	if p.GetUsedBytes() < p.budgetBytes/4 {
		return
	}
	p.mutex.Lock()
	connections := slices.Collect(maps.Keys(p.connections))
	p.mutex.Unlock()
	for _, c := range connections {
		inputSweepCount := c.memory.input.countSweep() - c.memory.backoffSweepCount.Load()
		if max(inputSweepCount, c.memory.output.countSweep()) > maxStalledSweepCount {
			c.fail(fmt.Errorf("%w for %v", ErrStalled, maxStalledSweepCount*sweepInterval))
		} else if c.memory.waiterCount.Load() > 0 && !c.memory.output.isActive() {
			c.sendKeepalive()
		}
	}
}

// JoinMemoryPool is Config.MemoryPool for the later calls of a connection that is already served.
// It does nothing if the connection has a pool or has ended.
func (c *Conn) JoinMemoryPool(pool *MemoryPool) {
	if c.memory.pool.Load() != nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closed && c.memory.pool.CompareAndSwap(nil, pool) {
		pool.addConnection(c)
	}
}

func (p *MemoryPool) addConnection(c *Conn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections[c] = struct{}{}
}

// removeConnection releases all memory of c, which has ended and runs no handler.
func (p *MemoryPool) removeConnection(c *Conn) {
	p.mutex.Lock()
	delete(p.connections, c)
	p.mutex.Unlock()

	c.mutex.Lock()
	defer c.mutex.Unlock()
	for class, byteCount := range c.memory.bytesByClass {
		c.releaseMemory(reservation{class: memoryClass(class), byteCount: byteCount})
	}
	c.memory.isClosed = true
}
