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
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const keepaliveCount = 20

// keepalive is a record of 24 bytes: a successful reply with XID 0.
var keepalive = []byte{0: 0x80, 3: 24, 11: 1, 27: 0}

func sendKeepalives(transport net.Conn) {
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

// The server's kernel drops a call until the client's timer exceeds the timeout, while the server answers an earlier call.
func TestRetransmissionBackoffCausesNoTimeout(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	clientEnd, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	serverEnd, err := listener.Accept()
	require.NoError(t, err)
	pool := NewPool(func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil })
	defer pool.Close()
	arrived, released := make(chan struct{}, 2), make(chan struct{})
	handler := func(ctx context.Context, request *rpc.Request) {
		arrived <- struct{}{}
		<-released
		new(fakeServer).serveCall(ctx, request)
	}
	defer rpc.Start(serverEnd, rpc.Config{Programs: []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: handler}}}).Close()
	var writes errgroup.Group
	sendWrite := func() error {
		return pool.call(t.Context(), "server", nfs3.ProcedureWrite, new(nfs3.WriteArgs), new(nfs3.WriteResult), nil)
	}
	writes.Go(sendWrite)
	<-arrived

	controlSocket(clientEnd, func(descriptor uintptr) {
		// Kernels before 6.15 have this limit, and refuse the option.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, 120_000)
	})
	controlSocket(serverEnd, func(descriptor uintptr) {
		const maxHeaderLength = 60
		dropData := []unix.SockFilter{
			{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_LEN},
			{Code: unix.BPF_JMP | unix.BPF_JGT | unix.BPF_K, K: maxHeaderLength, Jf: 1},
			{Code: unix.BPF_RET | unix.BPF_K},
			{Code: unix.BPF_RET | unix.BPF_K, K: maxHeaderLength},
		}
		program := unix.SockFprog{Len: uint16(len(dropData)), Filter: &dropData[0]}
		require.NoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	})
	writes.Go(sendWrite)
	for tickCount := 0; getBackoffTimeout(clientEnd) < (silenceTickCount+2)*watchdogTick; tickCount++ {
		require.Less(t, tickCount, 4*stallTickCount, "the kernel does not back off")
		_, err := serverEnd.Write(keepalive)
		require.NoError(t, err)
		time.Sleep(watchdogTick / 4)
	}
	controlSocket(serverEnd, func(descriptor uintptr) {
		require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0))
	})
	close(released)
	require.NoError(t, writes.Wait())
}
