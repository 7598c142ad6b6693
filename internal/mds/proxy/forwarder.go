package proxy

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/addresslist"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/connlimit"
)

// Config describes a forwarder that is not a member.
type Config struct {
	Key clusterkey.Key
	// AdminAddresses has the operator address of each member.
	AdminAddresses *addresslist.List
	Logger         *slog.Logger
}

// Forwarder forwards connections to the leader that the members announce.
type Forwarder struct {
	config  Config
	dial    DialFunc
	tracker *leaderTracker
}

// NewForwarder returns a Forwarder of protocol. It forwards while FollowMembers runs.
func NewForwarder(config Config, protocol string) *Forwarder {
	return &Forwarder{config: config, dial: NewStreamDialer(config.Key, protocol), tracker: newLeaderTracker(config.Logger)}
}

// CopyWithProtocol returns a Forwarder of protocol that shares the leader of f. Only one of them needs FollowMembers.
func (f *Forwarder) CopyWithProtocol(protocol string) *Forwarder {
	return &Forwarder{config: f.config, dial: NewStreamDialer(f.config.Key, protocol), tracker: f.tracker}
}

// FollowMembers receives the announcements of leaders until ctx ends.
func (f *Forwarder) FollowMembers(ctx context.Context) {
	for ctx.Err() == nil {
		addresses, changed := f.config.AdminAddresses.WatchAddresses()
		listCtx, cancel := WithLeader(ctx, changed)
		var tasks sync.WaitGroup
		for _, address := range addresses {
			tasks.Go(func() { f.tracker.followMember(listCtx, f.config, address) })
		}
		<-listCtx.Done()
		cancel()
		tasks.Wait()
	}
}

// ProbeTerm returns the term of the leader, or 0 if none answers.
func (f *Forwarder) ProbeTerm(ctx context.Context) uint64 {
	return f.tracker.probeTerm(ctx, f.config.Key)
}

// ServeConnection forwards connection to one leader, and then closes it.
func (f *Forwarder) ServeConnection(ctx context.Context, connection net.Conn, permit *connlimit.Permit) {
	defer connection.Close()
	for deadline := time.Now().Add(LeaderTimeout); ctx.Err() == nil && time.Now().Before(deadline); {
		address, changed := f.tracker.watchAddress()
		if address != "" && ForwardConnection(ctx, connection, permit, address, f.dial, changed) {
			return
		}
		select {
		case <-changed:
		case <-time.After(RetryDelay):
		case <-ctx.Done():
		}
	}
}
