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

// cloneTo gives the empty file target the content of f.
func (f *fixture) cloneTo(target *fixture, minCopyCount int) (ClonePlan, CloneOutcome) {
	f.t.Helper()
	plan, err := f.PlanClone(f.size)
	require.NoError(f.t, err)
	staged, err := target.StageClone(plan)
	require.NoError(f.t, err)
	fences := plan.ListFences(staged)
	var results []FenceResult
	for _, fence := range fences {
		target.statuses[fence.Store] = f.statuses[fence.Store]
		results = append(results, FenceResult{Status: f.statuses[fence.Store], Prefix: object.NewWholePrefix(plan.epoch)})
	}
	outcome, err := target.EvaluateClone(plan, fences, results, minCopyCount)
	require.NoError(f.t, err)
	target.CompleteClone(outcome)
	target.size = f.size
	return plan, outcome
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
	source.cloneTo(target, MinimumMirrorCount)
	require.Equal(t, EvidenceRelocation, target.Evidence)
}

func TestCloneThatOmitsAnOfflineMirrorWaitsForItInsteadOfRequestingSpace(t *testing.T) {
	source, target := newVerifiedFile(t, 2), newFixture(t, 2)
	source.setState(storeB, ServerDown)
	for _, store := range target.ListStores() {
		target.servers[store].IsFull = store != storeA
	}
	plan, outcome := source.cloneTo(target, 1)
	target.runToEnd(true)
	checkRedundancy := func() error { return target.CheckCloneRedundancy(outcome, source.FindCloneAlternative(plan, outcome)) }
	require.ErrorIs(t, checkRedundancy(), ErrMustWait)
	source.setState(storeB, ServerUp)
	require.ErrorIs(t, checkRedundancy(), ErrCloneFailed)
	source.setState(storeB, ServerDead)
	require.ErrorIs(t, checkRedundancy(), ErrNoSpace)
}

func TestFinalCloneWaitsForTheServerOfItsOnlyCopy(t *testing.T) {
	source, target := newVerifiedFile(t, 2), newFixture(t, 2)
	source.setState(storeB, ServerDown)
	target.setState(storeB, ServerDown)
	plan, outcome := source.cloneTo(target, 1)
	alternative := source.FindCloneAlternative(plan, outcome)
	target.setState(storeA, ServerDown)
	target.runToEnd(true)
	require.ErrorIs(t, target.CheckCloneRedundancy(outcome, alternative), ErrCloneFailed)
	require.ErrorIs(t, target.CheckCloneRedundancy(outcome, alternative.WithoutRestart()), ErrMustWait)
	target.setState(storeA, ServerUp)
	require.ErrorIs(t, target.CheckCloneRedundancy(outcome, alternative.WithoutRestart()), ErrMustWait)
	target.runToEnd(true)
	require.NoError(t, target.CheckCloneRedundancy(outcome, alternative.WithoutRestart()))
}

func TestOnlyAnOutageDuringWritesLeavesTheContentUndecided(t *testing.T) {
	closed := newFixture(t, 2)
	closed.writeAndReturn()
	closed.setState(storeB, ServerDead)
	require.False(t, closed.MayChangeInRepair())
	require.NotZero(t, closed.Evidence)

	written := newFixture(t, 2)
	written.requireGrant(writer)
	written.appendTo(storeA)
	written.setState(storeB, ServerDead)
	written.ReturnIntent(writer)
	require.True(t, written.MayChangeInRepair())
}

// newFileWithFailedMirror returns a file whose writer has lost storeB, and has returned its layout.
func newFileWithFailedMirror(t *testing.T, mirrorCount uint32) *fixture {
	f := newFixture(t, mirrorCount)
	f.appendTo(listStores(f.requireGrant(writer).Mirrors)...)
	f.setState(storeB, ServerDown)
	f.ReturnIntent(writer)
	return f
}

func TestPauseLastsUntilTheWaitingWriterHasItsGrant(t *testing.T) {
	f := newFileWithFailedMirror(t, 2)
	f.AddWaiter(writer)
	f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeC), false)
	require.Equal(t, ActionNone, f.Plan().Kind)
	require.True(t, f.IsInPause(false))
}

func TestIdenticalMirrorsOfTheLatestLayoutDecideTheContent(t *testing.T) {
	f := newFileWithFailedMirror(t, 3)
	f.setState(storeD, ServerDown)
	f.AddWaiter(writer)
	f.planPastFences()
	require.True(t, f.MayChangeInRepair(), "the offline mirror was in the latest layout")

	f.writeAndReturn()
	f.planPastFences()
	f.restartMetadataServer()
	require.False(t, f.MayChangeInRepair())

	f.AddWaiter(writer)
	f.planPastFences()
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.ReturnIntent(writer)
	f.planPastFences()
	require.True(t, f.MayChangeInRepair(), "a write has reached only one mirror")
}
