package client

import (
	"sync"
	"sync/atomic"
)

// memoryBudget counts the memory of a client's unsaved writes.
type memoryBudget struct {
	limit int64
	used  atomic.Int64

	mutex sync.Mutex
	// available, if not nil, is closed when used falls below limit.
	available chan struct{}
}

// add changes the usage by byteCount, which is negative for a release.
func (b *memoryBudget) add(byteCount int64) {
	if used := b.used.Add(byteCount); used >= b.limit || used-byteCount < b.limit {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.available != nil {
		close(b.available)
		b.available = nil
	}
}

// checkExhausted returns nil if there is room. Otherwise it returns a channel
// that is closed when there is, and whether the caller is the first to wait for it.
func (b *memoryBudget) checkExhausted() (available <-chan struct{}, isFirstWaiter bool) {
	if b.used.Load() < b.limit {
		return nil, false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.used.Load() < b.limit {
		return nil, false
	}
	if isFirstWaiter = b.available == nil; isFirstWaiter {
		b.available = make(chan struct{})
	}
	return b.available, isFirstWaiter
}
