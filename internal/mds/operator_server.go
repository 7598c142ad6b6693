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

// operatorServer serves the operator API of one term. It is the net.Listener of
// its own HTTP server, fed with the connections that the member has authenticated.
type operatorServer struct {
	service     *service
	backend     *operator.Backend
	connections chan net.Conn
}

func newOperatorServer(s *service) *operatorServer {
	self, _ := s.config.findMember(s.config.MemberID)
	var members []admin.Member
	for _, member := range s.config.Members {
		members = append(members, admin.Member{ID: member.ID, Name: member.Name, NFSAddress: member.NFSAddress, AdminAddress: member.AdminAddress})
	}
	backend := &operator.Backend{
		MemberID: self.ID, NFSAddress: self.NFSAddress, CheckMirrorCount: checkMirrorCount,
		Members: members, Store: s.store, Leader: s.leader, Registry: s.registry, Sessions: s.sessions, Namespace: s.namespace,
		Files: s.files, Repairs: s.repairs, Layouts: s.layouts, GetLatencies: s.nfs.GetLatencies, Trash: s.trash,
		AwaitInvalidations: s.nfs.AwaitInvalidations, Opens: s.nfs.GetOpenTable(), Exports: s.exports,
		Usage: &accounting.Sampler{Ledger: s.nfs.GetLedger(), TakeServerReports: s.registry.TakeUsageReports},
	}
	return &operatorServer{service: s, backend: backend, connections: make(chan net.Conn)}
}

func (o *operatorServer) run() {
	s := o.service
	server := &http.Server{
		Handler:           admin.NewHandler(o.backend),
		BaseContext:       func(net.Listener) context.Context { return s.ctx },
		ReadHeaderTimeout: 10 * time.Second,
		ErrorLog:          slog.NewLogLogger(s.config.Logger.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	_ = server.Serve(o) // It ends only with the term.
}

func (o *operatorServer) serveConnection(connection *tls.Conn) {
	select {
	case o.connections <- connection:
	case <-o.service.ctx.Done():
		connection.Close()
	}
}

// Accept implements net.Listener.
func (o *operatorServer) Accept() (net.Conn, error) {
	select {
	case connection := <-o.connections:
		return connection, nil
	case <-o.service.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements net.Listener. The end of the term stops Accept.
func (o *operatorServer) Close() error { return nil }

// Addr implements net.Listener.
func (o *operatorServer) Addr() net.Addr { return o.service.config.AdminListener.Addr() }

func (n *node) refuseOperator(connection net.Conn, reason string) {
	err := connection.SetDeadline(time.Now().Add(refusalDelay))
	if err == nil {
		err = admin.RefuseCall(tls.Server(connection, n.config.Key.ServerTLSConfig()), fmt.Sprintf("member %d is waiting: %s", n.config.MemberID, reason))
	}
	if err != nil {
		n.config.Logger.Debug("cannot answer an operator call", "address", connection.RemoteAddr(), "error", err)
	}
}
