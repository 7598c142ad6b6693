// Package proxy forwards the NFS connections of clients to the leader, from a follower,
// a gateway or a data server. A forwarder joins the requests of many clients into few
// packets, because the packet rate limits a member before its CPU does. The leader
// applies the export rules to each client, and advises it where to connect.
package proxy

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/multiplex"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// These ALPN names forward NFS connections to the leader's operator port. Each connection
// is one multiplexed stream, which starts with a streamHeader. Only a holder of the cluster
// key can thus state a client's address; the NFS port takes it from the socket alone.
const (
	// ServerProtocol is that of data servers.
	ServerProtocol = "mirrorfs-nfs-server-forward/1"
	// MemberProtocol is that of followers. Unlike a data server, they are an address that the operator has given to clients.
	MemberProtocol = "mirrorfs-nfs-member-forward/1"
	// GatewayProtocol differs from it in that its clients get no advice: the operator has chosen their route.
	GatewayProtocol = "mirrorfs-nfs-forward/2"
	// SquashingGatewayProtocol also makes the leader squash root, whatever its own rule says.
	SquashingGatewayProtocol = "mirrorfs-nfs-squashing-forward/1"
)

// forwardTimeout ends the shared connection to the leader if its data stays
// unacknowledged, so that new streams do not wait for TCP's retransmission backoff.
const forwardTimeout = 5 * time.Second

// keepAlive ends an idle connection within a second of its member's return from a power loss.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}

// streamHeader describes the client.
type streamHeader struct {
	IP           [16]byte
	Port         uint16
	IsPrivileged bool
}

// forwardedConnection is a stream at the leader. It stands for the client's connection.
type forwardedConnection struct {
	net.Conn
	rpc.TryWriter
	rpc.Peeker
	client       net.Addr
	isPrivileged bool
}

func (c forwardedConnection) RemoteAddr() net.Addr { return c.client }

// IsForwarded reports whether connection is a stream from another server.
func IsForwarded(connection net.Conn) bool {
	_, isForwarded := rpc.UnwrapTLS(connection).(forwardedConnection)
	return isForwarded
}

// IsClientPrivileged reports whether no ordinary user can have opened connection.
// Only the server that has accepted a connection can find that out.
func IsClientPrivileged(connection net.Conn) (bool, error) {
	if forwarded, isForwarded := rpc.UnwrapTLS(connection).(forwardedConnection); isForwarded {
		return forwarded.isPrivileged, nil
	}
	return privilege.IsPeerPrivileged(connection)
}

// NewStreamDialer returns a DialFunc whose streams to one leader share a connection of protocol.
func NewStreamDialer(key clusterkey.Key, protocol string) DialFunc {
	var dialer multiplex.Dialer
	return func(ctx context.Context, leaderAddress string, client net.Conn) (net.Conn, error) {
		address, err := netip.ParseAddrPort(client.RemoteAddr().String())
		if err != nil {
			return nil, err
		}
		upstream, err := dialer.OpenStream(ctx, leaderAddress, func(ctx context.Context) (net.Conn, error) {
			connection, err := dialOperatorPort(ctx, key, leaderAddress, protocol)
			if err != nil {
				return nil, err
			}
			return addCompression(connection), nil
		})
		if err != nil {
			return nil, err
		}
		header := streamHeader{IP: address.Addr().As16(), Port: address.Port()}
		header.IsPrivileged, _ = IsClientPrivileged(client) // After a failure, only an insecure rule admits the client.
		if err := binary.Write(upstream, binary.BigEndian, header); err != nil {
			upstream.Close()
			return nil, err
		}
		return upstream, nil
	}
}

// ServeStreams calls serve for each client that a forwarder sends over connection, until that or ctx ends.
func ServeStreams(ctx context.Context, connection *tls.Conn, serve func(client net.Conn)) {
	multiplex.Serve(ctx, addCompression(connection), func(stream net.Conn) {
		var header streamHeader
		if binary.Read(stream, binary.BigEndian, &header) != nil {
			return
		}
		client := netip.AddrPortFrom(netip.AddrFrom16(header.IP).Unmap(), header.Port)
		serve(forwardedConnection{
			Conn: stream, TryWriter: stream.(rpc.TryWriter), Peeker: stream.(rpc.Peeker),
			client: net.TCPAddrFromAddrPort(client), isPrivileged: header.IsPrivileged,
		})
	})
}

// dialOperatorPort returns a connection on which the leader has agreed to protocol.
func dialOperatorPort(ctx context.Context, key clusterkey.Key, address, protocol string) (*tls.Conn, error) {
	dialer := tls.Dialer{Config: key.ClientTLSConfig(), NetDialer: &net.Dialer{Control: setForwardTimeout, KeepAliveConfig: keepAlive}}
	dialer.Config.NextProtos = []string{protocol}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	encrypted := connection.(*tls.Conn)
	if encrypted.ConnectionState().NegotiatedProtocol != protocol {
		encrypted.NetConn().Close()
		return nil, fmt.Errorf("the leader at %s does not support protocol %s", address, protocol)
	}
	return encrypted, nil
}

func setForwardTimeout(_, _ string, socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(forwardTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}
