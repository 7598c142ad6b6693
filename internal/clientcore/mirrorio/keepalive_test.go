package mirrorio

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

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

// A server gives each connection one reply in each round of 24 s. The first replies are for abandoned reads.
func TestLongQueueOfReadsCausesNoTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, streamCount, readsPerStream = 24, 3, 4
		mirrors := []Mirror{{Address: "first"}, {Address: "second"}}
		diskByAddress := map[string]<-chan time.Time{"first": time.Tick(time.Second), "second": time.Tick(time.Second)}
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			queuePosition := make(chan struct{}, 1)
			serveRead := func(ctx context.Context, request *rpc.Request) {
				queuePosition <- struct{}{}
				defer func() { <-queuePosition }()
				select {
				case <-diskByAddress[address]:
				case <-ctx.Done():
				}
				request.Reply(&nfs3.ReadResult{Data: []byte{1}, EOF: true})
			}
			clientEnd, serverEnd := net.Pipe()
			rpc.Start(serverEnd, rpc.Config{Programs: []rpc.Program{{Number: nfs3.Program, Version: nfs3.Version, Handler: serveRead}}})
			return clientEnd, nil
		}
		var streams errgroup.Group
		for range clientCount {
			pool := NewPool(dial)
			t.Cleanup(pool.Close)
			for range streamCount {
				streams.Go(func() error {
					for range readsPerStream {
						if result, err := pool.Read(t.Context(), mirrors, 0, make([]byte, 1)); err != nil || len(result.Failures) > 0 {
							return combineFailures(t.Context(), result.Failures)
						}
					}
					return nil
				})
			}
		}
		require.NoError(t, streams.Wait())
	})
}
