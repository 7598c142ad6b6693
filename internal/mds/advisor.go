package mds

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/proxy"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
)

func (s *service) newAdvisor() *proxy.Advisor {
	self, _ := s.config.findMember(s.config.MemberID)
	return proxy.NewAdvisor(proxy.AdvisorConfig{
		ClusterID: s.registry.GetClusterID(), LeaderAddress: self.NFSAddress, ListMembers: s.config.listStoredNFSAddresses,
		CountClients: s.sessions.CountRecordedClients, ListDataServers: s.listForwarderCandidates,
	})
}

// listForwarderCandidates orders the data servers by their random store IDs, which spreads the forwarders
// over the failure domains. It includes those that a new term has yet to reach, whose clients should stay.
func (s *service) listForwarderCandidates() (addresses []string) {
	views := s.registry.ListViews()
	slices.SortFunc(views, func(a, b *serverregistry.View) int { return cmp.Compare(a.Store, b.Store) })
	for _, view := range views {
		if view.Policy == serverregistry.PolicyActive && (view.State == recovery.ServerUp || view.State == recovery.ServerConnecting) {
			addresses = append(addresses, view.NFSAddress)
		}
	}
	return addresses
}
