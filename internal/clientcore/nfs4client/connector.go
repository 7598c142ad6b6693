package nfs4client

import (
	"context"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	// Silence is counted in ticks, so that a pause of this process is not taken for it.
	silenceTick = 100 * time.Millisecond
	// A connection that stays silent for this many ticks gets a competitor: soon
	// if there is another endpoint, later if only the path can be at fault.
	failoverTickCount  = 3
	reconnectTickCount = 30
	// heartbeatTickCount is the number of ticks without a reply after which needsHeartbeat applies.
	heartbeatTickCount = 5

	// After a move to a preferred endpoint, the old connection stays open for the replies that are due on it.
	drainTimeout = time.Second
)

var nullCall = rpc.Call{Program: nfs4.Program, Version: nfs4.Version, Procedure: nfs4.ProcedureNull}

// connection is an RPC connection that counts its progress.
type connection struct {
	*rpc.Conn
	endpoint
	pendingCount atomic.Int64
	replyCount   atomic.Uint64
	// lostTable, if not nil, is a session that the server had lost when this connection began.
	// newClient is the reply to the EXCHANGE_ID that showed that. It serves only that session's successor.
	lostTable *slotTable
	newClient *nfs4.ExchangeIDResult
}

func (c *connection) call(ctx context.Context, call rpc.Call) error {
	c.pendingCount.Add(1)
	err := c.Call(ctx, call)
	c.finishCall(err)
	return err
}

// startCall is rpc.Conn.StartCall. completion must call finishCall.
func (c *connection) startCall(pending *rpc.PendingCall, call rpc.Call, completion rpc.Completion) error {
	c.pendingCount.Add(1)
	err := c.StartCall(pending, call, completion)
	if err != nil {
		c.finishCall(err)
	}
	return err
}

func (c *connection) finishCall(err error) {
	c.pendingCount.Add(-1)
	if err == nil {
		c.replyCount.Add(1)
	}
}

// connector keeps one working connection to any of the members, or to a forwarder that they advise.
//
// It gives up a silent connection only after another one has answered. A busy
// server answers neither, so load alone causes no reconnection.
//
// Each client prefers the members in its own random order, and returns to a preferred
// one that answers again. The clients are thus spread evenly over the live members,
// whichever have failed before (journal/scale-run.md).
type connector struct {
	session *Session
	// addresses starts with the preferred member.
	addresses []string
	current   atomic.Pointer[connection]
	// advice is nil until the first one has arrived. seed orders its forwarders.
	advice atomic.Pointer[route.Advice]
	seed   maphash.Seed

	mutex sync.Mutex
	// connected is closed and replaced whenever current is set.
	connected chan struct{}
}

// findConnection returns the current connection, or nil if that has ended.
func (c *connector) findConnection() *connection {
	if current := c.current.Load(); current != nil && current.Err() == nil {
		return current
	}
	return nil
}

// await returns a connection that has not ended.
func (c *connector) await(ctx context.Context) (*connection, error) {
	if current := c.findConnection(); current != nil {
		return current, ctx.Err()
	}
	for {
		c.mutex.Lock()
		current, connected := c.current.Load(), c.connected
		c.mutex.Unlock()
		if current != nil && current.Err() == nil {
			return current, nil
		}
		if err := c.session.waitFor(ctx, connected); err != nil {
			return nil, err
		}
	}
}

func (c *connector) maintain(ctx context.Context) {
	c.seed = maphash.MakeSeed()
	c.addresses = slices.Clone(c.session.config.Addresses)
	rand.Shuffle(len(c.addresses), func(i, j int) { c.addresses[i], c.addresses[j] = c.addresses[j], c.addresses[i] })
	for ctx.Err() == nil {
		if replacement := c.connect(ctx, c.current.Load()); replacement != nil {
			c.replaceConnection(replacement, 0)
		}
		for ctx.Err() == nil {
			preferred := c.watch(ctx, c.current.Load())
			if preferred == nil {
				break
			}
			c.replaceConnection(preferred, drainTimeout)
		}
	}
	if current := c.current.Load(); current != nil {
		current.Close()
	}
}

// replaceConnection makes replacement current, and closes its predecessor after closeDelay.
func (c *connector) replaceConnection(replacement *connection, closeDelay time.Duration) {
	c.mutex.Lock()
	old := c.current.Swap(replacement)
	close(c.connected)
	c.connected = make(chan struct{})
	c.mutex.Unlock()
	if old != nil {
		time.AfterFunc(closeDelay, func() { old.Close() })
		c.session.requestBinding()
	}
}

// watch returns a connection to a preferred endpoint, or nil when the watched one has
// ended or stays silent. The server may hold a request for seconds, so silence means
// that a NULL call is unanswered too.
func (c *connector) watch(ctx context.Context, watched *connection) *connection {
	preferred := make(chan *connection)
	searchCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.findPreferredEndpoint(searchCtx, watched, preferred)
	ticker := time.NewTicker(silenceTick)
	defer ticker.Stop()
	replyCount := watched.replyCount.Load()
	ticksSinceReply := 0
	sendNull := func() { _ = watched.call(ctx, nullCall) } // Its reply counts as progress.
	for silentTickCount := 0; silentTickCount < c.getTickLimit(); {
		select {
		case <-ticker.C:
		case found := <-preferred:
			return found
		case <-watched.Done():
			return nil
		case <-ctx.Done():
			return nil
		}
		previousCount := replyCount
		ticksSinceReply++
		if replyCount = watched.replyCount.Load(); replyCount != previousCount {
			ticksSinceReply = 0
		}
		if ticksSinceReply == 0 || watched.pendingCount.Load() == 0 {
			silentTickCount = 0
			if ticksSinceReply >= heartbeatTickCount && c.needsHeartbeat() {
				go sendNull()
			}
		} else if silentTickCount++; silentTickCount == 1 {
			go sendNull()
		}
	}
	return nil
}

// needsHeartbeat reports whether an idle connection must be probed before the next route query. A write that
// hangs on the forwarder's data server causes no call, and a missed recall would discard the unsaved writes.
func (c *connector) needsHeartbeat() bool {
	return c.hasUnsavedWrites() && c.hasAlternatives()
}

func (c *connector) getTickLimit() int {
	if c.hasAlternatives() {
		return failoverTickCount
	}
	return reconnectTickCount
}

// hasAlternatives reports whether there is more than one endpoint.
func (c *connector) hasAlternatives() bool {
	advice := c.advice.Load()
	return len(c.addresses) > 1 || (advice != nil && len(advice.Forwarders)+len(advice.Members) > 0)
}
