package mds

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"
)

const (
	// leaderTimeout is how long a new connection waits for a leader.
	leaderTimeout = 10 * time.Second
	// leaderPollInterval is how soon a change of leader closes the forwarded connections.
	leaderPollInterval = 50 * time.Millisecond
	acceptRetryDelay   = 20 * time.Millisecond
)

// port describes one of the two services that every member offers.
type port struct {
	serve      func(*service, net.Conn)
	getAddress func(Member) string
}

var (
	nfsPort = port{
		serve:      func(s *service, connection net.Conn) { s.nfs.ServeConnection(s.ctx, connection) },
		getAddress: func(member Member) string { return member.NFSAddress },
	}
	adminPort = port{
		serve:      func(s *service, connection net.Conn) { s.operator.serveConnection(connection) },
		getAddress: func(member Member) string { return member.AdminAddress },
	}
)

func (n *node) acceptConnections(ctx context.Context, listener net.Listener, service port) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var connections sync.WaitGroup
	defer connections.Wait()
	for {
		connection, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			n.config.Logger.Warn("accept failed", "address", listener.Addr(), "error", err)
			time.Sleep(acceptRetryDelay)
			continue
		}
		connections.Go(func() { n.routeConnection(ctx, connection, service) })
	}
}

// routeConnection serves connection here if this member leads, and otherwise
// forwards it to the leader, so that a client needs only one address.
func (n *node) routeConnection(ctx context.Context, connection net.Conn, service port) {
	ticker := time.NewTicker(leaderPollInterval)
	defer ticker.Stop()
	for deadline := time.Now().Add(leaderTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		started := *n.serviceStarted.Load()
		if current := n.service.Load(); current != nil && current.ctx.Err() == nil {
			ticker.Stop()
			service.serve(current, connection)
			return
		}
		if leader, found := n.config.findMember(n.store.GetLeaderID()); found && leader.ID != n.config.MemberID &&
			n.forwardConnection(ctx, connection, leader.ID, service.getAddress(leader), ticker) {
			break
		}
		select {
		case <-started:
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	connection.Close()
}

// forwardConnection relays connection for as long as the member leaderID leads.
// It returns false, having relayed nothing, if it cannot reach that member.
func (n *node) forwardConnection(ctx context.Context, connection net.Conn, leaderID uint64, address string, ticker *time.Ticker) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for ctx.Err() == nil && n.store.GetLeaderID() == leaderID {
			select {
			case <-ticker.C:
			case <-ctx.Done():
			}
		}
	}()
	upstream, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	defer upstream.Close()
	relay := func(destination, source net.Conn) {
		defer cancel()
		_, _ = io.Copy(destination, source) // Either side's failure closes both.
	}
	go relay(upstream, connection)
	go relay(connection, upstream)
	<-ctx.Done()
	return true
}
