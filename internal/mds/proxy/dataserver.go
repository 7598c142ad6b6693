package proxy

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
)

// Interceptor forwards the metadata connections that arrive on the NFS port of a data server.
// Clients reach that port already, so forwarding needs no address and no firewall rule of its own.
// It has no export rules: the leader applies its own, as to a direct connection.
type Interceptor struct {
	forwarder *Forwarder
	// startFollowing is deferred until the first client, so that most data servers cost a new leader no TLS handshake.
	startFollowing func()
	// areMembersLocal means that a loopback address names the same host here and at the leader.
	areMembersLocal bool
}

// NewInterceptor returns an Interceptor that works until ctx ends.
func NewInterceptor(ctx context.Context, config Config) *Interceptor {
	forwarder := NewForwarder(config, ServerProtocol)
	addresses, _ := config.AdminAddresses.WatchAddresses()
	return &Interceptor{
		forwarder:       forwarder,
		startFollowing:  sync.OnceFunc(func() { go forwarder.FollowMembers(ctx) }),
		areMembersLocal: !slices.ContainsFunc(addresses, mayBeRemote),
	}
}

func mayBeRemote(address string) bool {
	endpoint, err := netip.ParseAddrPort(address)
	return err != nil || !endpoint.Addr().IsLoopback()
}

// InterceptConnection waits for the first call on connection. If that is a route query, it serves
// and closes connection. Otherwise it returns false, and has consumed no input.
func (i *Interceptor) InterceptConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit) bool {
	if !startsWithRouteQuery(ctx, connection) {
		return false
	}
	// An export rule for loopback is meant for the members' hosts, not for the users of this one.
	if connlimit.GetHost(connection).IsLoopback() && !i.areMembersLocal {
		connection.Close()
		return true
	}
	i.startFollowing()
	i.forwarder.ServeConnection(ctx, connection, permit)
	return true
}

// startsWithRouteQuery examines only the first segment, which holds all of a query.
func startsWithRouteQuery(ctx context.Context, connection net.Conn) bool {
	owner, hasSocket := connection.(syscall.Conn)
	if !hasSocket {
		return false
	}
	socket, err := owner.SyscallConn()
	if err != nil {
		return false
	}
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	var header [route.CallPrefixLength]byte
	var length int
	var peekErr error
	err = socket.Read(func(descriptor uintptr) (isDone bool) {
		for peekErr = unix.EINTR; errors.Is(peekErr, unix.EINTR); {
			length, _, peekErr = unix.Recvfrom(int(descriptor), header[:], unix.MSG_PEEK)
		}
		return !errors.Is(peekErr, unix.EAGAIN)
	})
	return err == nil && peekErr == nil && route.StartsWithQuery(header[:length])
}
