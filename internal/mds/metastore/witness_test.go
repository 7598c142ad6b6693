package metastore

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// testWitnesses holds the records of any number of witnesses in memory.
type testWitnesses struct {
	mutex      sync.Mutex
	recordByID map[uint64]witness.Record
	downIDs    []uint64
}

func (w *testWitnesses) mergeRecord(_ context.Context, target Witness, update witness.Record) (witness.Record, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.Contains(w.downIDs, target.ID) {
		return witness.Record{}, syscall.ECONNREFUSED
	}
	if w.recordByID == nil {
		w.recordByID = map[uint64]witness.Record{}
	}
	w.recordByID[target.ID] = update.Merge(w.recordByID[target.ID])
	return w.recordByID[target.ID], nil
}

func (w *testWitnesses) setDown(ids ...uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.downIDs = ids
}

// startWithWitnesses is startAll with the witnesses 1, 2 and 3.
func (c *testCluster) startWithWitnesses() (uint64, *Leader) {
	id, leader := c.startAll()
	require.NoError(c.t, leader.SetWitnesses(newTestContext(c.t), []Witness{{ID: 1}, {ID: 2}, {ID: 3}}))
	// The log frame of this entry records that the witness set is committed.
	commitValue(c.t, leader, "a", "0")
	c.waitUntilCaughtUp(leader, testMemberIDs...)
	return id, leader
}

func TestEveryWitnessReadIncludesEveryWrite(t *testing.T) {
	for count := range 10 {
		set := make(witnessSet, count)
		require.Greater(t, set.getReadQuorum()+set.getWriteQuorum(), count)
		if count >= 3 {
			require.Less(t, max(set.getReadQuorum(), set.getWriteQuorum()), count)
		}
	}
}

func TestTwoCompleteMembersServeAfterAPowerLossUnderLoad(t *testing.T) {
	for _, rolledBack := range []string{"none", "leader", "follower"} {
		t.Run("rolled back "+rolledBack, func(t *testing.T) {
			c := newTestCluster(t, 1)
			id, leader := c.startWithWitnesses()
			followerID, lostID := getOtherIDs(id)
			leaderDisk, followerDisk := c.copyDisk(id), c.copyDisk(followerID)
			c.witnesses.setDown(1)
			c.crashMembers(lostID)
			commitValue(t, leader, "a", "1")
			stop := c.load.startWriters(t, leader)
			c.load.waitForProgress(t, 100)
			c.crashMembers(id, followerID)
			stop()
			switch rolledBack {
			case "leader":
				c.members[id].disk = leaderDisk
			case "follower":
				c.members[followerID].disk = followerDisk
			}
			c.witnesses.setDown(2)
			c.startMembers(id, followerID)
			_, leader = c.awaitNewLeader()
			requireValue(t, leader, "a", "1")
			c.startMembers(lostID)
			c.waitUntilCaughtUp(leader, testMemberIDs...)
		})
	}
}

func TestOldDiskFormsNoQuorumWithAnExcludedMember(t *testing.T) {
	c := newTestCluster(t, 1)
	holderID, leader := c.startWithWitnesses()
	damagedID, laggingID := getOtherIDs(holderID)
	// The old disk knows only witnesses that never learn of the exclusion.
	disk := c.copyDisk(damagedID)
	require.NoError(t, leader.SetWitnesses(newTestContext(t), []Witness{{ID: 4}, {ID: 5}, {ID: 6}}))
	c.waitUntilCaughtUp(leader, laggingID)
	c.witnesses.setDown(4)
	c.crashMembers(laggingID)
	commitValue(t, leader, "a", "1")
	c.crashMembers(holderID, damagedID)
	c.members[damagedID].disk = disk
	c.witnesses.setDown(5)
	c.startMembers(damagedID, laggingID)
	c.requireNoNewLeader()
	require.Equal(t, RoleWaiting, c.members[damagedID].store.GetStatus().Role)

	c.startMembers(holderID)
	_, leader = c.awaitNewLeader()
	requireValue(t, leader, "a", "1")
}

func TestTwoMembersCommitOnlyAfterTheWitnessesKnow(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	_, lostID := getOtherIDs(id)
	waitUntil(t, "the member is not excluded", func() bool {
		statuses, err := c.members[id].store.GetPeerStatuses(t.Context())
		return err == nil && statuses[lostID].IsCaughtUp
	})
	c.witnesses.setDown(1, 2)
	c.crashMembers(lostID)
	submitValue(leader, "a", "1")
	requireNotDurable(t, leader)
	waitUntil(t, "the leader stops proposing", func() bool {
		submitValue(leader, "a", "1")
		return c.members[id].store.node.getReport().Last.Index >= leader.GetCommittedIndex()+maxUncommittedCount
	})
	c.witnesses.setDown(1)
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
}

func TestElectionWithoutWitnessesNeedsEveryMember(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("empty ", isEmpty), func(t *testing.T) {
			c := newTestCluster(t, 1)
			id, _ := c.startWithWitnesses()
			c.witnesses.setDown(1, 2, 3)
			c.crashMembers(id)
			c.requireNoNewLeader()
			for _, otherID := range testMemberIDs {
				if otherID != id {
					require.NotEqual(t, RoleLeader, c.members[otherID].store.GetStatus().Role)
				}
			}
			if isEmpty {
				c.members[id].disk = vfs.NewCrashableMem()
			}
			c.startMembers(id)
			c.awaitNewLeader()
		})
	}
}

func TestCertifiedMemberCannotVoteInAWitnessedTerm(t *testing.T) {
	const incarnation = 77
	a := &admission{peerIDs: []uint64{2, 3}, floorsByPeer: map[uint64]memberReport{}}
	a.recordReport(2, memberReport{Term: 5, Certificate: certificate{Incarnation: incarnation, ElectionTerm: 7}})
	own := memberState{Identity: identity{MemberID: 1}, Term: 5}
	_, err := a.tryJoin(own, entryID{}, incarnation+2)
	require.ErrorContains(t, err, "members [3]", "certificate of another incarnation")
	state, err := a.tryJoin(own, entryID{}, incarnation)
	require.NoError(t, err)
	require.Equal(t, [2]uint64{7, 1}, [2]uint64{state.Term, state.Vote})
}

func TestIntactMemberServesWithAnExcludedOne(t *testing.T) {
	for _, survivor := range []string{"leader", "follower", "old follower"} {
		t.Run(survivor, func(t *testing.T) {
			c := newTestCluster(t, 1)
			survivorID, leader := c.startWithWitnesses()
			lostID, laggingID := getOtherIDs(survivorID)
			c.crashMembers(laggingID)
			commitValue(t, leader, "a", "1")
			disk := c.copyDisk(lostID)
			// The excluded member never learns of these witnesses.
			require.NoError(t, leader.SetWitnesses(newTestContext(t), []Witness{{ID: 4}, {ID: 5}, {ID: 6}}))
			stop := c.load.startWriters(t, leader)
			c.load.waitForProgress(t, 100)
			c.crashMembers(survivorID, lostID)
			stop()
			if survivor != "leader" {
				survivorID, lostID = lostID, survivorID
			}
			if survivor == "old follower" {
				c.members[survivorID].disk = disk
			}
			c.witnesses.setDown(1, 4)
			c.startMembers(survivorID, laggingID)
			if survivor == "old follower" {
				c.requireNoNewLeader()
				c.startMembers(lostID)
			}
			_, leader = c.awaitNewLeader()
			requireValue(t, leader, "a", "1")
		})
	}
}

func TestLeaderCommitsNothingBeyondTheBoundAfterALaterTermIsWitnessed(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	_, laggingID := getOtherIDs(id)
	c.crashMembers(laggingID)
	commitValue(t, leader, "a", "1")
	for _, target := range []Witness{{ID: 1}, {ID: 2}} {
		_, err := c.witnesses.mergeRecord(t.Context(), target, witness.Record{ElectionTerm: leader.Term() + 1})
		require.NoError(t, err)
	}
	submitValue(leader, "a", "2")
	require.ErrorIs(t, leader.WaitDurable(newTestContext(t)), ErrNotLeader)
	c.awaitNewLeader()
}

func TestTwoMembersKeepCommittingWhileTheWitnessesFailInTurn(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	_, lostID := getOtherIDs(id)
	c.crashMembers(lostID)
	commitValue(t, leader, "a", "1")
	c.witnesses.setDown(1)
	waitUntil(t, "the exclusion has no bound", func() bool {
		commitValue(t, leader, "a", "2")
		record, err := c.witnesses.mergeRecord(t.Context(), Witness{ID: 3}, witness.Record{})
		return err == nil && record.Exclusion.MaxIndex == 0
	})
	commitValue(t, leader, "a", "3")
	c.witnesses.setDown(1, 2, 3)
	commitValue(t, leader, "a", "4")
}
