package metastore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func startConfirmation(leader *Leader) <-chan error {
	result := make(chan error, 1)
	leader.RunAfterConfirmed(func(err error) { result <- err })
	return result
}

func TestDurableReadsNeedNoSync(t *testing.T) {
	c := newTestCluster(t, 1)
	_, leader := c.startAll()
	commitValue(t, leader, "a", "old")
	var openGates []func()
	for _, id := range testMemberIDs {
		openGates = append(openGates, c.members[id].syncGate.closeGate(t))
	}
	requireDurableValue := func(expected string) {
		value, _, err := leader.GetDurable([]byte("a"))
		require.NoError(t, err)
		require.Equal(t, expected, string(value))
	}
	submitValue(leader, "a", "new")
	// This value fills the overlay's table, so the pending write of "a" is in an older one.
	submitValue(leader, "b", string(make([]byte, overlayTableCost)))
	require.True(t, leader.HasPendingWrite([]byte("a")))
	require.False(t, leader.HasPendingWrite([]byte("c")))
	requireDurableValue("old")
	require.NoError(t, <-startConfirmation(leader))

	for _, openGate := range openGates {
		openGate()
	}
	require.NoError(t, leader.WaitDurable(newTestContext(t)))
	require.False(t, leader.HasPendingWrite([]byte("a")))
	requireDurableValue("new")
}

func TestDeposedLeaderConfirmsNoRead(t *testing.T) {
	c := newTestCluster(t, 1)
	oldID, oldLeader := c.startAll()
	resume := c.pauseMember(oldID)
	c.awaitNewLeader()
	result := startConfirmation(oldLeader)
	select {
	case err := <-result:
		t.Fatalf("paused leader finished a confirmation with error %v", err)
	case <-time.After(100 * time.Millisecond):
	}
	resume()
	require.ErrorIs(t, <-result, ErrNotLeader)
	require.ErrorIs(t, <-startConfirmation(oldLeader), ErrNotLeader)
}

// The barrier entry of an exclusion can be an empty group.
func TestEmptyGroupLeavesEarlierBatchesDurable(t *testing.T) {
	leader := &Leader{queue: newCommitQueue(true, make(chan struct{}, 1), new(stageLatencies))}
	submitValue(leader, "a", "committed")
	for index := range uint64(2) {
		leader.queue.openGroup()
		leader.queue.sealGroup(index + 1)
		leader.queue.finishOldest()
	}
	require.False(t, leader.HasPendingWrite([]byte("a")))
	value, _, err := leader.GetDurable([]byte("a"))
	require.NoError(t, err)
	require.Equal(t, "committed", string(value))
}
