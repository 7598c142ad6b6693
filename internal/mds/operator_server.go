package mds

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/accounting"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/operator"
)

// httpServer is the net.Listener of its own HTTP server, fed with the connections that the member has authenticated.
type httpServer struct {
	ctx         context.Context
	config      *Config
	connections chan net.Conn
}

func newHTTPServer(ctx context.Context, config *Config) *httpServer {
	return &httpServer{ctx: ctx, config: config, connections: make(chan net.Conn)}
}

// operatorServer serves the operator API of one term.
type operatorServer struct {
	*httpServer
	backend *operator.Backend
}

func newOperatorServer(s *service) *operatorServer {
	self, _ := s.config.findMember(s.config.MemberID)
	backend := &operator.Backend{
		MemberID: self.ID, NFSAddress: self.NFSAddress, CheckMirrorCount: checkMirrorCount,
		Members: operator.MemberChanges{GetMembership: s.config.getMembership, CheckRaftAddress: s.config.CheckRaftAddress, AdviceTime: time.Now()},
		Store:   s.store, Leader: s.leader, Registry: s.registry, Sessions: s.sessions, Namespace: s.namespace,
		Files: s.files, Repairs: s.repairs, Layouts: s.layouts, GetLatencies: s.nfs.GetLatencies, Trash: s.trash, Snapshots: s.snapshots,
		AwaitInvalidations: s.nfs.AwaitInvalidations, Opens: s.nfs.GetOpenTable(), Exports: s.exports, Policies: s.registry.NewPolicyReplicator(s.exports), Key: s.config.Key,
		IsMetadataFull: &s.nfs.IsMetadataFull, AuditLog: s.nfs.GetAuditLog(), DiscardClientCaches: s.nfs.DiscardClientCaches,
		Usage: &accounting.Sampler{Ledger: s.nfs.GetLedger(), TakeServerReports: s.registry.TakeUsageReports},
	}
	backend.RemoveClosedFile = s.nfs.RemoveClosedFile
	if s.config.History != nil {
		backend.EncodeHistory = s.config.History.EncodeHistory
	}
	return &operatorServer{newHTTPServer(s.ctx, &s.config), backend}
}

func (o *operatorServer) run() {
	o.serveCalls(admin.NewHandler(operator.AuditedBackend{Backend: o.backend}))
}

// serveCalls returns when the context of the server has ended.
func (s *httpServer) serveCalls(handler http.Handler) {
	server := &http.Server{
		Handler:           handler,
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	_ = server.Serve(s) // Accept fails only then.
}

func (s *httpServer) serveConnection(connection *tls.Conn) {
	select {
	case s.connections <- connection:
	case <-s.ctx.Done():
		connection.Close()
	}
}

// Accept implements net.Listener.
func (s *httpServer) Accept() (net.Conn, error) {
	select {
	case connection := <-s.connections:
		return connection, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. The end of the context stops Accept.
func (s *httpServer) Close() error { return nil }

// Addr implements net.Listener.
func (s *httpServer) Addr() net.Addr { return s.config.AdminListener.Addr() }

func (n *node) refuseOperator(connection net.Conn, reason string) {
	err := connection.SetDeadline(time.Now().Add(refusalDelay))
	if err == nil {
		err = admin.RefuseCall(tls.Server(connection, n.config.Key.ServerTLSConfig()), fmt.Sprintf("member %d is waiting: %s", n.config.MemberID, reason))
	}
	if err != nil {
		n.config.Logger.Debug("cannot answer an operator call", "address", connection.RemoteAddr(), "error", err)
	}
}
