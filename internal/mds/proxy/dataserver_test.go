package proxy

import (
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/addresslist"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
)

// programOffset is the length of the record mark, XID, message type and RPC version of a call.
const programOffset = 16

// acceptInput returns a loopback connection whose peer has sent input and closed it.
func acceptInput(t *testing.T, input []byte) net.Conn {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer peer.Close()
	_, err = peer.Write(input)
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return accepted
}

func makeCallPrefix(program uint32) []byte {
	return binary.BigEndian.AppendUint32(make([]byte, programOffset), program)
}

// newRemoteInterceptor returns an Interceptor that fails the test instead of dialing its member on another host.
func newRemoteInterceptor(t *testing.T) *Interceptor {
	interceptor := NewInterceptor(t.Context(), Config{AdminAddresses: addresslist.New([]string{"192.0.2.1:7401"}), Logger: slog.New(slog.DiscardHandler)})
	interceptor.startFollowing = func() { t.Fatal("the connection is being forwarded") }
	return interceptor
}

func TestOtherConnectionsKeepTheirInput(t *testing.T) {
	for _, input := range [][]byte{{}, makeCallPrefix(route.Program)[:programOffset+3], makeCallPrefix(nfs3.Program)} {
		connection := acceptInput(t, input)
		require.False(t, newRemoteInterceptor(t).InterceptConnection(t.Context(), connection, nil))
		remaining, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Equal(t, input, remaining)
	}
}

func TestLoopbackClientIsNotForwardedToAnotherHost(t *testing.T) {
	connection := acceptInput(t, makeCallPrefix(route.Program))
	require.True(t, newRemoteInterceptor(t).InterceptConnection(t.Context(), connection, nil))
	_, err := connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestConnectionResetBeforeInputIsNotIntercepted(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	peer, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, peer.SetLinger(0))
	require.NoError(t, peer.Close())
	require.False(t, newRemoteInterceptor(t).InterceptConnection(t.Context(), accepted, nil))
}
