package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (f *fixture) listCloneStores() []object.StoreID {
	f.t.Helper()
	plan, err := f.PlanClone(f.size)
	require.NoError(f.t, err)
	return listStores(plan.sources)
}

func (f *fixture) requireNoClonePlan() {
	f.t.Helper()
	_, err := f.PlanClone(f.size)
	require.ErrorIs(f.t, err, ErrMustWait)
}

func TestCloneWaitsUntilTheWritesOfARevokedWriterAreDecided(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.LoseClient(writer)
	f.requireNoClonePlan()
	f.runToEnd(true)
	require.ElementsMatch(t, []object.StoreID{storeA, storeB}, f.listCloneStores())
}

func TestCloneWaitsUntilATruncateHasReachedEveryMirror(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.writeAndReturn()
	f.planPastFences()
	f.size--
	f.Truncate(f.size+1, f.size)
	action := f.planPastWaits()
	require.Len(t, action.Fences, 2)
	action.Fences = action.Fences[:1]
	f.applyFences(action)
	f.requireNoClonePlan()
	f.runToEnd(true)
	require.ElementsMatch(t, []object.StoreID{storeA, storeB}, f.listCloneStores())
}

func TestCloneOmitsAMirrorThatARevokedWriterCouldReach(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.planPastFences()
	f.overwriteLate(f.now.UnixNano() + 1)
	f.setState(storeB, ServerUp)
	require.Equal(t, []object.StoreID{storeA}, f.listCloneStores())
	// The exclusion must not depend on the rule for old disks, which covers this mirror too.
	f.findMirrorOnStore(storeB).clearUnwitnessedWrites()
	require.Equal(t, []object.StoreID{storeA}, f.listCloneStores())
}

func TestCloneOfDifferingMirrorsPrefersTheFullServer(t *testing.T) {
	for _, full := range []object.StoreID{storeA, storeB} {
		f := newFixture(t, 2)
		f.writeAndReturn()
		f.servers[full].IsFull = true
		require.Equal(t, full, f.listCloneStores()[0])
	}
}

func TestCloneOnADrainingServerIsRelocated(t *testing.T) {
	source, target := newVerifiedFile(t, 2), newFixture(t, 2)
	target.servers[storeA].IsDraining = true
	plan, err := source.PlanClone(source.size)
	require.NoError(t, err)
	staged, err := target.StageClone(plan)
	require.NoError(t, err)
	result := FenceResult{Status: source.statuses[storeA], Prefix: object.NewWholePrefix(plan.epoch)}
	outcome, err := target.EvaluateClone(plan, plan.ListFences(staged), []FenceResult{result, result}, MinimumMirrorCount)
	require.NoError(t, err)
	target.CompleteClone(outcome)
	require.Equal(t, EvidenceRelocation, target.Evidence)
}
