package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// failCopy requires the next copy, and fails it after a timeout.
func (f *fixture) failCopy(mode object.CopyMode, source, target object.StoreID, err error) {
	f.t.Helper()
	planned := f.requireCopy(mode, source, target)
	require.NoError(f.t, f.StartCopy(planned))
	f.now = f.now.Add(minCopyFailureDuration)
	f.ApplyCopy(planned, object.CopyResult{}, err)
}

func (f *fixture) requireSalvageFrom(expected ...object.StoreID) {
	f.t.Helper()
	_, err := f.GrantRead()
	require.ErrorIs(f.t, err, ErrOnlyRangesSurvive)
	require.Equal(f.t, expected, listStores(f.PlanSalvage().Mirrors))
}

func TestFailedCopyEndsPause(t *testing.T) {
	f := newVerifiedFile(t, 2)
	require.True(t, f.Relocate(storeB))
	f.AddWaiter(writer)
	f.failCopy(object.CopyDifferences, storeA, storeC, control.ErrSourceFailed)
	require.Equal(t, ActionNone, f.planPastFences().Kind)
	f.requireGrant(writer)
}

func TestFailingCopyChangesSourceThenTargetThenReportsBlocker(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.SetMirrorCount(3)
	for _, target := range []object.StoreID{storeC, storeD} {
		for _, source := range []object.StoreID{storeA, storeB, storeA} {
			f.failCopy(object.CopyDifferences, source, target, control.ErrSourceFailed)
		}
	}
	require.Equal(t, Blocker{Cause: BlockedByFailedCopy, Store: storeC}, f.planPastFences().Blocker)

	f.now = f.now.Add(suspensionDuration)
	f.requireRepairedOn(storeA, storeB, storeC)
}

func TestReplacedMirrorOnFullServerIsCopiedBeforeOverlay(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.statuses[storeB].Length = f.size
	f.fillServers(storeB, storeD)
	f.setState(storeA, ServerDead)
	f.failCopy(object.CopyWrittenRanges, storeC, storeB, control.ErrNoSpace)
	require.Equal(t, BlockedByNoTarget, f.planPastFences().Blocker.Cause)
	f.requireSalvageFrom(storeC, storeB)
	_, err := f.requestGrant(writer)
	require.ErrorIs(t, err, ErrNoSpace)

	f.servers[storeD].IsFull = false
	planned := f.requireCopy(object.CopyDifferences, storeB, storeD)
	f.requireSalvageFrom(storeC, storeB)
	f.runCopy(planned, true)
	f.runCopy(f.requireCopy(object.CopyWrittenRanges, storeC, storeD), true)
	require.Equal(t, []object.StoreID{storeD}, f.listReadableStores())
}

func TestDamagedPartialMirrorLeavesOtherBlocksReadable(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.statuses[storeC].DamagedBlockCount = 1
	f.setState(storeB, ServerUp)
	f.setState(storeA, ServerDead)
	f.failCopy(object.CopyWrittenRanges, storeC, storeB, control.ErrDamaged)
	require.Equal(t, BlockedByNoSource, f.planPastFences().Blocker.Cause)
	f.requireSalvageFrom(storeC, storeB)
}

func TestUnfinishedOverlayGetsLongerBudget(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.statuses[storeB].Length = f.size
	f.setState(storeB, ServerUp)
	f.setState(storeA, ServerDead)
	for copyCount := range 3 {
		planned := f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
		require.Equal(t, DefaultTiming.PauseBudget<<copyCount, planned.Budget)
		f.runCopy(planned, false)
	}
}

func TestFailedHealingSelectsNoMirrorThatMayBeOld(t *testing.T) {
	f := newFileWithOldDiskAhead(t)
	f.statuses[storeA].DamagedBlockCount = 1
	f.fillServers(storeA)
	for range maxCopyFailureCount {
		if action := f.planPastFences(); action.Kind == ActionCopy && action.Copy.Mode == object.CopyDamagedBlocks {
			f.failCopy(object.CopyDamagedBlocks, storeB, storeA, control.ErrNoSpace)
		}
	}
	require.Equal(t, storeA, f.planPastFences().Copy.Source.Store)
}

func TestOpenFileResumesRepairAfterSuspension(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.setState(storeD, ServerDown)
	f.SetMirrorCount(3)
	for _, source := range []object.StoreID{storeA, storeB, storeA} {
		f.failCopy(object.CopyDifferences, source, storeC, control.ErrSourceFailed)
	}
	f.resumeWriter()
	require.Equal(t, BlockedByRecall, f.planPastWaits().Blocker.Cause)
}

func TestHealingIsRepeatedOnceFullServerHasSpace(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.statuses[storeA].DamagedBlockCount, f.statuses[storeB].Length = 1, f.size
	f.fillServers(storeB, storeD)
	f.failCopy(object.CopyWrittenRanges, storeC, storeB, control.ErrNoSpace)
	require.Equal(t, BlockedByDamage, f.runToEnd(true).Blocker.Cause)
	require.True(t, f.MayHealDamage())

	f.servers[storeB].IsFull = false
	f.setState(storeB, ServerUp)
	f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
}

func TestHealingIsRepeatedIfFullServerGetsSpaceBeforeTheStall(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.statuses[storeA].DamagedBlockCount, f.statuses[storeB].Length = 1, f.size
	f.fillServers(storeB, storeD)
	f.failCopy(object.CopyWrittenRanges, storeC, storeB, control.ErrNoSpace)
	planned := f.requireCopy(object.CopyDifferences, storeA, storeC)
	f.servers[storeB].IsFull = false
	f.setState(storeB, ServerUp)
	require.True(t, f.MayHealDamage())
	f.runCopy(planned, true)
	f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
}
