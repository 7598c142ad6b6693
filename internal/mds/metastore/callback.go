package metastore

import "sync/atomic"

// callbacksPerGoroutine balances the cost of a goroutine against the delay of its last callback.
const callbacksPerGoroutine = 16

type callback struct {
	run  func(error)
	next *callback
}

// callbackStack is a lock-free stack that accepts callbacks until runAll is called.
type callbackStack struct{ top atomic.Pointer[callback] }

// closedStackTop is the top of every stack after runAll.
var closedStackTop = new(callback)

// tryPush returns false if runAll has been called.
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

// runAll passes err to each callback on other goroutines. It must be called once.
func (s *callbackStack) runAll(err error) {
	if first := s.top.Swap(closedStackTop); first != nil {
		go runCallbacks(first, err)
	}
}

func runCallbacks(first *callback, err error) {
	end := first
	for count := 0; count < callbacksPerGoroutine && end != nil; count++ {
		end = end.next
	}
	if end != nil {
		go runCallbacks(end, err)
	}
	for ; first != end; first = first.next {
		first.run(err)
	}
}
