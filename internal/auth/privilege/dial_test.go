package privilege

import (
	"errors"
	"net"
	"runtime"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// enterNetworkNamespace gives the test's goroutine ports of its own. Its thread ends with it.
func enterNetworkNamespace(t *testing.T) {
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNET)
	if errors.Is(err, unix.EPERM) {
		t.Skip("cannot create a network namespace:", err)
	}
	require.NoError(t, err)
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	request, err := unix.NewIfreq("lo")
	require.NoError(t, err)
	request.SetUint16(unix.IFF_UP)
	require.NoError(t, unix.IoctlIfreq(descriptor, unix.SIOCSIFFLAGS, request))
}

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

// connectPrivileged returns both ends of a connection that must have a privileged source port.
func connectPrivileged(t *testing.T, listener net.Listener) (dialed, accepted net.Conn) {
	t.Helper()
	dialed, accepted = connectToListener(t, listener, dialFromPrivilegedPort)
	require.Less(t, getPeerPort(accepted), firstUnprivilegedPort)
	return dialed, accepted
}

// occupyPortsAsLinux connects from every privileged port with the socket option of the Linux NFS client.
func occupyPortsAsLinux(t *testing.T) {
	t.Helper()
	listener := listenOnLoopback(t)
	setReusePort := func(_, _ string, socket syscall.RawConn) error {
		return socket.Control(func(descriptor uintptr) {
			require.NoError(t, unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
		})
	}
	for port := firstSourcePort; port < firstUnprivilegedPort; port++ {
		connectToListener(t, listener, (&net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Control: setReusePort}).DialContext)
	}
}

func TestEveryPrivilegedPortIsUsedBeforeAnyOther(t *testing.T) {
	enterNetworkNamespace(t)
	listener := listenOnLoopback(t)
	for range firstUnprivilegedPort - firstSourcePort {
		connectPrivileged(t, listener)
	}
	connectPrivileged(t, listenOnLoopback(t))
	_, accepted := connectToListener(t, listener, dialFromPrivilegedPort)
	require.GreaterOrEqual(t, getPeerPort(accepted), firstUnprivilegedPort)
}

func TestClosedConnectionsLeaveThePortsUsable(t *testing.T) {
	enterNetworkNamespace(t)
	listener := listenOnLoopback(t)
	for range 3 * (firstUnprivilegedPort - firstSourcePort) {
		dialed, accepted := connectPrivileged(t, listener)
		// The side that closes first has the TIME_WAIT.
		require.NoError(t, dialed.Close())
		require.NoError(t, accepted.Close())
	}
	occupyPortsAsLinux(t)
}

func TestLinuxMountsLeaveThePortsUsable(t *testing.T) {
	enterNetworkNamespace(t)
	occupyPortsAsLinux(t)
	connectPrivileged(t, listenOnLoopback(t))
}
