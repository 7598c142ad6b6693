package nfs4client

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/addresslist"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

const (
	// triedForwarderCount is the number of advised forwarders that a client tries before its configured addresses.
	triedForwarderCount = 3
	// earlyQueryDelay replaces route.QueryInterval once on a connection to a member, which may not be the leader.
	earlyQueryDelay = 250 * time.Millisecond
	// A client is active if it has had a reply for every activeReplyInterval since its previous query.
	activeReplyInterval = 200 * time.Millisecond
)

// endpoint is an address that leads to the metadata server.
type endpoint struct {
	address string
	// isForwarder means that the address is that of a data server, and not a configured one.
	isForwarder bool
}

// listEndpoints returns the endpoints in the order of preference: the advised
// forwarders or the advised leader, and then the other advised and configured members.
// A leader whose address is neither is left out, because it may be unreachable.
func (c *connector) listEndpoints() (endpoints []endpoint) {
	advice := cmp.Or(c.advice.Load(), new(route.Advice))
	for _, address := range advice.Forwarders {
		endpoints = append(endpoints, endpoint{address: address, isForwarder: true})
	}
	for _, address := range addresslist.Merge(advice.Members, c.addresses) {
		index := len(endpoints)
		if address == advice.Leader {
			index = 0
		}
		endpoints = slices.Insert(endpoints, index, endpoint{address: address})
	}
	return endpoints
}

// recordAdvice keeps the forwarders that this client prefers. It uses rendezvous
// hashing, so only the clients of a forwarder move when that one joins or leaves.
func (c *connector) recordAdvice(advice *route.Advice) {
	compareHashes := func(a, b string) int { return cmp.Compare(maphash.String(c.seed, a), maphash.String(c.seed, b)) }
	slices.SortFunc(advice.Members, compareHashes)
	slices.SortFunc(advice.Forwarders, compareHashes)
	advice.Forwarders = advice.Forwarders[:min(len(advice.Forwarders), triedForwarderCount)]
	c.advice.Store(advice)
}

// fetchAdvice fails on a gateway and on the server of an older release. Its reply does not count as activity.
// It does count as pending, so an idle client leaves a silent connection before a recall can time out.
func (c *connection) fetchAdvice(ctx context.Context, query route.Query) (*route.Advice, error) {
	c.pendingCount.Add(1)
	defer c.pendingCount.Add(-1)
	advice := new(route.Advice)
	return advice, c.Call(ctx, newAdviceCall(query, advice))
}

func newAdviceCall(query route.Query, advice *route.Advice) rpc.Call {
	return rpc.Call{Program: route.Program, Version: route.Version, Procedure: route.ProcedureGetAdvice, Args: &query, Result: advice}
}

// findPreferredEndpoint keeps the advice up to date, until it has sent a
// connection whose endpoint is preferred to that of current, or ctx has ended.
func (c *connector) findPreferredEndpoint(ctx context.Context, current *connection, found chan<- *connection) {
	interval := route.QueryInterval
	if !current.isForwarder {
		interval = earlyQueryDelay
	}
	for previousCount := current.replyCount.Load(); sleepWithJitter(ctx, interval) == nil; interval = route.QueryInterval {
		replyCount := current.replyCount.Load()
		query := route.Query{IsActive: replyCount-previousCount >= uint64(interval/activeReplyInterval)}
		previousCount = replyCount
		if advice, err := current.fetchAdvice(ctx, query); err == nil {
			c.recordAdvice(advice)
		}
		if candidate := c.dialPreferredEndpoint(ctx, current.endpoint); candidate != nil {
			select {
			case found <- candidate:
			case <-ctx.Done():
				candidate.Close()
			}
			return
		}
	}
}

// dialPreferredEndpoint returns nil unless an endpoint that is preferred to current answers promptly.
func (c *connector) dialPreferredEndpoint(ctx context.Context, current endpoint) *connection {
	for _, target := range c.listEndpoints() {
		if target == current {
			break
		}
		if candidate, err := c.dial(ctx, target, minConnectTimeout, minConnectTimeout); err == nil {
			return candidate
		}
	}
	return nil
}
