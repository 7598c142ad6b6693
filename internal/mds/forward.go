package mds

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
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
		for _, protocol := range []string{proxy.ServerProtocol, proxy.MemberProtocol, proxy.GatewayProtocol, proxy.SquashingGatewayProtocol, proxy.AnnouncementProtocol} {
			if slices.Contains(hello.SupportedProtos, protocol) {
				selected.NextProtos = []string{protocol}
			}
		}
		return selected, nil
	}
	stream := tls.Server(connection, config)
	return stream, stream.HandshakeContext(ctx)
}

// announceLeader describes this member, which has won an election. ctx ends with the term.
func (n *node) announceLeader(ctx context.Context, connection *tls.Conn) {
	membership, changed := n.store.WatchMembership()
	announcement := proxy.Announcement{Term: n.store.GetStatus().Term, MemberAddresses: n.config.listStoredAdminAddresses(), MemberVersion: membership.Version}
	if self, found := n.config.findMember(n.config.MemberID); found && len(n.config.Members) > 1 {
		announcement.AdminAddress = self.AdminAddress
	}
	ctx, cancel := proxy.WithLeader(ctx, changed)
	defer cancel()
	proxy.AnnounceLeader(ctx, connection, announcement)
}

// serveForwarder serves the clients of a forwarder as if they had connected to the NFS port.
func (n *node) serveForwarder(s *service, forwarder *tls.Conn, protocol string) {
	directHosts := &n.nfsPort.directHosts
	// These may have connected to an earlier leader.
	for _, client := range s.sessions.ListClients() {
		directHosts.addHost(client.Host)
	}
	proxy.ServeStreams(s.ctx, forwarder, func(connection net.Conn) {
		permit := n.nfsPort.admitConnection(connection)
		if permit == nil {
			return
		}
		defer permit.Release()
		client, isOpen := n.authenticateHost(s.ctx, connection)
		if !isOpen {
			return
		}
		n.nfsPort.serveIfExported(s, client, permit, func(access export.Access) {
			if host := connlimit.GetHost(connection); protocol != proxy.ServerProtocol {
				directHosts.addHost(host)
			} else if !directHosts.hasHost(host) {
				// A firewall on the members' NFS port must also keep a host from the route through a data server.
				n.nfsPort.logRefusal(connection, "a data server has forwarded a host that has not connected to a member")
				connection.Close()
				return
			}
			access.TrustsRoot = access.TrustsRoot && protocol != proxy.SquashingGatewayProtocol
			s.serveNFS(client, access, permit, protocol == proxy.ServerProtocol || protocol == proxy.MemberProtocol)
		})
	})
}

// hostSet is a set of client addresses. The zero value is empty, and it is safe for concurrent use.
type hostSet struct{ hosts sync.Map }

func (s *hostSet) addHost(host netip.Addr) {
	if !s.hasHost(host) {
		s.hosts.Store(host.As16(), nil)
	}
}

func (s *hostSet) hasHost(host netip.Addr) bool {
	_, found := s.hosts.Load(host.As16())
	return found
}
