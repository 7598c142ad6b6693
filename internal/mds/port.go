package mds

import (
	"context"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/nfsserver"
	"github.com/marrick-sequencing/mirrorfs/internal/privilege"
)

// refusalLogInterval keeps a flood of connections from flooding the log.
const refusalLogInterval = 5 * time.Second

// port is one of the two services that every member offers.
type port struct {
	limiter *connlimit.Limiter
	// route handles an admitted connection on any member.
	route      func(context.Context, net.Conn, *connlimit.Permit)
	dialLeader func(ctx context.Context, leader Member, client net.Conn) (net.Conn, error)
	// refuse, if not nil, tells a caller why this member has not joined the others.
	refuse func(connection net.Conn, reason string)

	logger          *slog.Logger
	refusalLogLimit rate.Sometimes
}

func (n *node) newPort(limits connlimit.Config) *port {
	return &port{limiter: connlimit.New(limits), logger: n.config.Logger, refusalLogLimit: rate.Sometimes{Interval: refusalLogInterval}}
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

// newNFSPort returns the port that applies the export rules. The member that a
// client connects to must admit it, and the leader's rule decides its access.
func (n *node) newNFSPort() *port {
	p := n.newPort(connlimit.NewNFSConfig(n.config.MaxHostConnectionCount))
	p.dialLeader = n.dialNFSForward
	p.route = func(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
		if access, isAllowed := n.findAccess(ctx, connection, permit); isAllowed {
			n.routeConnection(ctx, connection, permit, p, func(s *service) { s.serveNFS(connection, access, permit) })
		}
	}
	return p
}

// findAccess applies the export rules. It returns false once it has refused connection.
func (n *node) findAccess(ctx context.Context, connection net.Conn, permit *connlimit.Permit) (export.Access, bool) {
	isPrivileged, err := isClientPrivileged(connection)
	access, refusal := n.config.Exports.FindAccess(connection.RemoteAddr(), isPrivileged)
	switch {
	case refusal == nil:
		return access, true
	case err != nil:
		// The cause may be transient, and a client retries a closed connection.
		n.nfsPort.logRefusal(connection, err.Error())
		connection.Close()
	default:
		nfsserver.RefuseConnection(ctx, connection, permit, func() { n.nfsPort.logRefusal(connection, refusal.Error()) })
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
	p := n.newPort(connlimit.NewTLSConfig())
	p.dialLeader, p.refuse = dialOperatorForward, n.refuseOperator
	serve := func(s *service, connection net.Conn, permit *connlimit.Permit) {
		stream, err := n.acceptTLS(s.ctx, connection)
		if err != nil {
			p.logRefusal(connection, "TLS handshake: "+err.Error())
			connection.Close()
			return
		}
		permit.MarkAuthenticated()
		if stream.ConnectionState().NegotiatedProtocol == forwardProtocol {
			n.serveNFSForward(s, stream)
		} else {
			s.operator.serveConnection(stream)
		}
	}
	p.route = func(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
		n.routeConnection(ctx, connection, permit, p, func(s *service) { serve(s, connection, permit) })
	}
	return p
}
