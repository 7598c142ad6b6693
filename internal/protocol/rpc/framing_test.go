package rpc

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/rpcv2"
	"github.com/stretchr/testify/require"
)

func frameFragments(record []byte, fragmentLength int) (framed []byte) {
	for fragment := range slices.Chunk(record, fragmentLength) {
		framed = append(append(framed, encodeTestWords(uint32(len(fragment)))...), fragment...)
	}
	return append(framed, frameRecord()...)
}

func TestFragmentedMessagesAreAssembled(t *testing.T) {
	transport, peer := newSocketPair(t)
	conn := Start(transport, newConfig(handleEcho))
	data := generateBytes(1, 9001)
	for _, fragmentLength := range []int{1, 7, 4096, 1 << 20} {
		writeBytes(t, peer, frameFragments(encodeEchoCall(5, data), fragmentLength))
		_, reply := readRecord(t, peer)
		require.Equal(t, encodeEchoReply(5, data), reply)

		call := newCall(nil, new(payload))
		call.PayloadBuffer = make([]byte, len(data))
		result := startCall(newContext(t), conn, call)
		xid, _ := readRecord(t, peer)
		writeBytes(t, peer, frameFragments(encodeEchoReply(xid, data), fragmentLength))
		require.NoError(t, <-result)
		require.Equal(t, data, call.PayloadBuffer)
	}
}

func TestInvalidFramingEndsTheConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		input    []byte
		expected error
	}{
		"oversized record":    {encodeTestWords(0xffffffff), ErrMessageTooLarge},
		"oversized fragments": {frameFragments(make([]byte, 101), 60), ErrMessageTooLarge},
		"short record":        {frameRecord(encodeTestWords(1)), ErrMalformed},
		"message type":        {frameRecord(encodeTestWords(1, 2)), ErrMalformed},
		"truncated record":    {frameRecord(make([]byte, 100))[:50], io.ErrUnexpectedEOF},
		"no record":           {nil, io.EOF},
	} {
		transport, peer := newSocketPair(t)
		writeBytes(t, peer, testCase.input)
		require.NoError(t, peer.Close())
		require.ErrorIs(t, waitUntilClosed(t, Start(transport, Config{MaxMessageSize: 100})), testCase.expected, name)
	}
}

// The words follow the XID and the message type (RFC 5531 section 9).
func TestRejectionsMatchTheSpecification(t *testing.T) {
	transport, peer := newSocketPair(t)
	Start(transport, Config{Programs: []Program{{Number: 9, Version: 4}, {Number: 9, Version: 2}}})
	for name, testCase := range map[string]struct{ call, expected []uint32 }{
		"RPC_MISMATCH":     {[]uint32{3, 9, 2, 0, 0, 0, 0, 0}, []uint32{1, 0, 2, 2}},
		"PROG_UNAVAIL":     {[]uint32{2, 8, 2, 0, 0, 0, 0, 0}, []uint32{0, 0, 0, 1}},
		"PROG_MISMATCH":    {[]uint32{2, 9, 3, 0, 0, 0, 0, 0}, []uint32{0, 0, 0, 2, 2, 4}},
		"short AUTH_SYS":   {[]uint32{2, 9, 2, 0, 1, 4, 0, 0, 0}, []uint32{1, 1, 1}},
		"AUTH_BADVERF":     {[]uint32{2, 9, 2, 0, 0, 0, 6, 0}, []uint32{1, 1, 3}},
		"truncated header": {[]uint32{2, 9}, []uint32{1, 1, 1}},
	} {
		writeBytes(t, peer, frameRecord(encodeTestWords(7, 0), encodeTestWords(testCase.call...)))
		_, reply := readRecord(t, peer)
		require.Equal(t, append(encodeTestWords(7, 1), encodeTestWords(testCase.expected...)...), reply, name)
	}
}

func TestCallHeaderMatchesIndependentImplementation(t *testing.T) {
	transport, peer := newSocketPair(t)
	call := newCall(nil, nil)
	call.Credential = Credential{Flavor: AuthSys, Stamp: 1, MachineName: "host1", UID: 2, GID: 3, Groups: []uint32{4}}
	startCall(newContext(t), Start(transport, Config{}), call)
	xid, actual := readRecord(t, peer)

	var credential, expected bytes.Buffer
	_, err := (&rpcv2.AuthsysParms{Stamp: 1, Machinename: "host1", Uid: 2, Gid: 3, Gids: []uint32{4}}).WriteTo(&credential)
	require.NoError(t, err)
	_, err = (&rpcv2.RpcMsg{Xid: xid, Body: &rpcv2.RpcMsgBody_CALL{Cbody: rpcv2.CallBody{
		Rpcvers: 2, Prog: testProgram, Vers: testVersion, Proc: 1,
		Cred: rpcv2.OpaqueAuth{Flavor: rpcv2.AUTH_SYS, Body: credential.Bytes()},
	}}}).WriteTo(&expected)
	require.NoError(t, err)
	require.Equal(t, expected.Bytes(), actual)
}

// replayTransport reads fixed input and discards output.
type replayTransport struct {
	net.Conn
	input io.Reader
}

func (r replayTransport) Read(data []byte) (int, error) { return r.input.Read(data) }
func (replayTransport) Write(data []byte) (int, error)  { return len(data), nil }
func (replayTransport) Close() error                    { return nil }

func FuzzReceive(f *testing.F) {
	const xid = 1
	f.Add(frameRecord(encodeEchoCall(2, []byte("data"))))
	f.Add(frameFragments(encodeEchoCall(2, make([]byte, 50)), 9))
	f.Add(frameRecord(encodeEchoReply(xid, make([]byte, 301))))
	f.Add(frameRecord(encodeTestWords(xid, 1, 1, 1, 5)))
	f.Fuzz(func(t *testing.T, input []byte) {
		config := newConfig(handleEcho)
		config.MaxMessageSize = 4096
		conn := NewConn(replayTransport{input: bytes.NewReader(input)}, config)
		var result payload
		outcome := make(blockingCall, 1)
		conn.callByXID = map[uint32]*PendingCall{xid: {result: &result, payloadBuffer: make([]byte, 400), completion: outcome}}
		require.ErrorIs(t, conn.Serve(t.Context()), ErrClosed)
		if <-outcome == nil {
			require.Less(t, len(result.data), len(input))
		}
	})
}
