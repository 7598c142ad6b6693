package mds

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/multiplex"
)

// forwardProtocol is the ALPN name with which a member or gateway forwards NFS connections to
// the leader's operator port. Each is one multiplexed stream, which starts with a
// forwardHeader. Only a holder of the cluster key can thus state a client's
// address; the NFS port takes it from the socket alone.
const forwardProtocol = "mirrorfs-nfs-forward/2"

// forwardTimeout ends the shared connection to the leader if its data stays
// unacknowledged, so that new streams do not wait for TCP's retransmission backoff.
const forwardTimeout = 5 * time.Second

// forwardHeader describes the client.
type forwardHeader struct {
	IP           [16]byte
	Port         uint16
	IsPrivileged bool
}

// forwardedConnection is a stream to the leader. It stands for the client's connection.
type forwardedConnection struct {
	net.Conn
	client       net.Addr
	isPrivileged bool
}

func (c forwardedConnection) RemoteAddr() net.Addr { return c.client }

// dialForward opens the stream for the NFS connection of client.
func (p *nfsPort) dialForward(ctx context.Context, leaderAddress string, client net.Conn) (net.Conn, error) {
	address, err := netip.ParseAddrPort(client.RemoteAddr().String())
	if err != nil {
		return nil, err
	}
	upstream, err := p.forwardDialer.OpenStream(ctx, leaderAddress, func(ctx context.Context) (net.Conn, error) {
		return dialOperatorPort(ctx, p.key, leaderAddress, forwardProtocol)
	})
	if err != nil {
		return nil, err
	}
	header := forwardHeader{IP: address.Addr().As16(), Port: address.Port()}
	header.IsPrivileged, _ = isClientPrivileged(client) // After a failure, only an insecure rule admits the client.
	if err := binary.Write(upstream, binary.BigEndian, header); err != nil {
		upstream.Close()
		return nil, err
	}
	return upstream, nil
}

// dialOperatorPort returns a connection on which the leader has agreed to protocol.
func dialOperatorPort(ctx context.Context, key clusterkey.Key, address, protocol string) (*tls.Conn, error) {
	dialer := tls.Dialer{Config: key.ClientTLSConfig(), NetDialer: &net.Dialer{Control: setForwardTimeout}}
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

// dialOperatorForward opens a plain stream, because the operator's TLS session ends at the leader.
func dialOperatorForward(ctx context.Context, leaderAddress string, _ net.Conn) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "tcp", leaderAddress)
}

// acceptTLS authenticates a connection to the operator port.
func (n *node) acceptTLS(ctx context.Context, connection net.Conn) (*tls.Conn, error) {
	config := n.config.Key.ServerTLSConfig()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// An operator's client may offer other protocols, which must not end the handshake.
		selected := n.config.Key.ServerTLSConfig()
		for _, protocol := range []string{forwardProtocol, announcementProtocol} {
			if slices.Contains(hello.SupportedProtos, protocol) {
				selected.NextProtos = []string{protocol}
			}
		}
		return selected, nil
	}
	stream := tls.Server(connection, config)
	return stream, stream.HandshakeContext(ctx)
}

// serveNFSForward serves a connection that has negotiated forwardProtocol.
func (n *node) serveNFSForward(s *service, connection *tls.Conn) {
	multiplex.Serve(s.ctx, connection, func(stream net.Conn) { n.serveForwardedStream(s, stream) })
}

// serveForwardedStream serves stream as a connection from its client.
func (n *node) serveForwardedStream(s *service, stream net.Conn) {
	var header forwardHeader
	if binary.Read(stream, binary.BigEndian, &header) != nil {
		return
	}
	client := netip.AddrPortFrom(netip.AddrFrom16(header.IP).Unmap(), header.Port)
	connection := forwardedConnection{Conn: stream, client: net.TCPAddrFromAddrPort(client), isPrivileged: header.IsPrivileged}
	if permit := n.nfsPort.admitConnection(connection); permit != nil {
		defer permit.Release()
		if access, isAllowed := n.nfsPort.findAccess(s.ctx, connection, permit); isAllowed {
			s.serveNFS(connection, access, permit)
		}
	}
}

// relayConnections copies in both directions until either side or ctx ends.
func relayConnections(ctx context.Context, first, second net.Conn) {
	ctx, cancel := context.WithCancel(ctx)
	relay := func(destination, source net.Conn) {
		defer cancel()
		_, _ = io.Copy(destination, source) // The caller closes both after either side's failure.
	}
	go relay(first, second)
	go relay(second, first)
	<-ctx.Done()
}
