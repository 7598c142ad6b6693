package metastore

import (
	"context"
	"sync"
	"time"
)

// sendSignal wakes the receiver of a channel of capacity 1 without blocking.
func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// waitForDuration returns after duration or when ctx ends.
func waitForDuration(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}

// mailbox is a queue whose producer never blocks. The producer is responsible for its bound.
type mailbox[T any] struct {
	// ready receives a signal after each push.
	ready chan struct{}
	mutex sync.Mutex
	items []T
}

func newMailbox[T any]() *mailbox[T] {
	return &mailbox[T]{ready: make(chan struct{}, 1)}
}

func (m *mailbox[T]) pushItem(item T) {
	m.mutex.Lock()
	m.items = append(m.items, item)
	m.mutex.Unlock()
	sendSignal(m.ready)
}

func (m *mailbox[T]) takeItems() []T {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	items := m.items
	m.items = nil
	return items
}

// observable is a value whose changes goroutines can wait for. The zero value is usable.
type observable[T any] struct {
	mutex   sync.Mutex
	value   T
	changed chan struct{}
}

func (o *observable[T]) getValue() T {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.value
}

func (o *observable[T]) setValue(value T) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.value = value
	if o.changed != nil {
		close(o.changed)
		o.changed = nil
	}
}

// watchValue returns the value, and a channel that the next setValue closes.
func (o *observable[T]) watchValue() (T, <-chan struct{}) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.changed == nil {
		o.changed = make(chan struct{})
	}
	return o.value, o.changed
}

// waitUntil returns the first value that satisfies condition, or the cause of ctx.
func (o *observable[T]) waitUntil(ctx context.Context, condition func(T) bool) (T, error) {
	for {
		value, changed := o.watchValue()
		if condition(value) {
			return value, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			var zero T
			return zero, context.Cause(ctx)
		}
	}
}

// supervisor owns the goroutines of a Store. The first error cancels them all, which makes every
// I/O failure fail-stop.
type supervisor struct {
	ctx        context.Context
	stop       context.CancelCauseFunc
	goroutines sync.WaitGroup
}

func newSupervisor() *supervisor {
	ctx, stop := context.WithCancelCause(context.Background())
	return &supervisor{ctx: ctx, stop: stop}
}

func (s *supervisor) startTask(task func(context.Context) error) {
	s.goroutines.Go(func() {
		if err := task(s.ctx); err != nil {
			s.stop(err)
		}
	})
}
