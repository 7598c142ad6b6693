package rpc

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func callConcurrently(t *testing.T, conn *Conn, callCount, length int) {
	group, ctx := errgroup.WithContext(newContext(t))
	for seed := range uint64(callCount) {
		group.Go(func() error { return callEcho(ctx, conn, generateBytes(seed, length), false) })
	}
	require.NoError(t, group.Wait())
}

func TestLimitsBoundConcurrentHandlers(t *testing.T) {
	for name, testCase := range map[string]struct {
		config        Config
		payloadLength int
		expectedLimit int32
	}{
		"call count":     {Config{MaxInFlightCalls: 3}, 1, 3},
		"argument bytes": {Config{MaxInFlightBytes: 2500}, 1, 2},
		"oversized call": {Config{MaxInFlightBytes: 10}, 20, 1},
		"payload bytes":  {Config{MaxInFlightBytes: 1 << 20}, 400 << 10, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var activeCount atomic.Int32
			testCase.config.Programs = newConfig(func(_ context.Context, request *Request) {
				var args payload
				request.AllocatePayload(testCase.payloadLength)
				if count := activeCount.Add(1); count > testCase.expectedLimit {
					t.Errorf("%d active handlers, expected at most %d", count, testCase.expectedLimit)
				}
				time.Sleep(time.Millisecond)
				activeCount.Add(-1)
				if request.Decode(&args) {
					request.Reply(&args)
				}
			}).Programs
			client, _ := startPair(t, newSocketPair, Config{}, testCase.config)
			callConcurrently(t, client, 30, 1000)
		})
	}
}

func TestHandlersAtTheLimitReceiveCallbackReplies(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		config := newConfig(func(ctx context.Context, request *Request) {
			if callEcho(ctx, request.Conn(), []byte("callback"), false) != nil {
				request.Reject(ErrSystem)
				return
			}
			handleEcho(ctx, request)
		})
		config.MaxInFlightCalls = 2
		client, _ := startPair(t, newPair, newConfig(handleEcho), config)
		callConcurrently(t, client, 200, 100)
	})
}

func TestUnreachableReplyEndsTheConnection(t *testing.T) {
	config := newConfig(func(ctx context.Context, request *Request) {
		_ = request.Conn().Call(ctx, newCall(nil, nil))
		request.Drop()
	})
	config.MaxInFlightCalls, config.MaxInFlightBytes, config.OverloadTimeout = 1, 100, 10*time.Millisecond
	transport, peer := newSocketPair(t)
	server := Start(transport, config)
	for xid := range uint32(2) {
		writeBytes(t, peer, frameRecord(encodeEchoCall(xid, make([]byte, 100))))
	}
	require.ErrorIs(t, waitUntilClosed(t, server), ErrOverloaded)
}

func TestReplyDoesNotWaitForAPeerThatStoppedReading(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		const callCount, length = 24, 1 << 20
		transport, peer := newPair(t)
		replied := make(chan struct{}, callCount)
		Start(transport, newConfig(func(_ context.Context, request *Request) {
			request.Reply(&payload{data: request.AllocatePayload(length)})
			replied <- struct{}{}
		}))
		for xid := range uint32(callCount) {
			writeBytes(t, peer, frameRecord(encodeEchoCall(xid, nil)))
			<-replied
		}
		for expected := range uint32(callCount) {
			xid, _ := readRecord(t, peer)
			require.Equal(t, expected, xid)
		}
	})
}
