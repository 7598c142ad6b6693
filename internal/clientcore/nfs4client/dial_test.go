package nfs4client

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// These tests run on the simulated clock of package synctest.

func newTestConnector(dial func(ctx context.Context, address string) (net.Conn, error), addresses ...string) *connector {
	session := NewSession(Config{
		DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		Logger:      slog.New(slog.DiscardHandler),
	})
	session.connector.addresses, session.abortStart = addresses, func() {}
	return &session.connector
}

// serveAfter returns a connection whose server answers calls after delay.
func serveAfter(delay time.Duration) net.Conn {
	local, remote := net.Pipe()
	time.AfterFunc(delay, func() { startMember(remote, true) })
	return local
}

func TestSilentMemberCostsOneHedgeDelayAndLosesItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		isSilentClosed := make(chan struct{})
		c := newTestConnector(func(_ context.Context, address string) (net.Conn, error) {
			switch address {
			case "refusing":
				return nil, syscall.ECONNREFUSED
			case "silent":
				local, remote := net.Pipe()
				go func() {
					defer close(isSilentClosed)
					_, _ = io.Copy(io.Discard, remote)
				}()
				return local, nil
			}
			return serveAfter(0), nil
		}, "silent", "refusing", "serving")
		startedAt := time.Now()
		connected := c.connect(t.Context(), nil)
		defer connected.Close()
		<-isSilentClosed
		require.Equal(t, "serving", connected.address)
		require.Equal(t, hedgeDelay, time.Since(startedAt))
	})
}

func TestClientWaitsOnOneConnectionToAStartingServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		c := newTestConnector(func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return serveAfter(maxConnectTimeout / 2), nil
		}, "starting")
		defer c.connect(t.Context(), nil).Close()
		require.EqualValues(t, 1, dialCount.Load())
	})
}

func TestDroppedHandshakeIsRepeatedBeforeTheKernelWould(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kernelRetransmissionDelay = time.Second
		var dialCount atomic.Int32
		c := newTestConnector(func(ctx context.Context, _ string) (net.Conn, error) {
			if dialCount.Add(1) == 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return serveAfter(0), nil
		}, "overflowing")
		startedAt := time.Now()
		defer c.connect(t.Context(), nil).Close()
		require.Less(t, time.Since(startedAt), kernelRetransmissionDelay)
	})
}

func TestAttemptsOnARefusingServerBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int32
		c := newTestConnector(func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			return nil, syscall.ECONNREFUSED
		}, "stopped")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Nil(t, c.connect(ctx, nil))
		require.InDelta(t, 9, dialCount.Load(), 4)
	})
}

func TestConnectionThatIsNotAdmittedIsNeverUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isAdmitting atomic.Bool
		c := newTestConnector(func(_ context.Context, address string) (net.Conn, error) {
			local, remote := net.Pipe()
			startMember(remote, address == "serving" || isAdmitting.Load())
			return local, nil
		}, "preferred", "serving")
		connected := c.connect(t.Context(), nil)
		defer connected.Close()
		require.Equal(t, "serving", connected.address)

		ctx, cancel := context.WithTimeout(t.Context(), 10*route.QueryInterval)
		defer cancel()
		require.Nil(t, c.watch(ctx, connected), "the client stays on the member that admits it")
		isAdmitting.Store(true)
		preferred := c.watch(t.Context(), connected)
		defer preferred.Close()
		require.Equal(t, "preferred", preferred.address)
	})
}

func TestOnlyClientWithUnsavedWritesDetectsSilentForwarderBeforeRouteQuery(t *testing.T) {
	for _, hasUnsavedWrites := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestConnector(nil, "member")
			c.advice.Store(&route.Advice{Forwarders: []string{"silent"}})
			c.session.config.HasUnsavedWrites = func() bool { return hasUnsavedWrites }
			local, remote := net.Pipe()
			go func() { _, _ = io.Copy(io.Discard, remote) }()
			silent := &connection{Conn: rpc.Start(local, rpc.Config{}), endpoint: endpoint{address: "silent", isForwarder: true}}
			defer silent.Close()

			const minimumQueryDelay = route.QueryInterval / 2
			startedAt := time.Now()
			require.Nil(t, c.watch(t.Context(), silent))
			delay := time.Since(startedAt)
			require.Equal(t, hasUnsavedWrites, delay < minimumQueryDelay, "detection delay %v", delay)
		})
	}
}
