package serverregistry

import (
	"context"
	"crypto/tls"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func (s *server) callWithDelay(tickCount int, delay time.Duration) error {
	return s.callWithTicks(context.Background(), tickCount, func(ctx context.Context) error {
		contexttime.Sleep(ctx, delay)
		return ctx.Err()
	})
}

func TestProbeTimeoutIsLongerAfterServersWereLateInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, set := &Registry{}, &serverSet{}
		r.servers.Store(set)
		for range 16 {
			s := &server{registry: r}
			s.view.Store(&View{Server: recovery.Server{State: recovery.ServerUp}})
			set.list = append(set.list, s)
		}
		for _, s := range set.list[1:5] {
			require.NoError(t, s.callWithDelay(probeTickCount, 500*time.Millisecond))
		}
		require.NoError(t, set.list[0].callWithDelay(probeTickCount, 3*time.Second))
		time.Sleep(time.Minute)
		require.ErrorIs(t, set.list[0].callWithDelay(probeTickCount, 3*time.Second), errNoReply)
	})
}

func TestHostThatAcknowledgesTheProbeIsNotSilent(t *testing.T) {
	key := clusterkey.Generate()
	listener, err := tls.Listen("tcp", "127.0.0.1:0", key.ServerTLSConfig())
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if accepted, err := listener.Accept(); err == nil {
			defer accepted.Close()
			_, _ = io.Copy(io.Discard, accepted)
		}
	}()
	client, err := control.Dial(t.Context(), listener.Addr().String(), key.ClientTLSConfig())
	require.NoError(t, err)
	defer client.Close()

	// No handshake can succeed without an address.
	s := &server{registry: &Registry{}}
	s.registry.servers.Store(&serverSet{})
	s.view.Store(&View{connection: new(connection)})
	s.probeClient.Store(client)
	require.NoError(t, s.callWithDelay(1000, 2*silentHostTickCount*probeTick))
	require.NoError(t, client.Close())
	require.ErrorIs(t, s.callWithDelay(1000, time.Minute), errNoReply)
}
