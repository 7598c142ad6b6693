package metastore

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
)

func TestNewClusterFormsOnlyWithAllMembers(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startMembers(1, 2)
	waitUntil(t, "member 1 waits only for member 3", func() bool {
		status := c.members[1].store.GetStatus()
		return status.Role == RoleWaiting && strings.Contains(status.WaitReason, "members [3]")
	})
	c.requireNoNewLeader()
	c.startMembers(3)
	id, leader := c.awaitNewLeader()
	c.waitUntilCaughtUp(leader, testMemberIDs...)
	require.Equal(t, id, c.members[3].store.GetStatus().LeaderID)
}

func TestMemberWithAnotherKeyIsNotAdmitted(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startMembers(1, 2)
	otherKey := clusterkey.Generate()
	c.serverTLS, c.clientTLS = otherKey.ServerTLSConfig(), otherKey.ClientTLSConfig()
	c.startMembers(3)
	c.requireNoNewLeader()
}

func TestIsolatedLeaderConfirmsNothingAndItsBatchNeverCommits(t *testing.T) {
	c := newTestCluster(t, 1)
	oldID, oldLeader := c.startAll()
	c.members[oldID].isIsolated.Store(true)
	requireNotDurable(t, oldLeader)
	submitValue(oldLeader, "lost", "1")
	_, leader := c.awaitNewLeader()
	require.ErrorIs(t, oldLeader.WaitDurable(newTestContext(t)), ErrNotLeader)

	c.members[oldID].isIsolated.Store(false)
	submitValue(oldLeader, "late", "1")
	c.load.runBatches(t, leader, 5)
	c.waitUntilCaughtUp(leader, oldID)
	for _, key := range []string{"lost", "late"} {
		requireValue(t, leader, key, "")
		_, found, err := c.members[oldID].store.applier.applied.getValue().database.getValue([]byte(key))
		require.NoError(t, err)
		require.False(t, found)
	}
}

func TestPausedLeaderFailsWaitDurableAfterItsSuccessorIsElected(t *testing.T) {
	c := newTestCluster(t, 1)
	oldID, oldLeader := c.startAll()
	commitValue(t, oldLeader, "a", "old")
	resume := c.pauseMember(oldID)
	_, leader := c.awaitNewLeader()
	commitValue(t, leader, "a", "new")

	requireValue(t, oldLeader, "a", "old")
	requireNotDurable(t, oldLeader)
	resume()
	require.ErrorIs(t, oldLeader.WaitDurable(newTestContext(t)), ErrNotLeader)
	_, _, err := oldLeader.Get([]byte("a"))
	require.ErrorIs(t, err, ErrNotLeader)
}

func TestWaitDurableWithoutBatchesWritesNoEntry(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startAll()
	// An untrusted member makes the leader write an entry.
	waitUntil(t, "the leader trusts both followers", func() bool {
		statuses, err := c.members[id].store.GetPeerStatuses(t.Context())
		firstID, secondID := getOtherIDs(id)
		return err == nil && statuses[firstID].IsCaughtUp && statuses[secondID].IsCaughtUp
	})
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
	index := leader.GetCommittedIndex()
	for range 100 {
		require.NoError(t, leader.WaitDurable(newTestContext(t)))
	}
	require.Equal(t, index, leader.GetCommittedIndex())
}

func TestSlowDisksAndAnIsolatedFollowerCauseNoElection(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startAll()
	followerID, isolatedID := getOtherIDs(id)
	c.members[isolatedID].isIsolated.Store(true)
	openLeaderGate, openFollowerGate := c.members[id].syncGate.closeGate(t), c.members[followerID].syncGate.closeGate(t)
	submitValue(leader, "a", "1")
	c.requireNoNewLeader()
	openLeaderGate()
	requireNotDurable(t, leader)
	openFollowerGate()
	c.members[isolatedID].isIsolated.Store(false)
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
	c.waitUntilCaughtUp(leader, isolatedID)
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
}

func TestLeaderWithAHungDiskIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1)
	c.stallTimeout = time.Second
	oldID, oldLeader := c.startAll()
	openGate := c.members[oldID].syncGate.closeGate(t)
	commitValue(t, oldLeader, "a", "1")
	_, leader := c.awaitNewLeader()
	requireValue(t, leader, "a", "1")
	openGate()
	c.waitUntilCaughtUp(leader, oldID)
}

func TestFollowerWithEmptyOrOldDiskCatchesUpWithoutAnElection(t *testing.T) {
	// 3 batches fit into the retained log, and 300 require a snapshot.
	for _, batchCount := range []uint64{3, 300} {
		for _, isEmpty := range []bool{true, false} {
			t.Run(fmt.Sprintf("batches %d empty %t", batchCount, isEmpty), func(t *testing.T) {
				c := newTestCluster(t, 1)
				id, leader := c.startAll()
				replacedID, otherID := getOtherIDs(id)
				disk := c.copyDisk(replacedID)
				if isEmpty {
					disk = vfs.NewCrashableMem()
				}
				c.load.runBatches(t, leader, batchCount)
				c.waitUntilCaughtUp(leader, replacedID)
				c.crashMembers(replacedID)
				c.members[replacedID].disk = disk
				c.startMembers(replacedID)
				c.waitUntilCaughtUp(leader, replacedID)

				// Only the replaced member gets this batch, so it must be the next leader.
				c.members[otherID].isIsolated.Store(true)
				commitValue(t, leader, "a", "1")
				c.crashMembers(id)
				c.members[otherID].isIsolated.Store(false)
				_, leader = c.awaitNewLeader()
				requireValue(t, leader, "a", "1")
			})
		}
	}
}

func TestFollowerWithOldDiskCatchesUpInSeveralMessages(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startAll()
	replacedID, _ := getOtherIDs(id)
	c.waitUntilCaughtUp(leader, replacedID)
	disk := c.copyDisk(replacedID)
	commitValue(t, leader, "small", "1")
	commitValue(t, leader, "large", string(make([]byte, maxAppendBytes)))
	c.waitUntilCaughtUp(leader, replacedID)
	c.crashMembers(replacedID)
	c.members[replacedID].disk = disk
	c.startMembers(replacedID)
	c.waitUntilCaughtUp(leader, replacedID)
}

// loseOneOfTwoCopies commits key "a" on two members, stops all three, and gives one of the two an
// empty or old disk.
func loseOneOfTwoCopies(c *testCluster, isEmpty bool) (holderID, damagedID, laggingID uint64) {
	holderID, leader := c.startAll()
	damagedID, laggingID = getOtherIDs(holderID)
	disk := c.copyDisk(damagedID)
	if isEmpty {
		disk = vfs.NewCrashableMem()
	}
	c.crashMembers(laggingID)
	commitValue(c.t, leader, "a", "1")
	c.crashMembers(holderID, damagedID)
	c.members[damagedID].disk = disk
	return holderID, damagedID, laggingID
}

func TestEmptyOrOldDiskFormsNoQuorumWithALaggingMember(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprint("empty ", isEmpty), func(t *testing.T) {
			c := newTestCluster(t, 1)
			holderID, damagedID, laggingID := loseOneOfTwoCopies(c, isEmpty)
			c.startMembers(damagedID, laggingID)
			c.requireNoNewLeader()

			// The holder reports its log to the others but casts no vote.
			c.members[holderID].isIsolated.Store(true)
			c.startMembers(holderID)
			resume := c.pauseMember(holderID)
			c.members[holderID].isIsolated.Store(false)
			waitUntil(t, "the damaged member has the holder's report", func() bool {
				return c.members[damagedID].store.GetStatus().Role == RoleCatchingUp
			})
			c.requireNoNewLeader()
			require.Equal(t, RoleCatchingUp, c.members[damagedID].store.GetStatus().Role)

			resume()
			id, leader := c.awaitNewLeader()
			require.Equal(t, holderID, id)
			requireValue(t, leader, "a", "1")
			c.waitUntilCaughtUp(leader, testMemberIDs...)
		})
	}
}

func TestReplacedMemberThatReportsCaughtUpVotesAfterACrash(t *testing.T) {
	c := newTestCluster(t, 1)
	holderID, leader := c.startAll()
	firstID, secondID := getOtherIDs(holderID)
	c.crashMembers(firstID)
	c.members[firstID].disk = vfs.NewCrashableMem()
	c.startMembers(firstID)
	c.waitUntilCaughtUp(leader, firstID)
	c.crashMembers(firstID)

	commitValue(t, leader, "a", "1")
	c.crashMembers(holderID, secondID)
	c.members[secondID].disk = vfs.NewCrashableMem()
	c.startMembers(testMemberIDs...)
	_, leader = c.awaitNewLeader()
	requireValue(t, leader, "a", "1")
}

func TestTwoEmptyMembersElectNobody(t *testing.T) {
	c := newTestCluster(t, 1)
	holderID, _, laggingID := loseOneOfTwoCopies(c, true)
	c.members[holderID].disk = vfs.NewCrashableMem()
	c.startMembers(testMemberIDs...)
	c.requireNoNewLeader()
	require.Equal(t, RoleCatchingUp, c.members[laggingID].store.GetStatus().Role)
}

func TestRandomFaultsUnderLoadLoseNoAcknowledgedBatch(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newTestCluster(t, seed)
			id, leader := c.startAll()
			for range 8 {
				damagedID := 1 + c.random.Uint64N(3)
				disks := []*vfs.MemFS{nil, vfs.NewCrashableMem(), c.copyDisk(damagedID)}
				stop := c.load.startWriters(t, leader)
				c.load.waitForProgress(t, 1+c.random.Uint64N(100))

				crashedIDs := testMemberIDs
				if c.random.IntN(2) == 0 {
					crashedIDs = []uint64{id}
					if damagedID != id {
						crashedIDs = append(crashedIDs, damagedID)
					}
				}
				c.crashMembers(crashedIDs...)
				stop()
				if disk := disks[c.random.IntN(len(disks))]; disk != nil {
					c.members[damagedID].disk = disk
				}
				c.startMembers(crashedIDs...)
				// A member that was elected between the two crashes resigns once it has seen both restarts.
				c.waitUntilCaughtUp(leader, crashedIDs...)
				id, leader = c.awaitNewLeader()

				stop = c.load.startWriters(t, leader)
				c.waitUntilCaughtUp(leader, testMemberIDs...)
				stop()
				require.NoError(t, leader.WaitDurable(newTestContext(t)))
				c.load.verifyContents(t, leader)
			}
		})
	}
}
