package mirrorio

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const keepaliveCount = 20

func sendKeepalives(transport net.Conn) {
	// This is a record of 24 bytes: a successful reply with XID 0.
	keepalive := []byte{0: 0x80, 3: 24, 11: 1, 27: 0}
	for range keepaliveCount {
		time.Sleep(watchdogTick)
		_, _ = transport.Write(keepalive)
	}
}

func TestSilenceTimeoutGrowsByTheDurationOfKeepalives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go sendKeepalives(serverEnd)
			return clientEnd, nil
		})
		defer pool.Close()
		expectedTime := time.Now().Add((2*keepaliveCount + silenceTickCount) * watchdogTick)
		require.ErrorIs(t, pool.call(t.Context(), "server", nfs3.ProcedureWrite, new(nfs3.WriteArgs), new(nfs3.WriteResult), nil), ErrNoProgress)
		require.WithinDuration(t, expectedTime, time.Now(), 2*watchdogTick)
	})
}

func TestConnectionHasALimitedRetransmissionTimeout(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	transport, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	pool := NewPool(func(context.Context, string, string) (net.Conn, error) { return transport, nil })
	defer pool.Close()
	c, err := pool.getConnection("server", 0)
	require.NoError(t, err)
	<-c.dialed

	socket, err := transport.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	var milliseconds int
	require.NoError(t, socket.Control(func(descriptor uintptr) {
		milliseconds, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS)
	}))
	if errors.Is(err, unix.ENOPROTOOPT) {
		t.Skip("the kernel lacks TCP_RTO_MAX_MS")
	}
	require.NoError(t, err)
	require.EqualValues(t, maxRetransmissionTimeout.Milliseconds(), milliseconds)
}

func TestSecondDialAttemptReplacesAnUnansweredOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected, _ := net.Pipe()
		var attemptCount atomic.Int32
		startTime := time.Now()
		actual, err := addDialAttempts(func(ctx context.Context, _, _ string) (net.Conn, error) {
			if attemptCount.Add(1) == 1 {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return expected, nil
		})(t.Context(), "tcp", "server")
		require.NoError(t, err)
		require.Same(t, expected, actual)
		require.Equal(t, dialAttemptDelay, time.Since(startTime))
		require.EqualValues(t, 2, attemptCount.Load())
	})
}

// Expected failure: see journal/retransmission-backoff-causes-repair.md.
func TestRetransmissionBackoffCausesNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The kernel's timer began in an earlier round, so it outlasts the keepalives of this one.
		const backoffDuration = 33 * time.Second
		pool := NewPool(func(context.Context, string, string) (net.Conn, error) {
			clientEnd, serverEnd := net.Pipe()
			go func() {
				sendKeepalives(serverEnd)
				if contexttime.Sleep(t.Context(), backoffDuration) {
					rpc.Start(serverEnd, rpc.Config{Programs: []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: new(fakeServer).serveCall}}})
				}
			}()
			return clientEnd, nil
		})
		defer pool.Close()
		err := pool.call(t.Context(), "server", nfs3.ProcedureWrite, new(nfs3.WriteArgs), new(nfs3.WriteResult), nil)
		require.ErrorIs(t, err, ErrNoProgress, "the known failure has changed; update the known issues")
	})
	t.Skip("known failure: the write to a healthy server times out")
}
