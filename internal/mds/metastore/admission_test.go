package metastore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func joinWithReports(t *testing.T, state memberState, second, third memberReport) (*admission, memberState) {
	t.Helper()
	a := &admission{peerIDs: []uint64{2, 3}, floorsByPeer: map[uint64]memberReport{}}
	a.recordReport(2, second)
	a.recordReport(3, third)
	state.Identity.MemberID = 1
	state, err := a.tryJoin(state, entryID{})
	require.NoError(t, err)
	return a, state
}

func TestJoiningMemberCannotVoteAgainInAKnownTerm(t *testing.T) {
	for _, own := range []memberState{{Term: 3, Vote: 2}, {Term: 7}} {
		_, state := joinWithReports(t, own, memberReport{Term: 7}, memberReport{Term: 5})
		require.Equal(t, [2]uint64{7, 1}, [2]uint64{state.Term, state.Vote})
	}
}

func TestMemberThatIsCatchingUpVotesOnlyForTheFloor(t *testing.T) {
	a, _ := joinWithReports(t, memberState{}, memberReport{Last: entryID{2, 10}}, memberReport{Last: entryID{1, 20}})
	require.False(t, a.allowsVote(true, entryID{1, 20}))
	require.False(t, a.allowsVote(true, entryID{2, 9}))
	require.True(t, a.allowsVote(true, entryID{2, 10}))
	require.False(t, a.allowsVote(false, entryID{2, 10}))
}

func TestFloorFollowsALostSuffixButNotNewEntries(t *testing.T) {
	a, _ := joinWithReports(t, memberState{}, memberReport{Last: entryID{2, 10}}, memberReport{Last: entryID{2, 8}})
	a.recordReport(3, memberReport{Last: entryID{2, 50}})
	require.False(t, a.updateCaughtUp(entryID{2, 9}))
	a.recordReport(2, memberReport{Last: entryID{2, 9}})
	require.True(t, a.updateCaughtUp(entryID{2, 9}))
}

func TestFloorOfFailedPeerIsDropped(t *testing.T) {
	intactReport := memberReport{Last: entryID{2, 8}}
	a, _ := joinWithReports(t, memberState{}, memberReport{Last: entryID{2, 10}}, intactReport)
	require.False(t, a.updateCaughtUp(entryID{2, 8}))
	a.replaceFloors(map[uint64]memberReport{3: intactReport})
	require.False(t, a.allowsVote(true, entryID{2, 7}))
	require.True(t, a.updateCaughtUp(entryID{2, 8}))
}
