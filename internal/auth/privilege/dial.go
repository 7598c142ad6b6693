package privilege

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// firstSourcePort is also that of the Linux NFS client. Most well-known services are below it.
	firstSourcePort = 665
	// sourcePortCount limits the privileged connections from one host to one server address.
	sourcePortCount = firstUnprivilegedPort - firstSourcePort
)

// DialContext connects from a privileged port if this process may bind one and one
// is free, and from any port otherwise. It uses none for a loopback address, where
// the server can ask the kernel, so that one host can run thousands of clients.
func DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if endpoint, err := netip.ParseAddrPort(address); err == nil && endpoint.Addr().IsLoopback() {
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	return dialFromPrivilegedPort(ctx, network, address)
}

func dialFromPrivilegedPort(ctx context.Context, network, address string) (net.Conn, error) {
	for _, offset := range rand.Perm(sourcePortCount) {
		port := firstSourcePort + offset
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Control: allowPortSharing}
		connection, err := dialer.DialContext(ctx, network, address)
		if errors.Is(err, syscall.EACCES) {
			break
		} else if !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return connection, err
		}
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// allowPortSharing lets connections to different servers, and those in TIME_WAIT, use one
// port. The Linux NFS client sets only SO_REUSEPORT, and shares a port only with sockets that do.
func allowPortSharing(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = errors.Join(
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1),
			unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	})
	return errors.Join(err, optionErr)
}
