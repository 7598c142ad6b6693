package nfs4client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// See journal/restart-speed.md for these values.
const (
	// The timeout of a TCP handshake grows with the length of the outage. A server
	// that has accepted the connection has maxConnectTimeout to answer on it.
	minConnectTimeout = 300 * time.Millisecond
	maxConnectTimeout = 5 * time.Second
	// The delay between two attempts on one member grows too. A starting server listens
	// longer than minReconnectDelay before it serves, so more attempts would only slow it.
	minReconnectDelay = 64 * time.Millisecond
	maxReconnectDelay = 250 * time.Millisecond
	// hedgeDelay is how long a member may be silent before the next one is tried as well.
	hedgeDelay = 150 * time.Millisecond
	// failoverHedgeDelay replaces it for a forwarder that has just closed the old connection. That one
	// runs, and waits for the new leader. More attempts would only multiply the connections which that must accept.
	failoverHedgeDelay = time.Second
	// electionHedgeDelay replaces it for the members, which hold a connection until the new leader serves.
	// It is shorter, because a member may be the one that has failed.
	electionHedgeDelay = minConnectTimeout
)

// dialResult is the outcome of one attempt.
type dialResult struct {
	connection *connection
	err        error
}

// connect returns a connection that a member has admitted. It returns nil if ctx
// ends, or if old, which may be nil, answers first or is closed by its forwarder.
//
// It adds the endpoints in the order of preference, each after a failure or hedgeDelay.
func (c *connector) connect(ctx context.Context, old *connection) *connection {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var oldReplyCount uint64
	if old != nil {
		oldReplyCount = old.replyCount.Load()
	}
	// A forwarder that closes its silent connection has learned of a new leader, so it is not at fault.
	var forwarderClosed <-chan struct{}
	if old != nil && old.isForwarder && old.Err() == nil {
		forwarderClosed = old.Done()
	}
	results := make(chan dialResult)
	for remaining := c.listEndpoints(); ; {
		var hedge <-chan time.Time
		if len(remaining) > 0 {
			target := remaining[0]
			delay := c.getFirstDelay(target, old)
			go c.dialUntilAnswered(ctx, target, delay, results)
			if remaining = remaining[1:]; delay > hedgeDelay {
				continue
			}
			hedge = time.After(getHedgeDelay(target, old))
		}
		select {
		case <-hedge:
		case <-forwarderClosed:
			return nil
		case <-ctx.Done():
			return nil
		case result := <-results:
			if old != nil && old.Err() == nil && old.replyCount.Load() != oldReplyCount {
				result.closeConnection()
				return nil
			}
			if result.err == nil {
				return result.connection
			}
			c.session.recordFailure(result.err)
		}
	}
}

func (r dialResult) closeConnection() {
	if r.err == nil {
		r.connection.Close()
	}
}

func getHedgeDelay(target endpoint, old *connection) time.Duration {
	switch {
	case old == nil || old.Err() == nil:
		return hedgeDelay
	case !target.isForwarder:
		return electionHedgeDelay
	case target == old.endpoint:
		return failoverHedgeDelay
	}
	return hedgeDelay
}

// getFirstDelay returns the limit of the delay before the first attempt on a member.
func (c *connector) getFirstDelay(target endpoint, old *connection) time.Duration {
	switch {
	case old == nil || old.endpoint != target:
		return 0
	case !c.hasAlternatives() && old.Err() != nil:
		// A killed server closes its listener last, and each connection to that delays its exit.
		return minReconnectDelay
	case c.hasAlternatives() && old.Err() == nil:
		// The member is silent, and old shows when it answers again.
		return maxConnectTimeout
	}
	return 0
}

// dialUntilAnswered sends the result of each attempt on one member, until one succeeds or ctx ends.
func (c *connector) dialUntilAnswered(ctx context.Context, target endpoint, delay time.Duration, results chan<- dialResult) {
	for startedAt := time.Now(); delay == 0 || sleepWithJitter(ctx, delay) == nil; {
		var result dialResult
		connectTimeout := min(max(time.Since(startedAt)/4, minConnectTimeout), maxConnectTimeout)
		result.connection, result.err = c.dial(ctx, target, connectTimeout, maxConnectTimeout)
		select {
		case results <- result:
		case <-ctx.Done():
			result.closeConnection()
			return
		}
		if result.err == nil {
			return
		}
		delay = min(max(time.Since(startedAt), minReconnectDelay), maxReconnectDelay)
	}
}

// dial connects within connectTimeout, and then waits up to replyTimeout for the replies to probeConnection.
func (c *connector) dial(ctx context.Context, target endpoint, connectTimeout, replyTimeout time.Duration) (*connection, error) {
	connectCtx, cancelConnect := context.WithTimeout(ctx, connectTimeout)
	defer cancelConnect()
	transport, err := c.session.config.DialContext(connectCtx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	// Otherwise the kernel would keep retransmitting an abandoned change after a close, or after this process has died.
	if socket, isTCP := transport.(*net.TCPConn); isTCP {
		if err := socket.SetLinger(0); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
	}
	replyCtx, cancelReply := context.WithTimeout(ctx, replyTimeout)
	defer cancelReply()
	if transport, err = c.startTLS(replyCtx, transport, target); err != nil {
		return nil, err
	}
	callbacks := rpc.Program{Number: nfs4.CallbackProgram, Version: nfs4.CallbackVersion, Handler: c.session.serveCallback}
	dialed := &connection{Conn: rpc.Start(transport, rpc.Config{Programs: []rpc.Program{callbacks}}), endpoint: target}
	if err := c.probeConnection(replyCtx, dialed); err != nil {
		dialed.Close()
		return nil, fmt.Errorf("first call to %s: %w", target.address, err)
	}
	return dialed, nil
}

// startTLS returns transport itself if the session has no certificate.
func (c *connector) startTLS(ctx context.Context, transport net.Conn, target endpoint) (net.Conn, error) {
	switch getConfig := c.session.config.GetTLSConfig; {
	case getConfig == nil:
		return transport, nil
	case target.isForwarder:
		// The program of the first call tells a data server to forward the connection.
		return rpc.StartTLS(ctx, transport, getConfig(), route.Program, route.Version)
	default:
		return rpc.StartTLS(ctx, transport, getConfig(), nfs4.Program, nfs4.Version)
	}
}
