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

// nfsPort is the port that applies the export rules. The member or gateway that a
// client connects to must admit it, and the leader's rule decides its access.
type nfsPort struct {
	*port
	exports export.Rules
	// directHosts has the admitted hosts that are known to have connected to a member or a gateway.
	directHosts hostSet
}

// newNFSPort returns a port without a route. Nil exports select export.GetDefaultRules.
func newNFSPort(exports export.Rules, maxHostConnectionCount int, logger *slog.Logger) *nfsPort {
	if exports == nil {
		exports = export.GetDefaultRules()
	}
	return &nfsPort{port: newPort(connlimit.NewNFSConfig(maxHostConnectionCount), logger), exports: exports}
}

func (n *node) routeNFSConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
	access, isAllowed := n.nfsPort.findAccess(ctx, connection, permit)
	if !isAllowed {
		return
	}
	n.nfsPort.directHosts.addHost(connlimit.GetHost(connection))
	n.routeConnection(ctx, connection, permit, n.nfsPort.port, func(termCtx context.Context) {
		if s := n.awaitService(termCtx, connection); s != nil {
			s.serveNFS(connection, access, permit, true)
		}
	})
}

// findAccess applies the export rules. It returns false once it has refused connection.
func (p *nfsPort) findAccess(ctx context.Context, connection net.Conn, permit *connlimit.Permit) (export.Access, bool) {
	isPrivileged, err := proxy.IsClientPrivileged(connection)
	access, refusal := p.exports.FindAccess(connection.RemoteAddr(), isPrivileged)
	switch {
	case refusal == nil:
		return access, true
	case err != nil:
		// The cause may be transient, and a client retries a closed connection.
		p.logRefusal(connection, err.Error())
		connection.Close()
	default:
		nfsserver.RefuseConnection(ctx, connection, permit, func() { p.logRefusal(connection, refusal.Error()) })
	}
	return export.Access{}, false
}

func (s *service) serveNFS(connection net.Conn, access export.Access, permit *connlimit.Permit, offersAdvice bool) {
	switch {
	case !s.awaitConfirmation():
		connection.Close()
	case offersAdvice:
		s.nfs.ServeConnection(s.ctx, connection, access, permit, s.advisor.NewProgram(connlimit.GetHost(connection)))
	default:
		s.nfs.ServeConnection(s.ctx, connection, access, permit)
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
		proxy.AnnounceLeader(termCtx, stream, n.makeAnnouncement())
		return
	}
	switch s := n.awaitService(termCtx, stream.NetConn()); {
	case s == nil:
	case protocol == proxy.ServerProtocol, protocol == proxy.MemberProtocol, protocol == proxy.GatewayProtocol:
		n.serveForwarder(s, stream, protocol)
	default:
		s.operator.serveConnection(stream)
	}
}
