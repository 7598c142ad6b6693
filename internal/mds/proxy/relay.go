package proxy

import (
	"context"
	"io"
	"net"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

const (
	// LeaderTimeout is how long a new connection waits for a leader.
	LeaderTimeout = 10 * time.Second
	// RetryDelay follows a failure to reach the leader.
	RetryDelay = 50 * time.Millisecond
)

// DialFunc opens the connection to the leader that carries the bytes of client.
type DialFunc func(ctx context.Context, leaderAddress string, client net.Conn) (net.Conn, error)

// WithLeader returns a context that also ends when leaderChanged is closed.
func WithLeader(ctx context.Context, leaderChanged <-chan struct{}) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		defer cancel()
		select {
		case <-leaderChanged:
		case <-ctx.Done():
		}
	}()
	return ctx, cancel
}

// ForwardConnection relays connection to leaderAddress until either side ends or leaderChanged
// is closed. It returns false, having relayed nothing, if it cannot reach that member.
func ForwardConnection(
	ctx context.Context, connection net.Conn, permit *connlimit.Permit, leaderAddress string, dial DialFunc, leaderChanged <-chan struct{},
) bool {
	ctx, cancel := WithLeader(ctx, leaderChanged)
	defer cancel()
	upstream, err := dial(ctx, leaderAddress, connection)
	if err != nil {
		return false
	}
	defer upstream.Close()
	permit.MarkAuthenticated() // The leader closes the connection unless the peer authenticates there.
	relay := func(destination, source net.Conn) {
		defer cancel()
		_, _ = io.Copy(destination, source) // Both are closed after either side's failure.
	}
	go relay(connection, upstream)
	go relay(upstream, connection)
	<-ctx.Done()
	return true
}
