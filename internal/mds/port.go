package mds

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/nfsserver"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

// refusalLogInterval keeps a flood of connections from flooding the log.
const refusalLogInterval = 5 * time.Second

// port is one of the two services that every member offers.
type port struct {
	limiter *connlimit.Limiter
	// route handles an admitted connection on any member.
	route      func(context.Context, net.Conn, *connlimit.Permit)
	dialLeader proxy.DialFunc
	// refuse, if not nil, tells a caller why this member has not joined the others.
	refuse func(connection net.Conn, reason string)

	logger          *slog.Logger
	refusalLogLimit rate.Sometimes
}

func newPort(limits connlimit.Config, logger *slog.Logger) *port {
	return &port{limiter: connlimit.New(limits), logger: logger, refusalLogLimit: rate.Sometimes{Interval: refusalLogInterval}}
}

// admitConnection returns nil if it has closed connection.
func (p *port) admitConnection(connection net.Conn) *connlimit.Permit {
	permit, err := p.limiter.Admit(connection)
	if err != nil {
		p.logRefusal(connection, err.Error())
	}
	return permit
}

func (p *port) logRefusal(connection net.Conn, reason string) {
	p.refusalLogLimit.Do(func() {
		p.logger.Warn("connection refused", "peer", connection.RemoteAddr(), "address", connection.LocalAddr(), "reason", reason)
	})
}

// nfsPort is the port of NFS clients. The leader's export rules decide their access, so a follower forwards all of them.
type nfsPort struct {
	*port
	// directHosts has the admitted hosts that are known to have connected to a member or a gateway.
	directHosts hostSet
}

// newNFSPort returns a port without a route.
func newNFSPort(maxHostConnectionCount int, logger *slog.Logger) *nfsPort {
	return &nfsPort{port: newPort(connlimit.NewNFSConfig(maxHostConnectionCount), logger)}
}

func (n *node) routeNFSConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
	n.routeConnection(ctx, connection, permit, n.nfsPort.port, func(termCtx context.Context) {
		client, isOpen := n.authenticateHost(termCtx, connection)
		if !isOpen {
			return
		}
		if s := n.awaitService(termCtx, connection); s != nil {
			n.nfsPort.serveIfExported(s, client, permit, func(access export.Access) {
				n.nfsPort.directHosts.addHost(connlimit.GetHost(connection))
				s.serveNFS(client, access, permit, true)
			})
		}
	})
}

// serveIfExported calls serve or refuses client. A change of its export rule or a revocation closes its connection.
func (p *nfsPort) serveIfExported(s *service, client clientConnection, permit *connlimit.Permit, serve func(export.Access)) {
	connection := client.transport
	isPrivileged, privilegeErr := proxy.IsClientPrivileged(connection)
	access, release, refusal := s.exports.AdmitConnection(connection, isPrivileged, client.certificate)
	defer release()
	if refusal == nil {
		serve(access)
	} else {
		p.refuseClient(s.ctx, connection, permit, refusal, privilegeErr)
	}
}

// refuseClient takes the errors of export.Rules.FindAccess and of proxy.IsClientPrivileged.
func (p *nfsPort) refuseClient(ctx context.Context, connection net.Conn, permit *connlimit.Permit, refusal, privilegeErr error) {
	if privilegeErr != nil {
		// The cause may be transient, and a client retries a closed connection.
		p.logRefusal(connection, privilegeErr.Error())
		connection.Close()
		return
	}
	nfsserver.RefuseConnection(ctx, connection, permit, func() { p.logRefusal(connection, refusal.Error()) })
}

func (s *service) serveNFS(client clientConnection, access export.Access, permit *connlimit.Permit, offersAdvice bool) {
	switch connection := client.transport; {
	case !s.awaitConfirmation():
		connection.Close()
	case offersAdvice:
		s.nfs.ServeConnection(s.ctx, connection, access, client.certificate, permit, s.advisor.NewProgram(connlimit.GetHost(connection)))
	default:
		s.nfs.ServeConnection(s.ctx, connection, access, client.certificate, permit)
	}
}

// newOperatorPort returns the port that requires the cluster key.
func (n *node) newOperatorPort() *port {
	p := newPort(connlimit.NewTLSConfig(), n.config.Logger)
	p.dialLeader = dialOperatorForward
	p.refuse = n.refuseOperator
	p.route = func(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
		n.routeConnection(ctx, connection, permit, p, func(termCtx context.Context) {
			stream, err := n.acceptTLS(termCtx, connection)
			if err != nil {
				p.logRefusal(connection, "TLS handshake: "+err.Error())
				connection.Close()
				return
			}
			permit.MarkAuthenticated()
			n.serveKeyHolder(termCtx, stream)
		})
	}
	return p
}

// serveKeyHolder serves an authenticated connection to the operator port of the leader.
func (n *node) serveKeyHolder(termCtx context.Context, stream *tls.Conn) {
	protocol := stream.ConnectionState().NegotiatedProtocol
	if protocol == proxy.AnnouncementProtocol {
		// This precedes the service, so that forwarders and their clients reconnect while it starts.
		n.announceLeader(termCtx, stream)
		return
	}
	switch s := n.awaitService(termCtx, stream.NetConn()); {
	case s == nil:
	case protocol == proxy.ServerProtocol, protocol == proxy.MemberProtocol, protocol == proxy.GatewayProtocol, protocol == proxy.SquashingGatewayProtocol:
		n.serveForwarder(s, stream, protocol)
	default:
		s.operator.serveConnection(stream)
	}
}
