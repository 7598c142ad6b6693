package mds

import (
	"context"
	"crypto/tls"
	"net"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
)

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
		for _, protocol := range []string{proxy.ServerProtocol, proxy.GatewayProtocol, proxy.AnnouncementProtocol} {
			if slices.Contains(hello.SupportedProtos, protocol) {
				selected.NextProtos = []string{protocol}
			}
		}
		return selected, nil
	}
	stream := tls.Server(connection, config)
	return stream, stream.HandshakeContext(ctx)
}

// makeAnnouncement describes this member, which has won an election.
func (n *node) makeAnnouncement() proxy.Announcement {
	announcement := proxy.Announcement{Term: n.store.GetStatus().Term}
	if self, found := n.config.findMember(n.config.MemberID); found && len(n.config.Members) > 1 {
		announcement.AdminAddress = self.AdminAddress
	}
	return announcement
}

// serveForwarder serves the clients of a forwarder as if they had connected to the NFS port.
func (n *node) serveForwarder(s *service, forwarder *tls.Conn, offersAdvice bool) {
	proxy.ServeStreams(s.ctx, forwarder, func(connection net.Conn) {
		permit := n.nfsPort.admitConnection(connection)
		if permit == nil {
			return
		}
		defer permit.Release()
		if access, isAllowed := n.nfsPort.findAccess(s.ctx, connection, permit); isAllowed {
			s.serveNFS(connection, access, permit, offersAdvice)
		}
	})
}
