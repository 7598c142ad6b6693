package metastore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// testWitnesses holds the records of any number of witnesses in memory.
type testWitnesses struct {
	mutex      sync.Mutex
	recordByID map[uint64]witness.Record
	downIDs    []uint64
	// slowID is that of a witness whose calls take 50 ms, or 0.
	slowID atomic.Uint64
	// storesOnlyBase makes them data servers of release ca1c134a.
	storesOnlyBase bool
}

func (w *testWitnesses) mergeRecord(_ context.Context, target quorum.Witness, update witness.Record) (witness.Reply, error) {
	if target.ID == w.slowID.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if slices.Contains(w.downIDs, target.ID) {
		return witness.Reply{}, syscall.ECONNREFUSED
	}
	if w.recordByID == nil {
		w.recordByID = map[uint64]witness.Record{}
	}
	if w.storesOnlyBase {
		update.Tail.Entries = nil
	}
	previous := w.recordByID[target.ID]
	w.recordByID[target.ID], _ = previous.Merge(update)
	return witness.MakeReply(previous, update), nil
}

func (w *testWitnesses) getTail(id uint64) witness.Tail {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.recordByID[id].Tail
}

// setWitnesses gives each witness its own failure domain.
func setWitnesses(t *testing.T, leader *Leader, ids ...uint64) {
	set := quorum.Set{DomainCount: 2}
	for _, id := range ids {
		set.Witnesses = append(set.Witnesses, quorum.Witness{ID: id, Name: fmt.Sprint("ds", id), FailureDomain: fmt.Sprint(id)})
	}
	require.NoError(t, leader.SetWitnesses(newTestContext(t), set, nil))
}

func startWitnessWait(leader *Leader, endsInOutage bool) <-chan error {
	result := make(chan error, 1)
	leader.RunAfterWitnessed(endsInOutage, func(err error) { result <- err })
	return result
}

func acknowledgeValue(t *testing.T, leader *Leader, key, value string) {
	commitValue(t, leader, key, value)
	require.NoError(t, <-startWitnessWait(leader, false))
}

func (w *testWitnesses) setDown(ids ...uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.downIDs = ids
}

// startWithWitnesses is startAll with the witnesses 1, 2 and 3.
func (c *testCluster) startWithWitnesses() (uint64, *Leader) {
	id, leader := c.startAll()
	setWitnesses(c.t, leader, 1, 2, 3)
	// The log frame of this entry records that the witness set is committed.
	commitValue(c.t, leader, "a", "0")
	c.waitUntilCaughtUp(leader, testMemberIDs...)
	return id, leader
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

func TestOldDiskFormsNoQuorumWithItsFormerWitnesses(t *testing.T) {
	c := newTestCluster(t, 1)
	holderID, leader := c.startWithWitnesses()
	damagedID, laggingID := getOtherIDs(holderID)
	// The old disk knows only witnesses that never learn of the later commits.
	disk := c.copyDisk(damagedID)
	setWitnesses(t, leader, 4, 5, 6)
	c.waitUntilCaughtUp(leader, laggingID)
	c.witnesses.setDown(4)
	c.crashMembers(laggingID)
	commitValue(t, leader, "a", "1")
	commitValue(t, leader, "b", "1") // The witnesses could replay only this entry.
	c.crashMembers(holderID, damagedID)
	c.members[damagedID].disk = disk
	c.witnesses.setDown(5)
	c.startMembers(damagedID, laggingID)
	c.requireNoNewLeader()
	c.waitUntilBlocked("start the third member", damagedID, laggingID)

	c.startMembers(holderID)
	_, leader = c.awaitNewLeader()
	requireValue(t, leader, "a", "1")
}

func TestTwoMembersCommitOnlyAfterTheWitnessesKnow(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	_, lostID := getOtherIDs(id)
	waitUntil(t, "the member has caught up", func() bool {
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

func TestIntactMemberServesWithALaggingOne(t *testing.T) {
	for _, survivor := range []string{"leader", "follower", "old follower"} {
		t.Run(survivor, func(t *testing.T) {
			c := newTestCluster(t, 1)
			survivorID, leader := c.startWithWitnesses()
			lostID, laggingID := getOtherIDs(survivorID)
			c.crashMembers(laggingID)
			commitValue(t, leader, "a", "1")
			disk := c.copyDisk(lostID)
			// The lagging member never learns of these witnesses.
			setWitnesses(t, leader, 4, 5, 6)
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

func TestTwoMembersCommitNothingAfterALaterTermIsWitnessed(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	_, laggingID := getOtherIDs(id)
	c.crashMembers(laggingID)
	commitValue(t, leader, "a", "1")
	for _, target := range []quorum.Witness{{ID: 1}, {ID: 2}} {
		_, err := c.witnesses.mergeRecord(t.Context(), target, witness.Record{ElectionTerm: leader.Term() + 1})
		require.NoError(t, err)
	}
	submitValue(leader, "a", "2")
	require.ErrorIs(t, leader.WaitDurable(newTestContext(t)), ErrNotLeader)
	c.awaitNewLeader()
}

// waitUntilBlocked waits until one of the members has a wait reason that contains expected.
func (c *testCluster) waitUntilBlocked(expected string, ids ...uint64) {
	waitUntil(c.t, "a member reports: "+expected, func() bool {
		return slices.ContainsFunc(ids, func(id uint64) bool { return strings.Contains(c.members[id].store.GetStatus().WaitReason, expected) })
	})
}

func TestRestartedMembersElectNobodyInAWitnessedTerm(t *testing.T) {
	c := newTestCluster(t, 1)
	_, leader := c.startWithWitnesses()
	c.crashMembers(testMemberIDs...)
	usedTerm := leader.Term() + 5
	_, err := c.witnesses.mergeRecord(t.Context(), quorum.Witness{ID: 1}, witness.Record{ElectionTerm: usedTerm})
	require.NoError(t, err)
	c.witnesses.setDown(2)
	c.startMembers(1, 2)
	_, leader = c.awaitNewLeader()
	require.Greater(t, leader.Term(), usedTerm)
}

func TestOldDiskConfirmsNoReadOfADeposedLeader(t *testing.T) {
	c := newTestCluster(t, 1)
	oldID, oldLeader := c.startWithWitnesses()
	damagedID, holderID := getOtherIDs(oldID)
	disk := c.copyDisk(damagedID)
	c.members[oldID].isIsolated.Store(true)
	resume := c.pauseMember(oldID)
	_, leader := c.awaitNewLeader()
	acknowledgeValue(t, leader, "a", "1")
	c.crashMembers(damagedID, holderID)
	c.witnesses.setDown(1, 2, 3)
	c.members[damagedID].disk = disk
	c.members[oldID].isIsolated.Store(false)
	c.startMembers(damagedID)
	resume()
	waitUntil(t, "the old disk follows the deposed leader, or that has given up", func() bool {
		return c.members[damagedID].store.GetStatus().LeaderID == oldID || c.members[oldID].store.GetStatus().Role != RoleLeader
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, oldLeader.WaitDurable(ctx))
	confirmation := make(chan error, 1)
	oldLeader.RunAfterConfirmed(func(err error) { confirmation <- err })
	time.Sleep(4 * heartbeatTicks * tickInterval)
	c.witnesses.setDown()
	require.ErrorIs(t, <-confirmation, ErrNotLeader)
}

func TestEitherOfTwoDomainsLetsTwoRunningMembersContinue(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startAll()
	setWitnesses(t, leader, 1, 2)
	c.waitUntilCaughtUp(leader, testMemberIDs...)
	c.witnesses.setDown(1)
	c.crashMembers(id)
	_, leader = c.awaitNewLeader()
	commitValue(t, leader, "a", "1")

	heldWait, interruptedWait := startWitnessWait(leader, false), startWitnessWait(leader, true)
	leader.SetWitnessOutage(true)
	require.ErrorIs(t, <-interruptedWait, ErrWitnessOutage)
	require.Empty(t, heldWait)
	c.witnesses.setDown()
	require.NoError(t, <-heldWait)
}

func TestWitnessesGetAnEntryBeforeAnyMemberHasSyncedIt(t *testing.T) {
	c := newTestCluster(t, 1)
	_, leader := c.startWithWitnesses()
	var openGates []func()
	for _, id := range testMemberIDs {
		openGates = append(openGates, c.members[id].syncGate.closeGate(t))
	}
	submitValue(leader, "a", "proposed")
	waitUntil(t, "a witness has the entry", func() bool {
		return slices.ContainsFunc(c.witnesses.getTail(1).Entries, func(entry witness.Entry) bool { return strings.Contains(string(entry.Data), "proposed") })
	})
	// The witnesses stop at the instant of the copy too, or they would learn that the members have synced the entry.
	c.witnesses.setDown(1, 2, 3)
	disks := c.copyDisks()
	for _, openGate := range openGates {
		openGate()
	}
	c.crashMembers(testMemberIDs...)
	c.witnesses.setDown()
	// The crash at that instant must not be taken for a rollback.
	c.startWithDisks(disks)
	_, leader = c.awaitNewLeader()
	requireValue(t, leader, "a", "proposed")
}

func (c *testCluster) copyDisks() (disks []*vfs.MemFS) {
	for _, id := range testMemberIDs {
		disks = append(disks, c.copyDisk(id))
	}
	return disks
}

func (c *testCluster) restartWithDisks(disks []*vfs.MemFS) {
	c.crashMembers(testMemberIDs...)
	c.startWithDisks(disks)
}

func (c *testCluster) startWithDisks(disks []*vfs.MemFS) {
	for index, id := range testMemberIDs {
		c.members[id].disk = disks[index]
	}
	c.startMembers(testMemberIDs...)
}

func TestRollbackOfAllMembersBeyondTheTailStopsOne(t *testing.T) {
	for name, values := range map[string][]string{
		"two entries": {"1", "2"}, "entry beyond the limit": {strings.Repeat("1", witness.MaxTailBytes)}, "earlier release": {"1"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.witnesses.storesOnlyBase = name == "earlier release"
			_, leader := c.startWithWitnesses()
			disks := c.copyDisks()
			for _, value := range values {
				acknowledgeValue(t, leader, "a", value)
			}
			c.restartWithDisks(disks)
			waitUntil(t, "a member refuses to serve", func() bool {
				return slices.ContainsFunc(testMemberIDs, func(id uint64) bool { return errors.Is(c.members[id].store.Err(), ErrOutdated) })
			})
			c.requireNoNewLeader()
		})
	}
}

func TestStartWaitsForWitnessesUnlessTheyAreLost(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		t.Run(fmt.Sprint("lost ", isLost), func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.startWithWitnesses()
			c.witnesses.setDown(1, 2)
			c.crashMembers(testMemberIDs...)
			c.startMembers(testMemberIDs...)
			c.waitUntilBlocked("[ds1, ds2] do not answer; start them, or declare them dead", testMemberIDs...)
			c.requireNoNewLeader()
			if isLost {
				var candidateID uint64
				waitUntil(t, "a candidate is named", func() bool {
					candidateID = c.members[1].store.GetStatus().BlockedCandidateID
					return candidateID != 0
				})
				c.members[candidateID].store.ResumeCampaign(map[uint64]quorum.Loss{1: quorum.DeclaredDead, 2: quorum.Erased})
			} else {
				c.witnesses.setDown(1)
			}
			_, leader := c.awaitNewLeader()
			requireValue(t, leader, "a", "0")
		})
	}
}

func TestMemberListsItsWitnessesWithoutACampaign(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startWithWitnesses()
	c.crashMembers(testMemberIDs...)
	c.startMembers(1)
	witnesses, err := c.members[1].store.ListRequiredWitnesses(t.Context())
	require.NoError(t, err)
	require.Len(t, witnesses, 3)
}

func TestRunningWitnessThatIsDeclaredDeadStoresItsRetirement(t *testing.T) {
	c := newTestCluster(t, 1)
	_, leader := c.startAll()
	setWitnesses(t, leader, 1, 2)
	next, previousIndex := leader.GetWitnessConfig().Current, leader.GetCommittedIndex()
	next.Witnesses = next.Witnesses[:1]
	c.witnesses.slowID.Store(2)
	require.NoError(t, leader.SetWitnesses(newTestContext(t), next, map[uint64]quorum.Loss{2: quorum.DeclaredDead}))
	require.Greater(t, c.witnesses.getTail(2).GetLast().Index, previousIndex)
}
