package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
)

func TestBlockedConnectionsDoNotBlockTheirLoop(t *testing.T) {
	call := frameRecord(encodeEchoCall(1, nil))
	for name, test := range map[string]struct {
		input            []byte
		maxInFlightCalls int
		pool             *MemoryPool
	}{
		"incomplete call": {input: call[:len(call)-1]},
		"in-flight limit": {input: bytes.Repeat(call, 3), maxInFlightCalls: 1},
		"memory limit":    {input: bytes.Repeat(call, 3), pool: NewMemoryPool(4 * callOverheadBytes)},
	} {
		t.Run(name, func(t *testing.T) {
			config := newConfig(func(ctx context.Context, request *Request) {
				<-ctx.Done()
				request.Drop()
			})
			config.MaxInFlightCalls = test.maxInFlightCalls
			// Only the server ends are adopted, so that every loop gets some.
			newPair := func(t testing.TB) (net.Conn, net.Conn) {
				clientEnd, serverEnd := newSocketPair(t)
				return clientEnd, eventloop.Adopt(serverEnd)
			}
			for range 4 * runtime.GOMAXPROCS(0) {
				transport, _ := servePooled(t, newPair, test.pool, config)
				// The connection's goroutine needs a moment to delegate its reads.
				time.Sleep(time.Millisecond)
				writeBytes(t, transport, test.input)
			}
			client, _ := startPair(t, newLoopPair, Config{}, newInlineConfig())
			for length := range 100 {
				require.NoError(t, callEcho(newContext(t), client, generateBytes(1, length), true))
			}
		})
	}
}

func TestLoopNoticesAnEndThatArrivesWithTheLastMessage(t *testing.T) {
	for range 200 {
		transport, server := servePooled(t, newLoopPair, nil, newConfig(func(_ context.Context, request *Request) { request.Drop() }))
		runtime.Gosched()
		writeBytes(t, transport, frameRecord(encodeEchoCall(1, nil)))
		require.NoError(t, transport.Close())
		waitUntil(t, func() bool { return server.Err() != nil })
		require.ErrorIs(t, server.Err(), io.EOF)
		require.EqualValues(t, 1, server.CountReceivedMessages())
	}
}
