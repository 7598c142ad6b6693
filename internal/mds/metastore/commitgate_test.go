package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// newGateWithLateMember returns a gate in which member 3 has acknowledged index 10, and the others index 12.
func newGateWithLateMember() *commitGate {
	g := newCommitGate(testMemberIDs, entryID{Term: 2, Index: 10}, 9)
	g.recordAcknowledgment(1, 12)
	g.recordAcknowledgment(2, 12)
	g.recordAcknowledgment(3, 10)
	return g
}

func TestExclusionTakesEffectAtAnEntryAfterItsRecord(t *testing.T) {
	g := newGateWithLateMember()
	for range exclusionTickCount + 1 {
		require.Zero(t, g.exclusion.MemberID)
		g.handleTick()
	}
	require.EqualValues(t, 3, g.exclusion.MemberID)
	require.True(t, g.isRecordDue())
	g.confirmRecord(g.exclusion, 12)
	require.True(t, g.isBarrierDue(12))
	g.recordAcknowledgment(1, 13)
	require.EqualValues(t, 10, g.limitIndex)
	g.recordAcknowledgment(2, 13)
	require.EqualValues(t, 13, g.limitIndex)
}

func TestReturnOfAMemberIsRecordedOnlyWhenItHoldsEveryCommit(t *testing.T) {
	g := newGateWithLateMember()
	g.recordDisconnection(3)
	outdated := g.exclusion
	g.confirmRecord(outdated, 12)
	// Member 3 is always one entry behind, which is less than one tick.
	index := uint64(12)
	for range maxLateTickCount {
		index++
		g.recordAcknowledgment(1, index)
		g.recordAcknowledgment(2, index)
		g.recordAcknowledgment(3, index-1)
		g.handleTick()
	}
	require.Zero(t, g.exclusion.MemberID)
	require.False(t, g.isRecordDue())
	g.confirmRecord(outdated, 12)
	g.recordAcknowledgment(1, index+1)
	g.recordAcknowledgment(2, index+1)
	require.Equal(t, index, g.limitIndex)
	g.recordAcknowledgment(3, index)
	require.True(t, g.isRecordDue())
	require.True(t, g.mayBeExcluded(3))
	g.confirmRecord(g.exclusion, index+1)
	require.False(t, g.mayBeExcluded(3))
}
