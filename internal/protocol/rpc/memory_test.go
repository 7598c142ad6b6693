package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testPoolBytes = 24 << 20

// servePooled returns both ends of a connection whose server end uses pool.
func servePooled(t *testing.T, newPair transportFactory, pool *MemoryPool, config Config) (net.Conn, *Conn) {
	clientEnd, serverEnd := newPair(t)
	config.MemoryPool = pool
	server := NewConn(serverEnd, config)
	var running sync.WaitGroup
	running.Go(func() { _ = server.Serve(t.Context()) })
	t.Cleanup(running.Wait)
	return clientEnd, server
}

func requireEcho(t *testing.T, transport net.Conn) {
	data := generateBytes(1, 1<<20)
	var result payload
	require.NoError(t, Start(transport, Config{}).Call(newContext(t), newCall(&payload{data: data}, &result)))
	require.True(t, bytes.Equal(data, result.data))
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func TestConnectionsShareOneMemoryLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(testPoolBytes)
		go pool.Run(t.Context())
		var heldBytes atomic.Int64
		resumed := make(chan struct{})
		config := newConfig(func(_ context.Context, request *Request) {
			if request.Size() > largeMessageSize {
				heldBytes.Add(int64(request.Size()))
				<-resumed
			}
			request.Reply(nil)
		})
		connect := func() *Conn {
			transport, _ := servePooled(t, newPipePair, pool, config)
			return Start(transport, Config{})
		}
		var results []<-chan error
		var lastClient *Conn
		for range 40 {
			lastClient = connect()
			results = append(results, startCall(t.Context(), lastClient, newCall(&payload{data: make([]byte, 1<<20)}, nil)))
			synctest.Wait()
		}
		time.Sleep(2 * maxStalledSweepCount * sweepInterval)
		require.LessOrEqual(t, int(heldBytes.Load()), pool.budgetBytes)
		require.Greater(t, int(lastClient.CountReceivedMessages()), maxStalledSweepCount, "keepalives")
		require.NoError(t, connect().Call(newContext(t), newCall(&payload{}, nil)), "a small call")

		close(resumed)
		for _, result := range results {
			require.NoError(t, <-result)
		}
		synctest.Wait()
		require.Zero(t, pool.GetUsedBytes())
	})
}

// No sweep runs before the new client is served, so it does not depend on an eviction.
func TestStalledRecordsDelayNoOtherClient(t *testing.T) {
	const stalledCount = 100
	record := frameRecord(encodeEchoCall(1, make([]byte, 1<<20)))
	for name, sentLength := range map[string]int{"after the header": 1000, "before the last byte": len(record) - 1} {
		t.Run(name, func(t *testing.T) {
			pool := NewMemoryPool(testPoolBytes)
			var holders []*Conn
			for range stalledCount {
				transport, server := servePooled(t, newLoopPair, pool, newConfig(handleEcho))
				writeBytes(t, transport, record[:sentLength])
				waitUntil(t, func() bool { return server.memory.input.isActive() || server.memory.waiterCount.Load() > 0 })
				if server.memory.input.isActive() {
					holders = append(holders, server)
				}
			}
			transport, _ := servePooled(t, newLoopPair, pool, newConfig(handleEcho))
			requireEcho(t, transport)

			for range maxStalledSweepCount + 1 {
				pool.sweepConnections()
			}
			require.NotEmpty(t, holders)
			for _, holder := range holders {
				require.ErrorIs(t, holder.Err(), ErrStalled)
			}
			waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
		})
	}
}

func TestStalledRecordTakesNoSlotOfTheLimiter(t *testing.T) {
	limiter := new(countingLimiter)
	config := newConfig(handleEcho)
	config.Limiter = limiter
	for range 20 {
		transport, _ := servePooled(t, newSocketPair, nil, config)
		writeBytes(t, transport, frameRecord(encodeEchoCall(1, make([]byte, 1<<20)))[:1000])
	}
	transport, _ := servePooled(t, newSocketPair, nil, config)
	requireEcho(t, transport)
	require.EqualValues(t, 1, limiter.reservationCount.Load())
}

func TestPeersThatReadNoRepliesDelayNoOtherClient(t *testing.T) {
	pool := NewMemoryPool(4 * testPoolBytes)
	config := newConfig(func(_ context.Context, request *Request) {
		request.Reply(&payload{data: request.AllocatePayload(1 << 20)})
	})
	var servers []*Conn
	for range 8 {
		transport, server := servePooled(t, newLoopPair, pool, config)
		writeBytes(t, transport, bytes.Repeat(frameRecord(encodeEchoCall(1, nil)), 64))
		waitUntil(t, server.memory.output.isActive)
		servers = append(servers, server)
	}
	transport, _ := servePooled(t, newLoopPair, pool, newConfig(handleEcho))
	requireEcho(t, transport)

	waitUntil(t, func() bool {
		pool.sweepConnections()
		return servers[0].Err() != nil
	})
	require.ErrorIs(t, servers[0].Err(), ErrStalled)
	for _, server := range servers {
		server.Close()
	}
	waitUntil(t, func() bool { return pool.GetUsedBytes() == 0 })
}

func TestPayloadPoolBoundsStreamsThatReadNoReplies(t *testing.T) {
	pool := NewPayloadPool(testPoolBytes)
	config := newConfig(func(_ context.Context, request *Request) {
		request.Reply(&payload{data: request.AllocatePayload(1 << 20)})
	})
	var servers []*Conn
	for range 30 {
		transport, server := servePooled(t, newPipePair, pool, config)
		writeBytes(t, transport, bytes.Repeat(frameRecord(encodeEchoCall(1, nil)), 64))
		waitUntil(t, func() bool { return server.memory.waiterCount.Load() > 0 })
		servers = append(servers, server)
	}
	require.LessOrEqual(t, pool.budgetByClass[replyPayloads].GetUsedBytes(), testPoolBytes)
	transport, _ := servePooled(t, newPipePair, pool, config)
	client := Start(transport, Config{})
	require.NoError(t, client.Call(newContext(t), Call{Program: testProgram, Version: testVersion}), "a call without a payload")

	waitUntil(t, func() bool {
		pool.sweepConnections()
		return servers[len(servers)-1].Err() != nil
	})
	require.ErrorIs(t, servers[0].Err(), ErrStalled)
}

func TestPeerMayPauseForAsLongAsItWaitedForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitDuration = 3 * maxStalledSweepCount * sweepInterval
		pool := NewMemoryPool(testPoolBytes)
		go pool.Run(t.Context())
		budget := pool.budgetByClass[largeCalls]
		require.NoError(t, budget.Wait(t.Context(), pool.budgetBytes))
		transport, server := servePooled(t, newPipePair, pool, newConfig(handleEcho))
		go func() { _, _ = io.Copy(io.Discard, transport) }()
		writeBytes(t, transport, frameRecord(encodeEchoCall(1, make([]byte, 1<<20)))[:1000])
		time.Sleep(waitDuration)
		budget.Release(pool.budgetBytes / 2)

		time.Sleep(waitDuration)
		require.NoError(t, server.Err())
		time.Sleep((maxStalledSweepCount + 2) * sweepInterval)
		require.ErrorIs(t, server.Err(), ErrStalled)
	})
}

func TestPeerMayPauseForAsLongAsConsecutiveCallsWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const waitDuration = 2 * maxStalledSweepCount * sweepInterval
		pool := NewMemoryPool(testPoolBytes)
		go pool.Run(t.Context())
		budget := pool.budgetByClass[largeCalls]
		require.NoError(t, budget.Wait(t.Context(), pool.budgetBytes/2))
		transport, server := servePooled(t, newPipePair, pool, newConfig(handleEcho))
		go func() { _, _ = io.Copy(io.Discard, transport) }()
		record := frameRecord(encodeEchoCall(1, make([]byte, 1<<20)))
		for _, sent := range [][]byte{record, record[:1000]} {
			require.NoError(t, budget.Wait(t.Context(), pool.budgetBytes/2))
			time.AfterFunc(waitDuration, func() { budget.Release(pool.budgetBytes / 2) })
			_, err := transport.Write(sent)
			require.NoError(t, err)
		}
		time.Sleep(3 * waitDuration)
		require.NoError(t, server.Err())
		time.Sleep((maxStalledSweepCount + 2) * sweepInterval)
		require.ErrorIs(t, server.Err(), ErrStalled)
	})
}

// A pipe holds no whole call, like the small receive buffers of an overloaded server.
func TestStalledPeersWithoutBuffersOnlyDelayAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewMemoryPool(testPoolBytes)
		go pool.Run(t.Context())
		record := frameRecord(encodeEchoCall(1, make([]byte, 1<<20)))
		for range 2 * pool.budgetBytes / len(record) {
			transport, _ := servePooled(t, newPipePair, pool, newConfig(handleEcho))
			go func() { _, _ = io.Copy(io.Discard, transport) }()
			writeBytes(t, transport, record[:1000])
		}
		synctest.Wait()
		require.LessOrEqual(t, pool.GetUsedBytes(), pool.budgetBytes)
		transport, server := servePooled(t, newPipePair, pool, newConfig(handleEcho))
		go func() { _, _ = transport.Write(record) }()
		_, err := io.CopyN(io.Discard, transport, 1<<20)
		require.NoError(t, err)
		require.NoError(t, server.Err())
	})
}
