package metastore

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/latency"
)

// callbacksPerGoroutine balances the cost of a goroutine against the delay of its last callback.
const callbacksPerGoroutine = 16

// completion is a result that goroutines and callbacks wait for.
type completion struct {
	// finished is closed, and callbacks run, after err is set.
	finished  chan struct{}
	err       error
	callbacks callbackStack
	// callbackLatency, which may be nil, records how long after finishTime the callbacks end.
	callbackLatency *latency.Histogram
	finishTime      time.Time
}

func newCompletion() completion { return completion{finished: make(chan struct{})} }

// finish runs the callbacks on other goroutines. It must be called once.
func (c *completion) finish(err error) {
	c.err = err
	close(c.finished)
	if first := c.callbacks.takeAll(); first != nil {
		c.finishTime = time.Now()
		go c.runCallbacks(first)
	}
}

// runAfterFinish passes the result to run. A nil completion has succeeded.
func (c *completion) runAfterFinish(run func(error)) {
	if c == nil {
		run(nil)
	} else if !c.callbacks.tryPush(run) {
		run(c.err)
	}
}

// waitForResult returns the result or the error of ctx. A nil completion has succeeded.
func (c *completion) waitForResult(ctx context.Context) error {
	if c == nil {
		return nil
	}
	if ctx.Done() == nil {
		// A select would lock the channel again after the wake-up.
		<-c.finished
		return c.err
	}
	select {
	case <-c.finished:
		return c.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

type callback struct {
	run  func(error)
	next *callback
}

// callbackStack is a lock-free stack that accepts callbacks until takeAll is called.
type callbackStack struct{ top atomic.Pointer[callback] }

// closedStackTop is the top of every stack after takeAll.
var closedStackTop = new(callback)

// tryPush returns false if takeAll has been called.
func (s *callbackStack) tryPush(run func(error)) bool {
	for added := (&callback{run: run}); ; {
		if added.next = s.top.Load(); added.next == closedStackTop {
			return false
		}
		if s.top.CompareAndSwap(added.next, added) {
			return true
		}
	}
}

// takeAll returns the first callback, or nil. It must be called once.
func (s *callbackStack) takeAll() *callback { return s.top.Swap(closedStackTop) }

func (c *completion) runCallbacks(first *callback) {
	end := first
	for count := 0; count < callbacksPerGoroutine && end != nil; count++ {
		end = end.next
	}
	if end != nil {
		go c.runCallbacks(end)
	}
	for ; first != end; first = first.next {
		first.run(c.err)
	}
	if c.callbackLatency != nil {
		c.callbackLatency.RecordSince(c.finishTime)
	}
}
