package serverregistry

import (
	"context"
	"crypto/tls"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// reachabilityTimeout limits a probe, and separates two rounds of them.
const reachabilityTimeout = time.Second

// CountReachableServers returns how many of the control addresses complete a TLS handshake.
func CountReachableServers(ctx context.Context, tlsConfig *tls.Config, addresses []string) int {
	ctx, cancel := context.WithTimeout(ctx, reachabilityTimeout)
	defer cancel()
	var count atomic.Int32
	var probes sync.WaitGroup
	for _, address := range addresses {
		probes.Go(func() {
			if client, err := control.Dial(ctx, address, tlsConfig); err == nil {
				client.Close()
				count.Add(1)
			}
		})
	}
	probes.Wait()
	return int(count.Load())
}

// RunHandoverOffers calls offerLeadership in each round in which at most half of the servers, or too few failure domains
// for a write, are up, until the term ends.
// The offer has the result of the probe that followers use, because a server can also be down for its disk.
func (r *Registry) RunHandoverOffers(offerLeadership func(metastore.HandoverOffer)) {
	for round := uint64(0); contexttime.Sleep(r.ctx, reachabilityTimeout); round++ {
		var addresses []string
		upCount, upDomains := 0, domainSet{}
		for _, view := range r.ListViews() {
			if !view.IsReplaced {
				addresses = append(addresses, view.ControlAddress)
			}
			if view.State == recovery.ServerUp {
				upCount++
				upDomains[view.FailureDomain] = true
			}
		}
		if 2*upCount > len(addresses) && len(upDomains) >= recovery.MinimumMirrorCount && r.AcceptsChanges() {
			continue
		}
		for _, view := range r.ListDedicatedWitnesses() {
			if !view.IsReplaced && view.Policy != PolicyDead {
				addresses = append(addresses, view.ControlAddress)
			}
			if view.State == recovery.ServerUp {
				upCount++
			}
		}
		if count := max(upCount, CountReachableServers(r.ctx, r.config.TLS, addresses)); count < len(addresses) && r.ctx.Err() == nil {
			offerLeadership(metastore.HandoverOffer{Round: round, Addresses: addresses, ReachableCount: count})
		}
	}
}
