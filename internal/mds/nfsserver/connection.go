package nfsserver

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/requesthold"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// maxRPCMessageSize exceeds every session's limit, so that a request that is
// too large gets NFS4ERR_REQ_TOO_BIG instead of a closed connection.
const maxRPCMessageSize = 2 * session.MaxMessageSize

// maxRefusedMessageSize holds the calls of a mount attempt.
const maxRefusedMessageSize = 8 << 10

// peer describes the client end of a connection.
type peer struct {
	host        netip.Addr
	access      export.Access
	certificate hostcert.Serial
	// isForwarded means that another server relays the connection.
	isForwarded bool
	// pendingReplies counts the compounds that wait for durability.
	pendingReplies *sync.WaitGroup
	// compoundsByUser runs the compounds that cannot run inline. Each user of each client thus gets
	// an equal share of a saturated server, whatever the number of its requests.
	compoundsByUser *goroutine.FairQueue[uint32]
}

// ServeConnection serves transport until it or ctx ends, closes it, and waits
// for its requests. ctx should last as long as the leadership term. limiter may
// be nil; it learns when the connection is first used for a session.
// otherPrograms are served beside NFS.
func (s *Server) ServeConnection(
	ctx context.Context, transport net.Conn, access export.Access, certificate hostcert.Serial, limiter rpc.Limiter, otherPrograms ...rpc.Program,
) {
	ctx = requesthold.WithLimit(ctx)
	client := peer{host: connlimit.GetHost(transport), access: access, pendingReplies: new(sync.WaitGroup), compoundsByUser: new(goroutine.FairQueue[uint32])}
	client.isForwarded = proxy.IsForwarded(transport)
	client.certificate = certificate
	defer client.pendingReplies.Wait()
	defer client.compoundsByUser.WaitForTasks()
	handler := func(_ context.Context, request *rpc.Request) { s.handleRequest(ctx, client, request, false) }
	inlineHandler := func(_ context.Context, request *rpc.Request) bool {
		// A full list of groups leads to a query of the user database.
		isAccepted := len(request.Credential.Groups) < rpc.MaxGroupCount
		if isAccepted {
			s.handleRequest(ctx, client, request, true)
		}
		return isAccepted
	}
	conn := rpc.NewConn(transport, rpc.Config{
		Programs:       append([]rpc.Program{{Number: nfs4.Program, Version: nfs4.Version, Handler: handler, InlineHandler: inlineHandler}}, otherPrograms...),
		MaxMessageSize: maxRPCMessageSize,
		Limiter:        limiter,
	})
	err := conn.Serve(ctx)
	s.logger.Debug("NFS connection ended", "peer", transport.RemoteAddr(), "reason", err)
}

// RefuseConnection denies every call on transport until it or ctx ends. Unlike a
// closed connection, that makes a mount fail with "access denied". It calls
// reportDenial for each call, so a probe of the port goes unreported.
func RefuseConnection(ctx context.Context, transport net.Conn, limiter rpc.Limiter, reportDenial func()) {
	handler := func(_ context.Context, request *rpc.Request) {
		reportDenial()
		request.Deny(rpc.ErrAuthTooWeak)
	}
	_ = rpc.NewConn(transport, rpc.Config{
		Programs:       []rpc.Program{{Number: nfs4.Program, Version: nfs4.Version, Handler: handler}},
		MaxMessageSize: maxRefusedMessageSize,
		Limiter:        limiter,
	}).Serve(ctx) // Every connection ends with an error.
}

func (s *Server) handleRequest(ctx context.Context, client peer, request *rpc.Request, isInline bool) {
	if request.Procedure != nfs4.ProcedureCompound {
		request.Reject(rpc.ErrProcedureUnavailable)
		return
	}
	decoder, err := nfs4.DecodeRequest(request.Args)
	if err != nil {
		request.Reject(rpc.ErrGarbageArgs)
		return
	}
	s.executeCompound(ctx, client, request, decoder, isInline)
}

// connection adapts an RPC connection to session.Connection.
type connection struct {
	conn        *rpc.Conn
	isForwarded bool
}

func (c connection) IsForwarded() bool { return c.isForwarded }

func (c connection) GetReceiveTime() time.Time { return c.conn.GetReceiveTime() }

func (c connection) SendCallback(ctx context.Context, program uint32, credential rpc.Credential, compound *nfs4.Compound) error {
	return c.conn.Call(ctx, rpc.Call{
		Program:    program,
		Version:    nfs4.CallbackVersion,
		Procedure:  nfs4.ProcedureCompound,
		Credential: credential,
		Args:       compound.Request(),
		Result:     compound.Reply(),
	})
}

func (c connection) IsClosed() bool {
	select {
	case <-c.conn.Done():
		return true
	default:
		return false
	}
}
