package fsclient

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/writeback"
)

// waiter is a goroutine that waits for a change of a fileState.
type waiter struct {
	// No change wakes it before the record with this sequence is saved or discarded.
	sequence writeback.Sequence
	woken    chan struct{}
}

// waiterList is guarded by the mutex of its fileState. The channel of each listed waiter is empty.
type waiterList struct {
	waiters []waiter
	// spareChannel, if not nil, saves the next waiter an allocation.
	spareChannel chan struct{}
}

func (l *waiterList) addWaiter(sequence writeback.Sequence) chan struct{} {
	woken := l.spareChannel
	l.spareChannel = nil
	if woken == nil {
		woken = make(chan struct{}, 1)
	}
	l.waiters = append(l.waiters, waiter{sequence, woken})
	return woken
}

// wakeThrough wakes and removes the waiters whose sequence is at most removed.
func (l *waiterList) wakeThrough(removed writeback.Sequence) {
	l.waiters = slices.DeleteFunc(l.waiters, func(w waiter) bool {
		if w.sequence > removed {
			return false
		}
		w.woken <- struct{}{}
		return true
	})
}

// waitUntil releases the mutex until isDone returns true or ctx ends.
func (s *fileState) waitUntil(ctx context.Context, isDone func() bool) (err error) {
	for err == nil && !isDone() {
		err = s.awaitChange(ctx, 0)
	}
	return err
}

// awaitRemoval releases the mutex until the records through last are saved or discarded, or ctx ends.
func (s *fileState) awaitRemoval(ctx context.Context, last writeback.Sequence) (err error) {
	for err == nil && s.writes.log.GetRemoved() < last {
		err = s.awaitChange(ctx, last)
	}
	return err
}

func (s *fileState) awaitChange(ctx context.Context, sequence writeback.Sequence) error {
	if s.client.lifetime.Err() != nil {
		return ErrClientClosed
	}
	list := &s.waiters
	woken := list.addWaiter(sequence)
	s.mutex.Unlock()
	select {
	case <-woken:
		s.mutex.Lock()
		list.spareChannel = woken
		return nil
	case <-ctx.Done():
		s.mutex.Lock()
		list.waiters = slices.DeleteFunc(list.waiters, func(w waiter) bool { return w.woken == woken })
		return ctx.Err()
	}
}
