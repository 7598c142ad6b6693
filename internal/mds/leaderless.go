package mds

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// serveWithoutLeader serves a connection to the operator port of the member that is metastore.Status.BlockedCandidateID.
// ctx ends with the next election.
func (n *node) serveWithoutLeader(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
	stream, err := n.acceptTLS(ctx, connection)
	// The named protocols are those of forwarders, which need a leader.
	if err != nil || stream.ConnectionState().NegotiatedProtocol != "" {
		contexttime.Sleep(ctx, refusalDelay)
		connection.Close()
		return
	}
	permit.MarkAuthenticated()
	n.leaderlessServer.serveConnection(stream)
}

// forwardDeclarations tells each new leader which servers the operator has declared dead during the wait for it.
func (n *node) forwardDeclarations(ctx context.Context) {
	operator := n.newLeaderClient(time.Minute)
	defer operator.Close()
	for ctx.Err() == nil {
		leaderID, leaderChanged := n.store.WatchLeaderID()
		if leaderID != 0 {
			for _, declaration := range n.leaderless.Reset() {
				if err := forwardDeclaration(ctx, operator, declaration, leaderID == n.config.MemberID); err != nil {
					n.config.Logger.Warn("the leader has not stored that a server is dead; declare it dead again if it is", "server", declaration.ServerName, "error", err)
				}
			}
		}
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		}
	}
}

// forwardDeclaration refuses one that a later command has overtaken. Another leader may have served for any time while this member was cut off.
func forwardDeclaration(ctx context.Context, operator *admin.Client, declaration serverregistry.Declaration, isOwnTerm bool) error {
	if !isOwnTerm {
		status, err := operator.GetStatus(ctx)
		if err != nil {
			return err
		}
		for _, server := range status.DataServers {
			if server.Name == declaration.ServerName && server.StateChangeCount > declaration.PolicyChangeCount && server.State != admin.ServerDead {
				return fmt.Errorf("a later command has set its state to %s", server.State)
			}
		}
	}
	return operator.SetServerState(ctx, declaration.ServerName, admin.ServerDead)
}

// newLeaderClient returns a client of this member's operator port, which leads to the leader.
func (n *node) newLeaderClient(retryTimeout time.Duration) *admin.Client {
	self, _ := n.config.findMember(n.config.MemberID)
	return admin.NewClient(admin.ClientConfig{Addresses: []string{self.AdminAddress}, TLS: n.config.Key.ClientTLSConfig(), RetryTimeout: retryTimeout})
}
