package mds

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

const (
	// refusalDelay is how long an operator waits for this member to join before it learns the reason.
	refusalDelay     = time.Second
	acceptRetryDelay = 20 * time.Millisecond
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
//
// serve may run before the service of the term has started. Its context ends with the term.
func (n *node) routeConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit, target *port, serve func(context.Context)) {
	for deadline := time.Now().Add(proxy.LeaderTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		leaderID, leaderChanged := n.store.WatchLeaderID()
		if leaderID == n.config.MemberID {
			termCtx, cancel := proxy.WithLeader(ctx, leaderChanged)
			serve(termCtx)
			cancel()
			return
		}
		leader, isForwarded := n.config.findMember(leaderID)
		if isForwarded && proxy.ForwardConnection(ctx, connection, permit, leader.AdminAddress, target.dialLeader, leaderChanged) {
			break
		}
		status := n.store.GetStatus()
		if candidate, isBlocked := n.config.findMember(status.BlockedCandidateID); isBlocked && target.refuse != nil {
			if candidate.ID == n.config.MemberID {
				waitCtx, cancel := proxy.WithLeader(ctx, leaderChanged)
				n.serveWithoutLeader(waitCtx, connection, permit)
				cancel()
				return
			}
			if proxy.ForwardConnection(ctx, connection, permit, candidate.AdminAddress, target.dialLeader, leaderChanged) {
				break
			}
		}
		if target.refuse != nil && time.Until(deadline) < proxy.LeaderTimeout-refusalDelay {
			if reason, isWaiting := n.explainWait(status); isWaiting {
				target.refuse(connection, reason)
				break
			}
		}
		// Thousands of clients wait here during an election, so they do not poll.
		delay := time.Until(deadline)
		if isForwarded || target.refuse != nil {
			delay = proxy.RetryDelay
		}
		select {
		case <-leaderChanged:
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	connection.Close()
}

// explainWait returns isWaiting if this member can neither lead nor follow until another node changes.
func (n *node) explainWait(status metastore.Status) (reason string, isWaiting bool) {
	if status.Role == metastore.RoleWaiting {
		return status.WaitReason, true
	}
	var names []string
	for _, member := range n.config.getMembership().Members {
		if member.ID == n.config.MemberID {
			continue
		} else if n.store.IsReachable(member.ID) {
			return "", false
		}
		names = append(names, cmp.Or(member.Name, fmt.Sprintf("member %d", member.ID)))
	}
	return "an election needs another member, but it cannot reach " + strings.Join(names, " or "), len(names) > 0
}

// awaitService returns the running service. If none starts before ctx
// or proxy.LeaderTimeout ends, it closes connection and returns nil.
func (n *node) awaitService(ctx context.Context, connection net.Conn) *service {
	ctx, cancel := context.WithTimeout(ctx, proxy.LeaderTimeout)
	defer cancel()
	for {
		started := *n.serviceStarted.Load()
		if current := n.service.Load(); current != nil && current.ctx.Err() == nil {
			return current
		}
		select {
		case <-started:
		case <-ctx.Done():
			connection.Close()
			return nil
		}
	}
}
