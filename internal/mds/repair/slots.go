package repair

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// maxCopiesPerServer limits the copies to one server that no client waits for.
	maxCopiesPerServer = 8
	// A copy of at most smallCopyBytes mostly waits for one sync, which many can
	// share, so such copies have their own limit. See journal/rebuild.md.
	smallCopyBytes          = 64 << 10
	maxSmallCopiesPerServer = 128
)

// copyClass selects the copies that share one copySlots.
type copyClass struct {
	target  object.StoreID
	isSmall bool
}

// copySlots admits the copies to one server in order of arrival. Of the files
// that have more than one copy left, only one at a time joins that order, so
// last copies go first and no file starves.
type copySlots struct {
	running, lowPriorityWaiter chan struct{}
}

func newCopySlots(class copyClass) *copySlots {
	limit := maxCopiesPerServer
	if class.isSmall {
		limit = maxSmallCopiesPerServer
	}
	return &copySlots{running: make(chan struct{}, limit), lowPriorityWaiter: make(chan struct{}, 1)}
}

// slotRequest keeps its position in the queue of slots, and then its slot, until release is called.
type slotRequest struct {
	slots      *copySlots
	isLastCopy bool
	// granted is closed once the request has a slot.
	granted chan struct{}
	release context.CancelFunc
}

// requestSlot does not block. The request also ends with ctx.
func (s *copySlots) requestSlot(ctx context.Context, isLastCopy bool) *slotRequest {
	ctx, cancel := context.WithCancel(ctx)
	request := &slotRequest{slots: s, isLastCopy: isLastCopy, granted: make(chan struct{}), release: cancel}
	go func() {
		if s.acquire(ctx, isLastCopy) {
			close(request.granted)
			<-ctx.Done()
			<-s.running
		}
	}()
	return request
}

func (r *slotRequest) isGranted() bool {
	select {
	case <-r.granted:
		return true
	default:
		return false
	}
}

// acquire returns false if ctx ends first.
func (s *copySlots) acquire(ctx context.Context, isLastCopy bool) bool {
	enter := func(semaphore chan<- struct{}) bool {
		select {
		case semaphore <- struct{}{}:
			return true
		case <-ctx.Done():
			return false
		}
	}
	if !isLastCopy {
		if !enter(s.lowPriorityWaiter) {
			return false
		}
		defer func() { <-s.lowPriorityWaiter }()
	}
	return enter(s.running)
}
