package repair

import "context"

// maxCopiesPerServer limits the copies to one server that no client waits for.
const maxCopiesPerServer = 8

// copySlots admits the copies to one server in order of arrival. Of the files
// that have more than one copy left, only one at a time joins that order, so
// last copies go first and no file starves.
type copySlots struct {
	running, lowPriorityWaiter chan struct{}
}

func newCopySlots() *copySlots {
	return &copySlots{running: make(chan struct{}, maxCopiesPerServer), lowPriorityWaiter: make(chan struct{}, 1)}
}

// acquire returns false if ctx ends or interrupt is signaled first.
func (s *copySlots) acquire(ctx context.Context, isLastCopy bool, interrupt <-chan struct{}) bool {
	enter := func(semaphore chan<- struct{}) bool {
		select {
		case semaphore <- struct{}{}:
			return true
		case <-interrupt:
		case <-ctx.Done():
		}
		return false
	}
	if !isLastCopy {
		if !enter(s.lowPriorityWaiter) {
			return false
		}
		defer func() { <-s.lowPriorityWaiter }()
	}
	return enter(s.running)
}

func (s *copySlots) release() { <-s.running }
