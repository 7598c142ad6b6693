package rpc

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func callEcho(ctx context.Context, conn *Conn, data []byte, usePayloadBuffer bool) error {
	var result payload
	call := newCall(&payload{data: data}, &result)
	if usePayloadBuffer {
		call.PayloadBuffer = make([]byte, len(data)+1)
	}
	if err := conn.Call(ctx, call); err != nil {
		return err
	}
	if !bytes.Equal(data, result.data) || (usePayloadBuffer && !bytes.Equal(data, call.PayloadBuffer[:len(data)])) {
		return fmt.Errorf("echo of %d bytes differs, result has %d bytes", len(data), len(result.data))
	}
	return nil
}

func TestEveryLengthAroundBufferBoundariesIsEchoed(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		client, _ := startPair(t, newPair, Config{}, newConfig(handleEcho))
		ctx, data := newContext(t), generateBytes(1, 1<<20)
		for _, boundary := range []int{64, replyPrefixSize, idleBufferSize, directReadSize, idleBufferSize + directReadSize} {
			for length := boundary - 64; length < boundary+8; length++ {
				require.NoError(t, callEcho(ctx, client, data[:length], false))
				require.NoError(t, callEcho(ctx, client, data[:length], true))
			}
		}
	})
}

func TestBothEndsCallConcurrently(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		config := newConfig(handleEcho)
		config.MaxInFlightCalls = 4
		client, server := startPair(t, newPair, config, config)
		data := generateBytes(2, 2<<20)
		group, ctx := errgroup.WithContext(newContext(t))
		for seed := range uint64(32) {
			group.Go(func() error {
				random, conn := rand.New(rand.NewPCG(seed, 0)), []*Conn{client, server}[seed%2]
				for range 40 {
					content := data[random.IntN(1<<20):][:random.IntN(1<<random.IntN(21))]
					if err := callEcho(ctx, conn, content, random.IntN(2) == 0); err != nil {
						return fmt.Errorf("seed %d: %w", seed, err)
					}
				}
				return nil
			})
		}
		require.NoError(t, group.Wait())
	})
}
