package mds

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/multiplex"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/nfsserver"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

// refusalLogInterval keeps a flood of connections from flooding the log.
const refusalLogInterval = 5 * time.Second

// port is one of the two services that every member offers.
type port struct {
	limiter *connlimit.Limiter
	// route handles an admitted connection on any member.
	route      func(context.Context, net.Conn, *connlimit.Permit)
	dialLeader func(ctx context.Context, leaderAddress string, client net.Conn) (net.Conn, error)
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
	key     clusterkey.Key
	exports export.Rules
	// forwardDialer carries the connections that are forwarded to the leader.
	forwardDialer multiplex.Dialer
}

// newNFSPort returns a port without a route. Nil exports select export.GetDefaultRules.
func newNFSPort(key clusterkey.Key, exports export.Rules, maxHostConnectionCount int, logger *slog.Logger) *nfsPort {
	if exports == nil {
		exports = export.GetDefaultRules()
	}
	p := &nfsPort{port: newPort(connlimit.NewNFSConfig(maxHostConnectionCount), logger), key: key, exports: exports}
	p.dialLeader = p.dialForward
	return p
}

func (n *node) routeNFSConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
	if access, isAllowed := n.nfsPort.findAccess(ctx, connection, permit); isAllowed {
		n.routeConnection(ctx, connection, permit, n.nfsPort.port, func(s *service) { s.serveNFS(connection, access, permit) })
	}
}

// findAccess applies the export rules. It returns false once it has refused connection.
func (p *nfsPort) findAccess(ctx context.Context, connection net.Conn, permit *connlimit.Permit) (export.Access, bool) {
	isPrivileged, err := isClientPrivileged(connection)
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

func (s *service) serveNFS(connection net.Conn, access export.Access, permit *connlimit.Permit) {
	if s.awaitConfirmation() {
		s.nfs.ServeConnection(s.ctx, connection, access, permit)
	} else {
		connection.Close()
	}
}

// isClientPrivileged reports whether no ordinary user can have opened connection.
// Only the member that has accepted a connection can find that out.
func isClientPrivileged(connection net.Conn) (bool, error) {
	if forwarded, isForwarded := connection.(forwardedConnection); isForwarded {
		return forwarded.isPrivileged, nil
	}
	return privilege.IsPeerPrivileged(connection)
}

// newOperatorPort returns the port that requires the cluster key.
func (n *node) newOperatorPort() *port {
	p := newPort(connlimit.NewTLSConfig(), n.config.Logger)
	p.dialLeader, p.refuse = dialOperatorForward, n.refuseOperator
	serve := func(s *service, connection net.Conn, permit *connlimit.Permit) {
		stream, err := n.acceptTLS(s.ctx, connection)
		if err != nil {
			p.logRefusal(connection, "TLS handshake: "+err.Error())
			connection.Close()
			return
		}
		permit.MarkAuthenticated()
		switch stream.ConnectionState().NegotiatedProtocol {
		case forwardProtocol:
			n.serveNFSForward(s, stream)
		case announcementProtocol:
			s.announceLeader(stream)
		default:
			s.operator.serveConnection(stream)
		}
	}
	p.route = func(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
		n.routeConnection(ctx, connection, permit, p, func(s *service) { serve(s, connection, permit) })
	}
	return p
}
