package writeback

import (
	"sync"
	"sync/atomic"
)

const (
	// Only files with at most maxSmallFileBytes of unsaved data may use the last 1/reserveDivisor
	// of a Budget. Streams keep the rest full, and would make each small write wait for their commits.
	maxSmallFileBytes = 128 << 10
	reserveDivisor    = 8
)

// Budget counts the memory of a client's unsaved writes. It is safe for concurrent use.
type Budget struct {
	// LimitBytes must not change after the first use.
	LimitBytes int64
	used       atomic.Int64

	mutex sync.Mutex
	// available, if not nil, is closed when used falls below a result of getLimit.
	available chan struct{}
}

// getLimit returns the usage from which a write waits, if its file would then have fileBytes of unsaved data.
func (b *Budget) getLimit(fileBytes int64) int64 {
	if fileBytes <= maxSmallFileBytes {
		return b.LimitBytes
	}
	return b.getStreamLimit()
}

func (b *Budget) getStreamLimit() int64 { return b.LimitBytes - b.LimitBytes/reserveDivisor }

// GetUsage returns the usage in bytes.
func (b *Budget) GetUsage() int64 { return b.used.Load() }

// IsInUse reports whether the usage is above zero.
func (b *Budget) IsInUse() bool { return b.used.Load() > 0 }

// AddUsage changes the usage by byteCount, which is negative for a release.
func (b *Budget) AddUsage(byteCount int64) {
	used := b.used.Add(byteCount)
	hasFallenBelow := func(limit int64) bool { return used < limit && used-byteCount >= limit }
	if !hasFallenBelow(b.LimitBytes) && !hasFallenBelow(b.getStreamLimit()) {
		return
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.available != nil {
		close(b.available)
		b.available = nil
	}
}

// TryAddUsage adds byteCount, unless a stream would have to wait.
func (b *Budget) TryAddUsage(byteCount int64) bool {
	for used := b.used.Load(); used < b.getStreamLimit(); used = b.used.Load() {
		if b.used.CompareAndSwap(used, used+byteCount) {
			return true
		}
	}
	return false
}

// CheckExhausted returns nil if the usage is below getLimit(fileBytes). Otherwise it returns a channel
// that is closed when it may be, and whether the caller is the first to wait for it.
func (b *Budget) CheckExhausted(fileBytes int64) (available <-chan struct{}, isFirstWaiter bool) {
	limit := b.getLimit(fileBytes)
	if b.used.Load() < limit {
		return nil, false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.used.Load() < limit {
		return nil, false
	}
	if isFirstWaiter = b.available == nil; isFirstWaiter {
		b.available = make(chan struct{})
	}
	return b.available, isFirstWaiter
}
