package serverregistry

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// A call is overdue after overdueTickCount ticks.
	overdueTickCount = 2
	// A call to a server that is up ends after silentHostTickCount ticks, unless its host has acknowledged
	// the probe or completed a TCP handshake meanwhile. A slow process delays neither, but a power loss does.
	silentHostTickCount = 4
	// The registry is congested while a quarter of the servers, and at least
	// minCongestedCount, have had an overdue call within congestionMemory. Timeouts are then congestionFactor times as long.
	congestionMemory  = 10 * time.Second
	minCongestedCount = 4
	congestionFactor  = 5
)

var errNoReply = errors.New("no reply")

// callWithTicks runs call with a context that ends after tickCount ticks, or sooner if the host is silent.
func (s *server) callWithTicks(parent context.Context, tickCount int, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(parent)
	start, stopped := time.Now(), make(chan struct{})
	go func() {
		defer close(stopped)
		var hasHostAnswered atomic.Bool
		silentTickCount := 0
		for elapsed, remaining := 1, tickCount*congestionFactor; remaining > 0; elapsed++ {
			if !contexttime.Sleep(ctx, probeTick) {
				return
			}
			if elapsed >= overdueTickCount {
				s.overdueTime.Store(new(time.Now()))
			}
			if remaining--; s.registry.isCongested() {
				continue
			}
			remaining -= congestionFactor - 1
			if view := s.view.Load(); view.connection != nil && !hasHostAnswered.Load() && !s.isProbeAcknowledged() {
				if silentTickCount++; silentTickCount == silentHostTickCount {
					break
				}
				// Each tick starts a handshake, so one lost packet condemns no server.
				go probeHost(ctx, view.NFSAddress, &hasHostAnswered)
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

func (s *server) isProbeAcknowledged() bool {
	client := s.probeClient.Load()
	return client != nil && client.IsAcknowledged()
}

func probeHost(ctx context.Context, address string, hasAnswered *atomic.Bool) {
	if connection, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
		hasAnswered.Store(true)
		connection.Close()
	}
}

// isCongested reports whether many servers have recently been late. The likely cause is
// then an overloaded machine or network, and declaring them down would add the
// repair of all their open files to that load.
func (r *Registry) isCongested() bool {
	reachableCount, overdueCount := 0, 0
	for _, s := range r.servers.Load().list {
		if state := s.view.Load().State; state == recovery.ServerUp || state == recovery.ServerConnecting {
			reachableCount++
			if overdueTime := s.overdueTime.Load(); overdueTime != nil && time.Since(*overdueTime) < congestionMemory {
				overdueCount++
			}
		}
	}
	return overdueCount >= max(minCongestedCount, reachableCount/4)
}
