package multiplex

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

type zeroArguments struct{ length int }

func (a zeroArguments) CodeXDR(c *xdr.Codec) { xdr.FixedOpaque(c, make([]byte, a.length)) }

// A client that reconnects first repeats its pending call, which can be a WRITE.
func TestLargeFirstCallIsAnswered(t *testing.T) {
	const program, version, argumentLength = 1, 1, 1 << 20
	limiter := connlimit.New(connlimit.NewNFSConfig(0))
	p := &peer{t: t, handle: func(served net.Conn) {
		permit, err := limiter.Admit(served)
		if !assert.NoError(t, err) {
			return
		}
		defer permit.Release()
		sendEmptyReply := func(_ context.Context, request *rpc.Request) {
			request.BeginReply()
			request.SendReply()
		}
		_ = rpc.NewConn(served, rpc.Config{
			Programs:       []rpc.Program{{Number: program, Version: version, Handler: sendEmptyReply}},
			MaxMessageSize: 2 * argumentLength,
			Limiter:        permit,
		}).Serve(t.Context()) // Every connection ends with an error.
	}}
	client := rpc.Start(p.requireStream(), rpc.Config{MaxMessageSize: 2 * argumentLength})
	defer client.Close()
	require.NoError(t, client.Call(t.Context(), rpc.Call{Program: program, Version: version, Procedure: 1, Args: zeroArguments{argumentLength}}))
}

func TestClosedStreamReturnsNoBufferedInput(t *testing.T) {
	p := &peer{t: t, handle: func(served net.Conn) { _, _ = served.Write([]byte{1, 2}) }}
	opened, buffer := p.requireStream(), make([]byte, 1)
	_, err := io.ReadFull(opened, buffer)
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	_, err = opened.Read(buffer)
	require.ErrorIs(t, err, net.ErrClosed)
	require.ErrorIs(t, opened.SetReadDeadline(time.Time{}), net.ErrClosed)
}

func TestCloseEndsAWriteThatWaitsForAPausedPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer remote.Close()
		paused := startLink(local, replyFlushDelay)
		defer paused.fail(net.ErrClosed)
		var writers sync.WaitGroup
		var streams []*stream
		for range 4 * maxPendingSize / windowSize {
			opened, err := paused.openStream()
			require.NoError(t, err)
			streams = append(streams, opened)
			writers.Go(func() {
				_, err := opened.Write(make([]byte, 2*windowSize))
				assert.ErrorIs(t, err, net.ErrClosed)
			})
		}
		synctest.Wait()
		for _, opened := range streams {
			require.NoError(t, opened.Close())
		}
		writers.Wait()
	})
}

func TestTryWriteStopsAtTheWindowAndAtTheQueueLimit(t *testing.T) {
	local, remote := net.Pipe()
	defer remote.Close()
	// The link has no flushing goroutine, so its queue only grows.
	paused := &link{connection: local, sendQueue: newSendQueue(replyFlushDelay), streamsByID: map[uint64]*stream{}}
	defer paused.fail(net.ErrClosed)
	fillStream := func() (byteCount int) {
		opened, err := paused.openStream()
		require.NoError(t, err)
		for byteCount <= windowSize && opened.TryWrite(make([]byte, maxFrameLength)) {
			byteCount += maxFrameLength
		}
		return byteCount
	}
	for range maxPendingSize / windowSize {
		require.Equal(t, windowSize, fillStream())
	}
	require.Zero(t, fillStream())
}

// Small messages use TryWrite, unless a large one has taken the window or is being written.
func TestSmallAndLargeMessagesKeepTheirFraming(t *testing.T) {
	const program, version, callCount = 1, 1, 50
	p := &peer{t: t, handle: func(served net.Conn) {
		echoArguments := func(_ context.Context, request *rpc.Request) {
			xdr.Raw(request.BeginReply(), request.Args)
			request.SendReply()
		}
		programs := []rpc.Program{{Number: program, Version: version, Handler: echoArguments}}
		_ = rpc.NewConn(served, rpc.Config{Programs: programs}).Serve(t.Context()) // Every connection ends with an error.
	}}
	client := rpc.Start(p.requireStream(), rpc.Config{})
	defer client.Close()
	var callers sync.WaitGroup
	for index, length := range []int{4, 200, 4000, maxFrameLength, windowSize} {
		callers.Go(func() {
			expected := bytes.Repeat([]byte{byte(index + 1)}, length)
			for range callCount {
				actual := make([]byte, length)
				assert.NoError(t, client.Call(t.Context(), rpc.Call{
					Program: program, Version: version, Procedure: 1,
					Args:   xdr.Func(func(c *xdr.Codec) { xdr.FixedOpaque(c, expected) }),
					Result: xdr.Func(func(c *xdr.Codec) { xdr.FixedOpaque(c, actual) }),
				}))
				assert.Equal(t, expected, actual)
			}
		})
	}
	callers.Wait()
}
