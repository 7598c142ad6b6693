package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFollowerCampaignsOnlyIfItRepeatedlyReachesMoreServers(t *testing.T) {
	c := newTestCluster(t, 1)
	leaderID, leader := c.startAll()
	followerID, otherID := getOtherIDs(leaderID)
	follower := &c.members[followerID]
	round := uint64(0)
	offerToBoth := func() {
		for range 2 {
			c.members[leaderID].store.OfferLeadership(HandoverOffer{Round: round, ReachableCount: 1})
			round++
		}
	}

	c.members[otherID].reachableCount.Store(1)
	for index, reachableCount := range []int32{1, 1, 2, 1, 2, 0} {
		follower.reachableCount.Store(reachableCount)
		offerToBoth()
		waitUntil(t, "the follower has probed", func() bool { return int(follower.probeCount.Load()) > index })
	}
	c.requireNoNewLeader()

	follower.reachableCount.Store(2)
	offerToBoth()
	waitUntil(t, "the follower has probed", func() bool { return follower.probeCount.Load() == 7 })
	require.Equal(t, leader.Term(), follower.store.GetStatus().Term)
	waitUntil(t, "the term has ended", func() bool {
		offerToBoth()
		return follower.store.GetStatus().Term > leader.Term()
	})
	c.awaitNewLeader()
}
