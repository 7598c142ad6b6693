package serverregistry

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

const (
	// A call is overdue after overdueTickCount ticks.
	overdueTickCount = 2
	// The registry is congested while a quarter of the servers, and at least
	// minCongestedCount, have an overdue call. Timeouts are then congestionFactor times as long.
	minCongestedCount = 4
	congestionFactor  = 5
)

var errNoReply = errors.New("no reply")

// callWithTicks runs call with a context that ends after tickCount ticks.
func (s *server) callWithTicks(parent context.Context, tickCount int, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	start, stopped := time.Now(), make(chan struct{})
	go func() {
		defer close(stopped)
		defer s.isOverdue.Store(false)
		for elapsed, remaining := 1, tickCount*congestionFactor; remaining > 0; elapsed++ {
			select {
			case <-time.After(probeTick):
			case <-ctx.Done():
				return
			}
			s.isOverdue.Store(elapsed >= overdueTickCount)
			if remaining--; !s.registry.isCongested() {
				remaining -= congestionFactor - 1
			}
		}
		cancel(errNoReply)
	}()
	err := call(ctx)
	cancel(nil)
	<-stopped
	if err != nil && errors.Is(context.Cause(ctx), errNoReply) {
		return fmt.Errorf("%w within %v", errNoReply, time.Since(start).Round(probeTick))
	}
	return err
}

// isCongested reports whether many servers are late at once. The likely cause is
// then an overloaded machine or network, and declaring them down would add the
// repair of all their open files to that load.
func (r *Registry) isCongested() bool {
	reachableCount, overdueCount := 0, 0
	for _, s := range r.servers.Load().list {
		if state := s.view.Load().State; state == recovery.ServerUp || state == recovery.ServerConnecting {
			reachableCount++
			if s.isOverdue.Load() {
				overdueCount++
			}
		}
	}
	return overdueCount >= max(minCongestedCount, reachableCount/4)
}
