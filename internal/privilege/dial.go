package privilege

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"syscall"
)

const (
	// firstSourcePort is also that of the Linux NFS client. Most well-known services are below it.
	firstSourcePort = 665
	// maxBindCount limits the privileged ports that one DialContext tries.
	maxBindCount = 64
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
	for range maxBindCount {
		port := firstSourcePort + rand.N(firstUnprivilegedPort-firstSourcePort)
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{Port: port}, Control: allowAddressReuse}
		connection, err := dialer.DialContext(ctx, network, address)
		if errors.Is(err, syscall.EACCES) {
			break
		} else if !errors.Is(err, syscall.EADDRINUSE) && !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return connection, err
		}
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

// allowAddressReuse keeps connections in TIME_WAIT from using up the ports.
func allowAddressReuse(_, _ string, socket syscall.RawConn) error {
	var optionErr error
	err := socket.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	})
	return errors.Join(err, optionErr)
}
