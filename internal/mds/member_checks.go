package mds

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// Together, both are shorter than the time for which empty metadata waits for announcements before it serves.
const (
	memberCheckInterval = 250 * time.Millisecond
	memberCheckTimeout  = 500 * time.Millisecond
)

// announceToUnreachableMember sends the announcement of a data server to the member with id while it has no Raft link.
//
// The first member of a cluster that has grown can start with an empty directory and its former settings, and so as
// a new cluster. An announcement stops it, but data servers send none while a leader probes them.
func (s *service) announceToUnreachableMember(id uint64) {
	for contexttime.Sleep(s.ctx, memberCheckInterval) {
		member, isMember := s.config.findMember(id)
		if !isMember || s.config.getMembership().Version == 0 || s.store.IsReachable(id) {
			continue
		}
		identity, found := s.registry.FindOnlineIdentity()
		if !found {
			continue
		}
		client := admin.NewClient(admin.ClientConfig{Addresses: []string{member.AdminAddress}, TLS: s.config.Key.ClientTLSConfig()})
		ctx, cancel := context.WithTimeout(s.ctx, memberCheckTimeout)
		_ = client.Announce(ctx, identity) // The member is usually down, and a new cluster refuses the call.
		cancel()
		client.Close()
	}
}
