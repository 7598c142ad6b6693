package mds

import (
	"context"
	"errors"
	"net"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

const (
	// leaderTimeout is how long a new connection waits for a leader.
	leaderTimeout = 10 * time.Second
	// refusalDelay is how long an operator waits for this member to join before it learns the reason.
	refusalDelay = time.Second
	// forwardRetryDelay follows a failure to reach the leader.
	forwardRetryDelay = 50 * time.Millisecond
	acceptRetryDelay  = 20 * time.Millisecond
)

func (p *port) acceptConnections(ctx context.Context, listener net.Listener) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			p.logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		if permit := p.admitConnection(connection); permit != nil {
			connections.Go(func() {
				defer permit.Release()
				p.route(ctx, connection, permit)
			})
		}
	}
}

// routeConnection calls serve if this member leads, and otherwise
// forwards connection to the leader, so that a client needs only one address.
func (n *node) routeConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit, target *port, serve func(*service)) {
	for deadline := time.Now().Add(leaderTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		started := *n.serviceStarted.Load()
		if current := n.service.Load(); current != nil && current.ctx.Err() == nil {
			serve(current)
			return
		}
		leaderID, leaderChanged := n.store.WatchLeaderID()
		leader, found := n.config.findMember(leaderID)
		isForwarded := found && leader.ID != n.config.MemberID
		if isForwarded && forwardConnection(ctx, connection, permit, leader.AdminAddress, target, leaderChanged) {
			break
		}
		if reason := n.store.GetStatus().WaitReason; reason != "" && target.refuse != nil && time.Until(deadline) < leaderTimeout-refusalDelay {
			target.refuse(connection, reason)
			break
		}
		// Thousands of clients wait here while a term starts, so they do not poll.
		delay := time.Until(deadline)
		if isForwarded || target.refuse != nil {
			delay = forwardRetryDelay
		}
		select {
		case <-started:
		case <-leaderChanged:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	connection.Close()
}

// forwardConnection relays connection to leaderAddress until leaderChanged is closed.
// It returns false, having relayed nothing, if it cannot reach that member.
func forwardConnection(
	ctx context.Context, connection net.Conn, permit *connlimit.Permit, leaderAddress string, service *port, leaderChanged <-chan struct{},
) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		}
	}()
	upstream, err := service.dialLeader(ctx, leaderAddress, connection)
	if err != nil {
		return false
	}
	defer upstream.Close()
	permit.MarkAuthenticated() // The leader closes the connection unless the peer authenticates there.
	relayConnections(ctx, connection, upstream)
	return true
}
