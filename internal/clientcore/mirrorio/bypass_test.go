package mirrorio

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestSmallWriteBypassesTheCallsOfStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &fakeServer{delay: 100 * time.Millisecond}
		var dialCount atomic.Int32
		pool := NewPool(func(context.Context, string, string) (net.Conn, error) {
			dialCount.Add(1)
			clientEnd, serverEnd := net.Pipe()
			// The server has memory for one large call of each connection.
			rpc.Start(serverEnd, rpc.Config{
				Programs:         []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: server.serveCall}},
				MaxInFlightBytes: MaxTransferSize,
			})
			return clientEnd, nil
		})
		defer pool.Close()
		writeBytes := func(byteCount int) error {
			return pool.WriteStable(t.Context(), []Mirror{{Address: "server"}}, 0, make([]byte, byteCount))
		}
		for _, byteCount := range []int{4096, MaxTransferSize, 4096} {
			require.NoError(t, writeBytes(byteCount))
		}
		require.EqualValues(t, 1, dialCount.Load(), "connections after sequential writes")

		var streams errgroup.Group
		for range 8 {
			streams.Go(func() error { return writeBytes(MaxTransferSize) })
		}
		synctest.Wait()
		// The first write dials the bypass, and the second one starts without a goroutine.
		for range 2 {
			startTime := time.Now()
			require.NoError(t, writeBytes(4096))
			require.Equal(t, server.delay, time.Since(startTime), "simulated duration of a small write")
		}
		require.NoError(t, streams.Wait())
		require.EqualValues(t, 2, dialCount.Load())
	})
}
