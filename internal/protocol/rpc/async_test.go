package rpc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

type completionFunc func(error)

func (f completionFunc) CompleteCall(err error) { f(err) }

// newInlineConfig echoes calls of even length inline, and the others from a goroutine.
func newInlineConfig() Config {
	config := newConfig(handleEcho)
	config.Programs[0].InlineHandler = func(_ context.Context, request *Request) bool {
		var args payload
		if !request.Decode(&args) {
			return true
		}
		if len(args.data)%2 != 0 {
			return false
		}
		request.Reply(&args)
		return true
	}
	return config
}

func TestCompletionStartsTheNextCallWithTheSameState(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		const callCount = 300
		client, _ := startPair(t, newPair, Config{}, newInlineConfig())
		var pending PendingCall
		var args, result payload
		var results [][]byte
		var completion completionFunc
		finished := make(chan error, 1)
		startNextCall := func() {
			args.data = generateBytes(uint64(len(results)), 1+101*len(results))
			if err := client.StartCall(&pending, newCall(&args, &result), completion); err != nil {
				finished <- err
			}
		}
		completion = func(err error) {
			if results = append(results, result.data); err != nil || len(results) == callCount {
				finished <- err
				return
			}
			startNextCall()
		}
		startNextCall()
		require.NoError(t, <-finished)
		for index, data := range results {
			require.Equal(t, generateBytes(uint64(index), 1+101*index), data, "call %d", index)
		}
	})
}

func TestStartedCallIsCompletedOrCanceledOnce(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		client, _ := startPair(t, newPair, Config{}, newConfig(func(_ context.Context, request *Request) { request.Drop() }))
		var canceled, failed PendingCall
		// The channel has no buffer, so a completion on the stack of Close would deadlock.
		outcome := make(chan error)
		call := newCall(&payload{}, nil)
		require.NoError(t, client.StartCall(&canceled, call, completionFunc(func(error) { t.Error("completion of a canceled call") })))
		require.NoError(t, client.StartCall(&failed, call, completionFunc(func(err error) { outcome <- err })))
		require.True(t, client.CancelCall(&canceled))
		require.False(t, client.CancelCall(&canceled))
		require.NoError(t, client.Close())
		require.False(t, client.CancelCall(&failed))
		require.ErrorIs(t, <-outcome, ErrClosed)
		require.ErrorIs(t, client.StartCall(&failed, call, nil), ErrClosed)
	})
}

func TestInlineRequestCountsAsInFlightUntilItsReply(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		accepted := make(chan *Request, 2)
		config := newConfig(handleEcho)
		config.MaxInFlightCalls = 1
		config.Programs[0].InlineHandler = func(_ context.Context, request *Request) bool {
			accepted <- request
			return true
		}
		client, server := startPair(t, newPair, Config{}, config)
		first := startCall(t.Context(), client, newCall(&payload{}, nil))
		request := <-accepted
		second := startCall(t.Context(), client, newCall(&payload{}, nil))
		waitUntil(t, func() bool {
			server.mutex.Lock()
			defer server.mutex.Unlock()
			return len(server.admission.backlog) == 1
		})
		request.Reply(nil)
		require.NoError(t, <-first)
		require.NoError(t, <-second)
		require.Empty(t, accepted)
	})
}
