// Package memorybudget shares a number of bytes among concurrent users in FIFO order.
package memorybudget

import (
	"container/list"
	"context"
	"sync"
)

// Budget counts the bytes in use against a limit. It allocates none of them, and
// has no goroutine. Only Wait blocks, so an event loop can use the other methods.
// It is safe for concurrent use.
//
// A request is granted once it fits and every earlier one is granted. An unused
// Budget grants any request, so one that exceeds the limit cannot wait forever.
type Budget struct {
	mutex      sync.Mutex
	limitBytes int
	usedBytes  int
	// queue holds a *Request for each request that is not granted, oldest first.
	queue list.List
}

// Request is a queued call of Acquire.
type Request struct {
	byteCount int
	onGrant   func()
	// element is nil once the request is granted or canceled.
	element *list.Element
}

// New returns an unused Budget.
func New(limitBytes int) *Budget { return &Budget{limitBytes: limitBytes} }

// TryAcquire takes byteCount bytes if no request is queued and spareBytes stay free.
func (b *Budget) TryAcquire(byteCount, spareBytes int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.queue.Len() == 0 && b.takeBytes(byteCount, spareBytes)
}

// Acquire returns nil if it has taken byteCount bytes. Otherwise it queues a request,
// and the call that later grants it runs onGrant, which must not block.
func (b *Budget) Acquire(byteCount int, onGrant func()) *Request {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.queue.Len() == 0 && b.takeBytes(byteCount, 0) {
		return nil
	}
	request := &Request{byteCount: byteCount, onGrant: onGrant}
	request.element = b.queue.PushBack(request)
	return request
}

// Cancel withdraws request, or releases its bytes if it is granted. It may be called once.
func (b *Budget) Cancel(request *Request) {
	b.mutex.Lock()
	if request.element == nil {
		b.usedBytes -= request.byteCount
	} else {
		b.queue.Remove(request.element)
		request.element = nil
	}
	b.grantAndUnlock()
}

// Wait takes byteCount bytes, unless ctx ends first.
func (b *Budget) Wait(ctx context.Context, byteCount int) error {
	// This saves the allocation of the channel.
	if b.TryAcquire(byteCount, 0) {
		return nil
	}
	granted := make(chan struct{})
	request := b.Acquire(byteCount, func() { close(granted) })
	if request == nil {
		return nil
	}
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		b.Cancel(request)
		return context.Cause(ctx)
	}
}

// Charge takes byteCount bytes at once, beyond the limit too.
func (b *Budget) Charge(byteCount int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes += byteCount
}

// Release returns byteCount bytes.
func (b *Budget) Release(byteCount int) {
	b.mutex.Lock()
	b.usedBytes -= byteCount
	b.grantAndUnlock()
}

// SetLimit changes the limit. Bytes in use above it stay in use.
func (b *Budget) SetLimit(limitBytes int) {
	b.mutex.Lock()
	b.limitBytes = limitBytes
	b.grantAndUnlock()
}

// GetUsedBytes returns the bytes that are taken and not released.
func (b *Budget) GetUsedBytes() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.usedBytes
}

// CountQueuedRequests returns the number of requests that are not granted.
func (b *Budget) CountQueuedRequests() int {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.queue.Len()
}

func (b *Budget) takeBytes(byteCount, spareBytes int) bool {
	if b.usedBytes > 0 && b.usedBytes+byteCount+spareBytes > b.limitBytes {
		return false
	}
	b.usedBytes += byteCount
	return true
}

// grantAndUnlock runs the callbacks without the mutex, so that they may use the Budget.
func (b *Budget) grantAndUnlock() {
	var granted []*Request
	for b.queue.Len() > 0 {
		request := b.queue.Front().Value.(*Request)
		if !b.takeBytes(request.byteCount, 0) {
			break
		}
		b.queue.Remove(request.element)
		request.element = nil
		granted = append(granted, request)
	}
	b.mutex.Unlock()
	for _, request := range granted {
		request.onGrant()
	}
}
