package recovery

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestEachNewLayoutHasHigherEpoch(t *testing.T) {
	f := newFixture(t, 2)
	first := f.requireGrant(writer)
	require.Equal(t, first, f.requireGrant(writer), "a repeated request gets the same layout")
	f.ReturnIntent(writer)
	afterReturn := f.requireGrant(writer)
	require.Greater(t, afterReturn.Epoch, first.Epoch)

	f.restartMetadataServer()
	f.ReclaimOpen(writer)
	f.CompleteReclaim(writer)
	afterReclaim := f.requireGrant(writer)
	require.Greater(t, afterReclaim.Epoch, afterReturn.Epoch)

	f.LoseClient(writer)
	f.runToEnd(true)
	require.Greater(t, f.requireGrant(otherWriter).Epoch, afterReclaim.Epoch)
}

func TestStalledCopyIsFencedBeforeNextGrant(t *testing.T) {
	for name, loseCopy := range map[string]func(*fixture, Copy){
		"timeout": func(f *fixture, started Copy) { f.ApplyCopy(started, object.CopyResult{}, context.DeadlineExceeded) },
		"restart": func(f *fixture, _ Copy) { f.restartMetadataServer() },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileWithPartialMirror(t)
			stalled := f.requireCopy(object.CopyDifferences, storeA, storeC)
			require.NoError(t, f.StartCopy(stalled))
			f.requireNoGrant(writer)
			loseCopy(f, stalled)
			f.requireNoGrant(writer)

			f.resumeWriter()
			fence := f.sentFences[len(f.sentFences)-1]
			require.Equal(t, storeC, fence.Store)
			require.Greater(t, fence.Epoch, stalled.Epoch)
		})
	}
}

func TestCopyReplyWithOldEpochIsIgnored(t *testing.T) {
	f := newFileWithPartialMirror(t)
	started := f.requireCopy(object.CopyDifferences, storeA, storeC)
	require.NoError(t, f.StartCopy(started))
	f.restartServer(storeC)
	expected := slices.Clone(f.Mirrors)
	status := f.statuses[storeA]
	f.ApplyCopy(started, object.CopyResult{IsFinished: true, Source: status, Target: status}, nil)
	require.Equal(t, expected, f.Mirrors, "mirror state after the reply")
}

func TestClientThatEndsAfterItsCloseCausesNoRepair(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.restartMetadataServer()
	f.ReclaimOpen(writer)
	f.CompleteReclaim(writer)
	f.CloseIntent(writer)
	f.LoseClient(writer)
	require.True(t, f.HasIntent(), "the intent lasts until the fence")
	f.planPastFences()
	require.False(t, f.HasIntent())
	require.Zero(t, f.Evidence)

	f.requireGrant(writer)
	f.LoseClient(writer)
	require.Equal(t, EvidenceClientLost, f.Evidence, "the close does not cover the next intent")
}

func TestEndOfIntentRecoversUncommittedSize(t *testing.T) {
	for name, endIntent := range map[string]func(*fixture){
		"return": func(f *fixture) { f.ReturnIntent(writer) },
		"close":  func(f *fixture) { f.AbandonIntent(writer) },
		"death":  func(f *fixture) { f.LoseClient(writer) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2)
			f.requireGrant(writer)
			f.appendTo(storeA, storeB)
			f.size = 0
			endIntent(f)
			f.planPastFences()
			require.EqualValues(t, 1, f.TakeEffects().MinimumSize)
		})
	}
}

func TestHalfPatchedMirrorIsSourceAfterSourceDies(t *testing.T) {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.appendTo(storeA)
	f.ReportWriteErrors(writer, []object.StoreID{storeB})
	f.ReturnIntent(writer)
	f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeB), false)
	f.setState(storeA, ServerDead)
	f.requireCopy(object.CopyDifferences, storeB, storeC)
}

func TestTruncateRecallsWriterAndAppliesOnceBeforeNextGrant(t *testing.T) {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.appendTo(storeA, storeB)
	f.AddWaiter(AttributeWaiter)
	require.False(t, f.CanSetAttributes())
	f.planPastWaits()
	require.Equal(t, writer, f.TakeEffects().RecalledWriter)
	f.ReturnIntent(writer)
	require.True(t, f.CanSetAttributes())
	f.Truncate(f.size, 1)
	f.RemoveWaiter(AttributeWaiter)

	f.restartMetadataServer()
	f.requireNoGrant(writer)
	_, err := f.GrantRead()
	require.ErrorIs(t, err, ErrMustWait)
	f.planPastFences()
	f.writeAndReturn()
	f.planPastFences()
	var truncateLengths []uint64
	for _, fence := range f.sentFences {
		truncateLengths = append(truncateLengths, fence.TruncateLength)
	}
	require.Equal(t, []uint64{1, 1, object.NoTruncate, object.NoTruncate}, truncateLengths)
}

func TestVerificationIsDiscardedIfGrantIntervenes(t *testing.T) {
	f := newFixture(t, 2)
	f.writeAndReturn()
	overtaken := f.planPastWaits()
	require.Greater(t, overtaken.Fences[0].Epoch, f.GrantEpoch)
	f.requireGrant(writer)
	f.applyFences(overtaken)
	f.appendTo(storeA)
	f.ReturnIntent(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.Equal(t, EvidenceDivergence, f.Evidence)
}

func TestLayoutsEnforceVerifiedLength(t *testing.T) {
	f := newVerifiedFile(t, 2)
	for _, location := range f.requireGrant(writer).Mirrors {
		require.EqualValues(t, 1, location.MinimumLength)
	}
	f.ReturnIntent(writer)
	f.statuses[storeA] = object.Status{}
	f.requireCopy(object.CopyDifferences, storeB, storeA)
}

func TestUnreclaimedIntentIsHeldWhileRepairWaits(t *testing.T) {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.restartMetadataServer()
	f.setState(storeB, ServerDown)
	require.Equal(t, Action{Blocker: Blocker{Cause: BlockedByGrace, Client: writer}}, f.planPastWaits())
	f.requireNoGrant(otherWriter)
	require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeB}), "a late report still counts")
}

func TestHungWriterAndWaitersDoNotStarveRepair(t *testing.T) {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.setState(storeB, ServerDown)
	f.AddWaiter(otherWriter)
	recall := f.planPastWaits()
	require.Equal(t, Blocker{Cause: BlockedByRecall, Client: writer}, recall.Blocker)
	f.now = recall.Until

	planned := f.requireCopy(object.CopyDifferences, storeA, storeC)
	require.Equal(t, writer, f.TakeEffects().RevokedWriter)
	require.LessOrEqual(t, planned.Budget, DefaultTiming.PauseBudget)
	f.requireNoGrant(otherWriter)
	f.runCopy(planned, false)
	require.Equal(t, ActionNone, f.planPastFences().Kind)
	f.requireGrant(otherWriter)
}

func TestUnverifiedFileIsReadFromOneDesignatedMirror(t *testing.T) {
	f := newVerifiedFile(t, 2)
	require.Equal(t, []object.StoreID{storeA, storeB}, f.listReadableStores())
	f.writeAndReturn()
	require.Equal(t, []object.StoreID{storeA}, f.listReadableStores())
	f.TakeEffects()
	f.setState(storeA, ServerDown)
	require.Equal(t, []object.StoreID{storeB}, f.listReadableStores())
	effects := f.TakeEffects()
	require.True(t, effects.AreReadersStale && effects.IsContentChanged)
}

func TestRepairOfUnverifiedFileChangesChangeAttribute(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeB) // which a reader with an older layout can see
	f.ReturnIntent(writer)
	f.size = f.statuses[storeA].Length
	f.runToEnd(true)
	require.True(t, f.TakeEffects().IsContentChanged)

	require.True(t, f.Relocate(storeB))
	f.runToEnd(true)
	effects := f.TakeEffects()
	require.True(t, effects.IsRepairComplete)
	require.False(t, effects.IsContentChanged, "the repair of a verified file is invisible")
}

func TestServerRestartWithUnverifiedWritesChangesChangeAttribute(t *testing.T) {
	f := newFixture(t, 2)
	f.writeAndReturn()
	f.TakeEffects()
	f.restartServer(storeA)
	require.True(t, f.TakeEffects().IsContentChanged)
}
