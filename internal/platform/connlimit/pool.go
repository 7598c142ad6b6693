package connlimit

import (
	"container/list"
	"sync"
	"time"
)

// pollInterval is how often a full pool is checked. Pools fill only in a flood or a large burst.
const pollInterval = 5 * time.Millisecond

// pool is a semaphore whose oldest holder is evicted in favor of a waiter after evictionTimeout.
type pool struct {
	capacity        int
	evictionTimeout time.Duration

	mutex sync.Mutex
	// slots holds a slot for each holder, oldest first.
	slots        list.List
	slotByPermit map[*Permit]*list.Element
}

type slot struct {
	holder       *Permit
	evictionTime time.Time
}

func newPool(capacity int, evictionTimeout time.Duration) *pool {
	return &pool{capacity: capacity, evictionTimeout: evictionTimeout, slotByPermit: map[*Permit]*list.Element{}}
}

// acquireSlot returns once permit has a slot or has left the pools.
func (p *pool) acquireSlot(permit *Permit) {
	for oldest := p.tryAcquireSlot(permit); oldest != nil; oldest = p.tryAcquireSlot(permit) {
		if time.Now().Before(oldest.evictionTime) {
			time.Sleep(pollInterval)
		} else {
			oldest.holder.evict()
		}
	}
}

// tryAcquireSlot returns the oldest slot if permit has to wait.
func (p *pool) tryAcquireSlot(permit *Permit) *slot {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case permit.hasLeftPools.Load() || p.slotByPermit[permit] != nil:
	case p.slots.Len() >= p.capacity:
		return p.slots.Front().Value.(*slot)
	default:
		p.slotByPermit[permit] = p.slots.PushBack(&slot{holder: permit, evictionTime: time.Now().Add(p.evictionTimeout)})
	}
	return nil
}

func (p *pool) releaseSlot(permit *Permit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if element := p.slotByPermit[permit]; element != nil {
		p.slots.Remove(element)
		delete(p.slotByPermit, permit)
	}
}
