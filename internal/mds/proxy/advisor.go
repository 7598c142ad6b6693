package proxy

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/route"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// See journal/forwarders.md for these values.
const (
	// MinClientCount is the number of clients from which a cluster uses forwarders.
	MinClientCount = 144
	// clientsPerForwarder balances two costs. More make a forwarder slow for its clients and for the
	// writers of its objects. Fewer cost the leader packets and CPU time.
	clientsPerForwarder = 64
	// maxDirectClientCount is about the number of active clients that the leader serves directly.
	maxDirectClientCount = 48
	// MinForwarderCount keeps the forwarders from being fewer than the members that they relieve.
	MinForwarderCount = 3
	// busyPeriod spans several queries of each active client, so that none returns to a busy leader.
	busyPeriod = 3 * route.QueryInterval
	// selectionLifetime is how long one selection of forwarders is reused.
	selectionLifetime = 100 * time.Millisecond
)

// AdvisorConfig describes the cluster to an Advisor.
type AdvisorConfig struct {
	ClusterID uint64
	// LeaderAddress is the NFS address of this member.
	LeaderAddress string
	// ListMembers returns route.Advice.Members. It may be nil.
	ListMembers func() []string
	// CountClients includes those that have yet to reconnect, so that a failover does not change the advice.
	CountClients func() int
	// ListDataServers returns the NFS addresses of the usable data servers, in the same order in every term.
	ListDataServers func() []string
}

// Advisor tells clients where to connect, for one leadership term.
//
// The shortest route is a direct connection, which the leader offers while few clients are
// active. The idle clients of a large cluster wait at the forwarders, because they may all start at once.
type Advisor struct {
	config AdvisorConfig
	// activeQueries has a token for each query of maxDirectClientCount active clients. It
	// thus detects a busy cluster without any cost on the path of an NFS request.
	activeQueries *rate.Limiter

	mutex         sync.Mutex
	busyUntil     time.Time
	forwarders    []string
	selectionTime time.Time
}

// NewAdvisor returns an Advisor that regards the cluster as idle.
func NewAdvisor(config AdvisorConfig) *Advisor {
	// The interval of a client is random, with a mean of three quarters of its limit.
	queryRate := rate.Every(route.QueryInterval * 3 / 4 / maxDirectClientCount)
	return &Advisor{config: config, activeQueries: rate.NewLimiter(queryRate, maxDirectClientCount)}
}

// NewProgram returns the RPC program for a connection from host.
func (a *Advisor) NewProgram(host netip.Addr) rpc.Program {
	return rpc.Program{Number: route.Program, Version: route.Version, Handler: func(_ context.Context, request *rpc.Request) {
		var query route.Query
		if request.Procedure != route.ProcedureGetAdvice {
			request.Reject(rpc.ErrProcedureUnavailable)
		} else if request.Decode(&query) {
			request.Reply(a.getAdvice(time.Now(), host, query))
		}
	}}
}

func (a *Advisor) getAdvice(now time.Time, host netip.Addr, query route.Query) *route.Advice {
	advice := &route.Advice{Identity: fmt.Sprintf("%016x/%s", a.config.ClusterID, host)}
	if a.config.ListMembers != nil {
		advice.Members = a.config.ListMembers()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if query.IsActive && !a.activeQueries.AllowN(now, 1) {
		a.busyUntil = now.Add(busyPeriod)
	}
	if now.Sub(a.selectionTime) >= selectionLifetime {
		a.forwarders = a.selectForwarders()
		a.selectionTime = now
	}
	isBusy := now.Before(a.busyUntil)
	switch {
	case len(a.forwarders) > 0 && (isBusy || !query.IsActive):
		advice.Forwarders = a.forwarders
	case !isBusy || host.IsLoopback():
		// A follower on the leader's own host would take no packets off that host.
		advice.Leader = a.config.LeaderAddress
	}
	return advice
}

// selectForwarders returns at most one data server of each host, or nil for a small cluster.
func (a *Advisor) selectForwarders() (addresses []string) {
	clientCount := a.config.CountClients()
	if clientCount < MinClientCount {
		return nil
	}
	limit := min(max(clientCount/clientsPerForwarder, MinForwarderCount), route.MaxForwarderCount)
	isSelectedByHost := map[netip.Addr]bool{}
	for _, address := range a.config.ListDataServers() {
		endpoint, err := netip.ParseAddrPort(address)
		if err == nil && len(addresses) < limit && !isSelectedByHost[endpoint.Addr()] {
			isSelectedByHost[endpoint.Addr()] = true
			addresses = append(addresses, address)
		}
	}
	if len(addresses) < MinForwarderCount {
		return nil
	}
	return addresses
}
