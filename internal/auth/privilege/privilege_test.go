package privilege

import (
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege/privilegetest"
)

// connectPair returns both ends of a connection to a new listener on host.
func connectPair(t testing.TB, host string, dial privilegetest.DialFunc) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", net.JoinHostPort(host, "0"))
	if err != nil && host == "::1" {
		t.Skip("no IPv6 loopback:", err)
	}
	require.NoError(t, err)
	defer listener.Close()
	return connectToListener(t, listener, dial)
}

func connectToListener(t testing.TB, listener net.Listener, dial privilegetest.DialFunc) (dialed, accepted net.Conn) {
	dialed, err := dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close() })
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return dialed, accepted
}

func requirePrivilege(t testing.TB, expected bool, accepted net.Conn) {
	t.Helper()
	actual, err := IsPeerPrivileged(accepted)
	require.NoError(t, err)
	require.Equal(t, expected, actual, "peer %s", accepted.RemoteAddr())
}

func getPeerPort(accepted net.Conn) int { return accepted.RemoteAddr().(*net.TCPAddr).Port }

func TestOwnUserIsPrivilegedWithoutPrivilegedPort(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1"} {
		t.Run(host, func(t *testing.T) {
			_, accepted := connectPair(t, host, DialContext)
			require.GreaterOrEqual(t, getPeerPort(accepted), firstUnprivilegedPort)
			requirePrivilege(t, true, accepted)
		})
	}
}

func TestOtherUserIsNotPrivilegedEvenAfterClose(t *testing.T) {
	dialed, accepted := connectPair(t, "127.0.0.1", privilegetest.WrapAsOrdinaryUser(t, DialContext))
	requirePrivilege(t, false, accepted)
	require.NoError(t, dialed.Close())
	requirePrivilege(t, false, accepted)
}

// remoteConnection is a connection whose peer has no socket on this host.
type remoteConnection struct {
	net.Conn
	peer string
}

func (c remoteConnection) RemoteAddr() net.Addr {
	return net.TCPAddrFromAddrPort(netip.MustParseAddrPort(c.peer))
}

func TestRemotePeerNeedsPrivilegedPort(t *testing.T) {
	_, accepted := connectPair(t, "127.0.0.1", DialContext)
	requirePrivilege(t, true, remoteConnection{accepted, "192.0.2.1:1023"})
	requirePrivilege(t, false, remoteConnection{accepted, "192.0.2.1:1024"})
}

func TestListenerOnSourcePortGivesNoPrivilege(t *testing.T) {
	_, accepted := connectPair(t, "127.0.0.1", DialContext)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	requirePrivilege(t, false, remoteConnection{accepted, listener.Addr().String()})
}

func TestRootDialsFromPrivilegedPort(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can bind a privileged port")
	}
	_, accepted := connectPair(t, "127.0.0.1", dialFromPrivilegedPort)
	require.Less(t, getPeerPort(accepted), firstUnprivilegedPort)
}

func TestOrdinaryUserStillConnects(t *testing.T) {
	dialed, accepted := connectPair(t, "127.0.0.1", privilegetest.WrapAsOrdinaryUser(t, dialFromPrivilegedPort))
	require.Equal(t, dialed.LocalAddr().String(), accepted.RemoteAddr().String())
}

func BenchmarkIsPeerPrivileged(b *testing.B) {
	_, accepted := connectPair(b, "127.0.0.1", DialContext)
	for b.Loop() {
		if isPrivileged, err := IsPeerPrivileged(accepted); !isPrivileged {
			b.Fatalf("peer is not privileged, error %v", err)
		}
	}
}
