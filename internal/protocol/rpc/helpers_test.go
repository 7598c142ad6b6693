package rpc

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/eventloop"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	testProgram = 200001
	testVersion = 3
	testTimeout = 30 * time.Second
)

type payload struct{ data []byte }

func (p *payload) CodeXDR(c *xdr.Codec) { xdr.Payload(c, &p.data, 64<<20) }

func generateBytes(seed uint64, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return data
}

func newCall(args, result xdr.Value) Call {
	return Call{Program: testProgram, Version: testVersion, Procedure: 1, Args: args, Result: result}
}

func newConfig(handler Handler) Config {
	return Config{Programs: []Program{{Number: testProgram, Version: testVersion, Handler: handler}}}
}

func handleEcho(_ context.Context, request *Request) {
	var args payload
	if request.Decode(&args) {
		result := payload{data: request.AllocatePayload(len(args.data))}
		copy(result.data, args.data)
		request.Reply(&result)
	}
}

type transportFactory func(testing.TB) (net.Conn, net.Conn)

func newSocketPair(t testing.TB) (net.Conn, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	return closeOnCleanup(t, dialed), closeOnCleanup(t, accepted)
}

func newLoopPair(t testing.TB) (net.Conn, net.Conn) {
	first, second := newSocketPair(t)
	return closeOnCleanup(t, eventloop.Adopt(first).(*eventloop.Conn)), closeOnCleanup(t, eventloop.Adopt(second).(*eventloop.Conn))
}

func newPipePair(t testing.TB) (net.Conn, net.Conn) {
	first, second := net.Pipe()
	return closeOnCleanup(t, first), closeOnCleanup(t, second)
}

func closeOnCleanup(t testing.TB, transport net.Conn) net.Conn {
	t.Cleanup(func() { _ = transport.Close() })
	return transport
}

func runOnEachTransport(t *testing.T, test func(*testing.T, transportFactory)) {
	t.Run("socket", func(t *testing.T) { test(t, newSocketPair) })
	t.Run("event loop", func(t *testing.T) { test(t, newLoopPair) })
	t.Run("pipe", func(t *testing.T) { test(t, newPipePair) })
	t.Run("TLS on a socket", func(t *testing.T) { test(t, addTLS(newSocketPair)) })
	t.Run("TLS on an event loop", func(t *testing.T) { test(t, addTLS(newLoopPair)) })
}

func startPair(t testing.TB, newPair transportFactory, clientConfig, serverConfig Config) (client, server *Conn) {
	first, second := newPair(t)
	return Start(first, clientConfig), Start(second, serverConfig)
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func startCall(ctx context.Context, conn *Conn, call Call) <-chan error {
	result := make(chan error, 1)
	go func() { result <- conn.Call(ctx, call) }()
	return result
}

func encodeTestWords(words ...uint32) []byte {
	return xdr.Marshal(xdr.Func(func(c *xdr.Codec) { encodeWords(c, words...) }))
}

func frameRecord(parts ...[]byte) []byte {
	record := slices.Concat(parts...)
	return append(encodeTestWords(lastFragmentFlag|uint32(len(record))), record...)
}

func encodeEchoCall(xid uint32, data []byte) []byte {
	return xdr.Append(encodeTestWords(xid, 0, 2, testProgram, testVersion, 1, 0, 0, 0, 0), &payload{data: data})
}

func encodeEchoReply(xid uint32, data []byte) []byte {
	return xdr.Append(encodeTestWords(xid, 1, 0, 0, 0, 0), &payload{data: data})
}

func writeBytes(t testing.TB, transport net.Conn, data []byte) {
	defer time.AfterFunc(testTimeout, func() { transport.Close() }).Stop()
	_, err := transport.Write(data)
	require.NoError(t, err)
}

func readBytes(t testing.TB, transport net.Conn, length int) []byte {
	defer time.AfterFunc(testTimeout, func() { transport.Close() }).Stop()
	data := make([]byte, length)
	_, err := io.ReadFull(transport, data)
	require.NoError(t, err)
	return data
}

func readRecordLength(t testing.TB, transport net.Conn) int {
	return int(binary.BigEndian.Uint32(readBytes(t, transport, recordMarkSize)) &^ lastFragmentFlag)
}

func readRecord(t testing.TB, transport net.Conn) (xid uint32, record []byte) {
	record = readBytes(t, transport, readRecordLength(t, transport))
	return binary.BigEndian.Uint32(record), record
}

func waitUntilClosed(t testing.TB, conn *Conn) error {
	select {
	case <-conn.Done():
	case <-newContext(t).Done():
		t.Fatalf("connection is open after %v", testTimeout)
	}
	return conn.Err()
}
