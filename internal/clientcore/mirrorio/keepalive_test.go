package mirrorio

import (
	"context"
	"net"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

func TestServerThatLacksMemoryIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The memory holds one write, so the other client is not read for the whole delay.
		server := &fakeServer{delay: 2 * silenceTickCount * watchdogTick}
		config := rpc.Config{
			Programs:   []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: server.serveCall}},
			MemoryPool: rpc.NewMemoryPool(4 * MaxTransferSize),
		}
		go config.MemoryPool.Run(t.Context())
		var writers errgroup.Group
		for range 2 {
			pool := NewPool(func(context.Context, string, string) (net.Conn, error) {
				clientEnd, serverEnd := net.Pipe()
				go func() { _ = rpc.NewConn(serverEnd, config).Serve(t.Context()) }()
				return clientEnd, nil
			})
			t.Cleanup(pool.Close)
			writers.Go(func() error {
				args := nfs3.WriteArgs{Stability: nfs3.FileSync, Data: make([]byte, MaxTransferSize)}
				return pool.call(t.Context(), "server", nfs3.ProcedureWrite, &args, new(nfs3.WriteResult), nil)
			})
		}
		require.NoError(t, writers.Wait())
	})
}
