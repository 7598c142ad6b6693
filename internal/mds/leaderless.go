package mds

import (
	"context"
	"net"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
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
			for _, name := range n.leaderless.Reset() {
				if err := operator.SetServerState(ctx, name, admin.ServerDead); err != nil {
					n.config.Logger.Warn("the leader has not stored that a server is dead; declare it dead again", "server", name, "error", err)
				}
			}
		}
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		}
	}
}

// newLeaderClient returns a client of this member's operator port, which leads to the leader.
func (n *node) newLeaderClient(retryTimeout time.Duration) *admin.Client {
	self, _ := n.config.findMember(n.config.MemberID)
	return admin.NewClient(admin.ClientConfig{Addresses: []string{self.AdminAddress}, TLS: n.config.Key.ClientTLSConfig(), RetryTimeout: retryTimeout})
}
