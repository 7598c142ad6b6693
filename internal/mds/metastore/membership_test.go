package metastore

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func listTestMembers(vacantID uint64) (members []Member) {
	for _, id := range testMemberIDs {
		if members = append(members, Member{ID: id}); id != vacantID {
			members[id-1].AdminAddress, members[id-1].RaftAddress = "unused", fmt.Sprint(id)
		}
	}
	return members
}

func (c *testCluster) setMembers(leaderID uint64, leader *Leader, vacantID uint64) {
	previous, _ := c.members[leaderID].store.WatchMembership()
	if err := leader.SetMembers(previous, listTestMembers(vacantID)); !errors.Is(err, ErrMembersChanged) && !errors.Is(err, ErrRemoved) {
		require.NoError(c.t, err)
	}
}

func TestGrowthLosesNoCommitThroughCrashes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			c.singleMemberID = 1
			c.startMembers(1)
			_, leader := c.awaitNewLeader()
			setWitnesses(t, leader, 1, 2, 3)
			stop := c.load.startWriters(t, leader)
			c.load.waitForProgress(t, 500)
			c.setMembers(1, leader, 0)
			c.startMembers(2)
			for range 3 {
				ids := testMemberIDs[:1+c.random.IntN(2)]
				c.crashMembers(ids...)
				stop()
				c.startMembers(ids...)
				_, leader = c.awaitNewLeader()
				stop = c.load.startWriters(t, leader)
				c.load.waitForProgress(t, 100)
			}
			c.startMembers(3)
			waitUntil(t, "the first member stops to give the others their votes", func() bool { return errors.Is(c.members[1].store.Err(), ErrMembersChanged) })
			stop()
			ids := testMemberIDs[:1+c.random.IntN(3)]
			c.crashMembers(ids...)
			c.startMembers(ids...)
			id, leader := c.awaitNewLeader()
			c.waitUntilCaughtUp(leader, testMemberIDs...)

			c.crashMembers(getOtherIDs(id))
			submitValue(leader, "a", "1")
			require.ErrorIs(t, leader.WaitDurable(newTestContext(t)), ErrNotLeader)
			c.crashMembers(id)
			c.startMembers(2, 3)
			c.awaitNewLeader()
		})
	}
}

func TestNewMembersElectNobodyWithoutTheSoleVoter(t *testing.T) {
	c := newTestCluster(t, 1)
	c.singleMemberID = 1
	c.startMembers(1)
	_, leader := c.awaitNewLeader()
	setWitnesses(t, leader, 1, 2, 3)
	c.setMembers(1, leader, 0)
	c.crashMembers(1)
	c.startMembers(1)
	_, leader = c.awaitNewLeader()
	for _, id := range []uint64{2, 3} {
		c.startMembers(id)
		c.waitUntilCaughtUp(leader, id)
		c.crashMembers(id)
	}
	c.witnesses.setDown(1, 2, 3)
	commitValue(t, leader, "a", "1")
	c.crashMembers(1)
	c.witnesses.setDown()
	c.startMembers(2, 3)
	c.requireNoNewLeader()
}

func TestEmptiedMemberDoesNotBecomeTheSoleVoter(t *testing.T) {
	c := newTestCluster(t, 1)
	c.singleMemberID = 1
	c.startMembers(1)
	_, leader := c.awaitNewLeader()
	setWitnesses(t, leader, 1, 2, 3)
	c.setMembers(1, leader, 0)
	c.crashMembers(1)
	c.startMembers(1)
	_, leader = c.awaitNewLeader()
	c.startMembers(2)
	c.waitUntilCaughtUp(leader, 2)
	c.crashMembers(1)
	c.singleMemberID, c.members[1].disk = 0, vfs.NewCrashableMem()
	c.startMembers(1)
	c.requireNoNewLeader()
	require.NoError(t, c.members[1].store.Err())
	membership, _ := c.members[1].store.WatchMembership()
	require.Zero(t, membership.SoleVoterID)
}

func TestRemovedMemberFormsNoQuorum(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	remainingID, removedID := getOtherIDs(id)
	c.crashMembers(removedID)
	c.setMembers(id, leader, removedID)
	commitValue(t, leader, "a", "1")
	c.crashMembers(id)
	c.startMembers(removedID)
	c.requireNoNewLeader()

	c.crashMembers(removedID)
	c.startMembers(id)
	id, leader = c.awaitNewLeader()
	c.setMembers(id, leader, 0)
	c.members[removedID].disk = vfs.NewCrashableMem()
	c.startMembers(removedID)
	c.waitUntilCaughtUp(leader, removedID, remainingID)
	membership, _ := c.members[removedID].store.WatchMembership()
	require.True(t, slices.Equal(listTestMembers(0), membership.Members))
	c.crashMembers(id)
	_, leader = c.awaitNewLeader()
	requireValue(t, leader, "a", "1")
}
