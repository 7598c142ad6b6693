package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTwoMembersStoreTheCommitBeforeAnAcknowledgment(t *testing.T) {
	c := newTestCluster(t, 1)
	leaderID, leader := c.startWithWitnesses()
	followerID, lostID := getOtherIDs(leaderID)
	c.crashMembers(lostID)
	acknowledgeValue(t, leader, "a", "1")
	committedIndex := leader.GetCommittedIndex()
	c.crashMembers(leaderID, followerID)
	for _, id := range []uint64{leaderID, followerID} {
		c.startMembers(id)
		require.GreaterOrEqual(t, c.members[id].store.GetStatus().AppliedIndex, committedIndex, "member %d", id)
		c.crashMembers(id)
	}
}
