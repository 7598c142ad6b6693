package serverregistry

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// callLateServers makes lateCount of 16 servers reply after delay, and returns the first error.
func callLateServers(lateCount int, delay time.Duration) error {
	r, set := &Registry{}, &serverSet{}
	for range 16 {
		s := &server{registry: r}
		s.view.Store(&View{Server: recovery.Server{State: recovery.ServerUp}})
		set.list = append(set.list, s)
	}
	r.servers.Store(set)
	var calls errgroup.Group
	for _, s := range set.list[:lateCount] {
		calls.Go(func() error {
			return s.callWithTicks(context.Background(), probeTickCount, func(ctx context.Context) error {
				select {
				case <-time.After(delay):
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
		})
	}
	return calls.Wait()
}

func TestProbeTimeoutIsLongerWhenManyServersAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, callLateServers(1, time.Second))
		require.ErrorIs(t, callLateServers(3, 1200*time.Millisecond), errNoReply)
		require.NoError(t, callLateServers(8, 4*time.Second))
		require.ErrorIs(t, callLateServers(8, 6*time.Second), errNoReply)
	})
}

func TestCallEndsEarlyOnlyIfTheHostIsSilent(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &server{registry: &Registry{}}
	s.registry.servers.Store(&serverSet{})
	s.view.Store(&View{NFSAddress: listener.Addr().String(), connection: new(connection)})
	callWithDelay := func(delay time.Duration) error {
		return s.callWithTicks(t.Context(), 1000, func(ctx context.Context) error {
			select {
			case <-time.After(delay):
				return nil
			case <-ctx.Done():
				return ctx.Err()
			}
		})
	}
	require.NoError(t, callWithDelay(2*silentHostTickCount*probeTick))
	require.NoError(t, listener.Close())
	require.ErrorIs(t, callWithDelay(30*time.Second), errNoReply)
}
