package mds

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/monitoring"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/addresslist"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// GatewayConfig describes a gateway. Its fields have the meaning and the defaults of those in Config.
type GatewayConfig struct {
	Key clusterkey.Key
	// AdminAddresses has the operator address of each member.
	AdminAddresses []string
	NFSListener    net.Listener
	// Exports, if not nil, must admit a client in addition to the rules of the leader. Root is squashed unless both trust it.
	Exports                export.Rules
	MaxHostConnectionCount int
	Monitoring             *monitoring.Endpoint
	Logger                 *slog.Logger
}

// gateway forwards NFS connections to the leader as a follower does, but stores nothing
// and does not vote. Gateways take the clients' packets off the members' network
// interfaces; see journal/scale-run.md.
type gateway struct {
	port      *nfsPort
	filter    export.Rules
	forwarder *proxy.Forwarder
	// squashingForwarder serves the clients whose rule in filter does not trust root.
	squashingForwarder *proxy.Forwarder
}

// RunGateway serves until ctx ends, and closes the listener.
func RunGateway(ctx context.Context, config GatewayConfig) {
	logger := cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	g := &gateway{
		port:      newNFSPort(config.MaxHostConnectionCount, logger),
		filter:    config.Exports,
		forwarder: proxy.NewForwarder(proxy.Config{Key: config.Key, AdminAddresses: addresslist.New(config.AdminAddresses), Logger: logger}, proxy.GatewayProtocol),
	}
	g.squashingForwarder = g.forwarder.CopyWithProtocol(proxy.SquashingGatewayProtocol)
	g.port.route = g.routeConnection
	defer config.Monitoring.Register(g)()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { g.forwarder.FollowMembers(ctx) })
	g.port.acceptConnections(ctx, config.NFSListener)
}

func (g *gateway) routeConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
	forwarder := g.forwarder
	if g.filter != nil {
		isPrivileged, privilegeErr := proxy.IsClientPrivileged(connection)
		// After a probe, the leader accepts nothing but a handshake with a valid certificate.
		client := export.Connection{Address: connection.RemoteAddr(), IsPrivileged: isPrivileged, IsEncrypted: rpc.StartsWithTLSProbe(ctx, connection)}
		access, refusal := g.filter.FindAccess(client)
		if refusal != nil {
			g.port.refuseClient(ctx, connection, permit, refusal, privilegeErr)
			return
		}
		if !access.TrustsRoot {
			forwarder = g.squashingForwarder
		}
	}
	forwarder.ServeConnection(ctx, connection, permit)
}

// CheckReadiness implements monitoring.Component.
func (g *gateway) CheckReadiness(ctx context.Context) error {
	if g.forwarder.ProbeTerm(ctx) == 0 {
		return errors.New("no active member is reachable")
	}
	return nil
}

// WriteMetrics implements monitoring.Component.
func (g *gateway) WriteMetrics(ctx context.Context, writer monitoring.Writer) {
	writer.WriteGauge("gateway_term", "Raft term of the active member, or 0 if none is reachable.", float64(g.forwarder.ProbeTerm(ctx)))
}
