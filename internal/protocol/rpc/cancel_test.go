package rpc

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCancellationWithFullSocketReleasesArgumentsAndKeepsFraming(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		transport, peer := newPair(t)
		client := Start(transport, Config{})
		expected := generateBytes(1, 24<<20) // exceeds both socket buffers
		data := slices.Clone(expected)
		ctx, cancel := context.WithCancel(newContext(t))
		partlySent := startCall(ctx, client, newCall(&payload{data: data}, nil))
		length := readRecordLength(t, peer)

		shortContext, cancelShort := context.WithTimeout(ctx, 10*time.Millisecond)
		defer cancelShort()
		require.ErrorIs(t, client.Call(shortContext, newCall(&payload{data: []byte("unsent")}, nil)), context.DeadlineExceeded)
		cancel()
		require.ErrorIs(t, <-partlySent, context.Canceled)
		clear(data)

		next := startCall(newContext(t), client, newCall(&payload{data: []byte("next")}, nil))
		require.True(t, bytes.HasSuffix(readBytes(t, peer, length), expected), "payload changed after cancellation")
		xid, record := readRecord(t, peer)
		require.Equal(t, encodeEchoCall(xid, []byte("next")), record)
		writeBytes(t, peer, frameRecord(encodeEchoReply(xid, nil)))
		require.NoError(t, <-next)
	})
}

func TestCancellationDuringReplyReleasesPayloadBuffer(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		const length = 24 << 20 // the first half exceeds both socket buffers
		transport, peer := newPair(t)
		client := Start(transport, Config{MaxMessageSize: 2 * length})
		ctx, cancel := context.WithCancel(newContext(t))
		call := newCall(nil, new(payload))
		call.PayloadBuffer = make([]byte, length)
		result := startCall(ctx, client, call)
		xid, _ := readRecord(t, peer)
		reply := frameRecord(encodeEchoReply(xid, bytes.Repeat([]byte{1}, length)))
		writeBytes(t, peer, reply[:length/2])
		cancel()
		require.ErrorIs(t, <-result, context.Canceled)
		clear(call.PayloadBuffer)
		writeBytes(t, peer, reply[length/2:])

		next := startCall(newContext(t), client, newCall(nil, nil))
		xid, _ = readRecord(t, peer)
		writeBytes(t, peer, frameRecord(encodeEchoReply(xid+1, make([]byte, 5000))))
		writeBytes(t, peer, frameRecord(encodeEchoReply(xid, nil)))
		require.NoError(t, <-next)
		require.Equal(t, -1, bytes.IndexByte(call.PayloadBuffer, 1), "payload buffer changed after cancellation")
	})
}

func TestConnectionLossDuringPayloadFailsTheCall(t *testing.T) {
	runOnEachTransport(t, func(t *testing.T, newPair transportFactory) {
		transport, peer := newPair(t)
		call := newCall(nil, new(payload))
		call.PayloadBuffer = make([]byte, 20000)
		result := startCall(newContext(t), Start(transport, Config{}), call)
		xid, _ := readRecord(t, peer)
		writeBytes(t, peer, frameRecord(encodeEchoReply(xid, make([]byte, 20000)))[:10000])
		require.NoError(t, peer.Close())
		require.ErrorIs(t, <-result, ErrClosed)
	})
}
