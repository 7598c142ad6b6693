package metastore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

const testTermPrefix = "term/"

func loadTestTerms(scan PrefixScan) (terms []TermRecord, err error) {
	err = scan([]byte(testTermPrefix), func(_, value []byte) error {
		terms = append(terms, TermRecord{})
		return json.Unmarshal(value, &terms[len(terms)-1])
	})
	return terms, err
}

// startTerm restarts two members with empty witnesses, and stores the record of their leader.
func (c *testCluster) startTerm(ids ...uint64) *Leader {
	c.witnesses.mutex.Lock()
	clear(c.witnesses.recordByID)
	c.witnesses.mutex.Unlock()
	c.load.lastTerm = 0
	c.startMembers(ids...)
	_, leader := c.awaitNewLeader()
	encoded, err := json.Marshal(TermRecord{leader.Term(), rand.Uint64(), leader.GetFirstIndex() - 1})
	require.NoError(c.t, err)
	commitValue(c.t, leader, fmt.Sprintf("%s%08d", testTermPrefix, leader.Term()), string(encoded))
	return leader
}

// Both histories start from the same disks, so they usually have the same term.
func TestDivergentMembersKeepTheirCommitsAndServeNothing(t *testing.T) {
	for name, otherEntryCount := range map[string]int{"shorter": 0, "longer": 20, "compacted": 400} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1)
			c.startWithWitnesses()
			c.crashMembers(testMemberIDs...)
			oldDisk := c.copyDisk(2)
			leader := c.startTerm(1, 2)
			for range 10 {
				acknowledgeValue(t, leader, "a", "saved")
			}
			c.crashMembers(1, 2)
			currentDisk := c.members[2].disk
			c.members[2].disk = oldDisk
			leader = c.startTerm(2, 3)
			for range otherEntryCount {
				commitValue(t, leader, "b", strings.Repeat("x", 8<<10))
			}
			waitUntil(t, "both members know the commits of the other history", func() bool {
				return min(c.members[2].store.GetStatus().CommittedIndex, c.members[3].store.GetStatus().CommittedIndex) >= leader.GetCommittedIndex()
			})

			c.startMembers(1)
			for _, id := range testMemberIDs {
				c.waitUntilBlocked("have committed different metadata", id)
			}
			require.ErrorIs(t, leader.WaitDurable(newTestContext(t)), ErrNotLeader)

			c.crashMembers(2, 3)
			c.members[2].disk, c.members[3].disk = currentDisk, vfs.NewCrashableMem()
			leader = c.startTerm(2, 3)
			c.waitUntilCaughtUp(leader, testMemberIDs...)
			value, _, err := c.members[1].store.applier.applied.getValue().database.getValue([]byte("a"))
			require.NoError(t, err)
			require.Equal(t, "saved", string(value))
		})
	}
}

func TestBackupOfDirectoryNeedsStoppedMemberAndHasItsLastEntry(t *testing.T) {
	openLeader := func(path string) (*Store, *Leader) {
		store, err := Open(Config{Directory: path})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, store.Close()) })
		leader, err := store.AwaitLeadership(newTestContext(t))
		require.NoError(t, err)
		return store, leader
	}
	path, restoredPath := t.TempDir(), filepath.Join(t.TempDir(), "restored")
	var backup bytes.Buffer
	require.ErrorContains(t, BackUpDirectory(t.Context(), restoredPath, &backup), "not the directory of a metadata member")
	require.NoDirExists(t, restoredPath)
	store, leader := openLeader(path)
	require.ErrorContains(t, BackUpDirectory(t.Context(), path, &backup), "another metadata server may be using")
	commitValue(t, leader, "a", "1")
	require.NoError(t, store.Close())
	require.NoError(t, BackUpDirectory(t.Context(), path, &backup))
	_, err := Restore(t.Context(), restoredPath, &backup, 0)
	require.NoError(t, err)
	_, leader = openLeader(restoredPath)
	requireValue(t, leader, "a", "1")
}

// Two restarted members without witnesses never have a leader, and their link carries no further summary.
func TestLeaderlessMemberFindsConflictThatItAppliesAfterTheSummary(t *testing.T) {
	c := newTestCluster(t, 1)
	c.startWithWitnesses()
	c.crashMembers(testMemberIDs...)
	c.witnesses.setDown(1, 2, 3)
	c.startMembers(2)
	waitUntil(t, "member 2 has applied an entry", func() bool { return c.members[2].store.applier.applied.getValue().id.Index > 0 })
	c.startMembers(1)
	member, hasSummary := c.members[1].store.node, make(chan bool, 1)
	waitUntil(t, "member 1 has compared the summary of member 2", func() bool {
		member.postEvent(func() { hasSummary <- member.peersByID[2].senderIncarnation != 0 })
		return <-hasSummary
	})
	require.NotContains(t, c.members[1].store.GetStatus().WaitReason, "different metadata")

	// This record describes a later term that has started without the entries of member 2.
	member.postEvent(func() {
		terms := []TermRecord{{Term: member.peersByID[2].received.Applied.Term + 1}}
		member.config.LoadTerms = func(PrefixScan) ([]TermRecord, error) { return terms, nil }
	})
	c.waitUntilBlocked("have committed different metadata", 1)
	c.waitUntilBlocked("have committed different metadata", 2)
}
