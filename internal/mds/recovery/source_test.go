package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestNothingIsCopiedOrDroppedWithoutSource(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.setState(storeA, ServerDead)
	require.Equal(t, Action{Blocker: Blocker{Cause: BlockedByNoSource}}, f.planPastFences())
	require.Len(t, f.Mirrors, 3)
	_, err := f.GrantRead()
	require.ErrorIs(t, err, ErrOnlyRangesSurvive)
	require.Equal(t, []object.StoreID{storeC}, listStores(f.PlanSalvage().Mirrors))
	require.ErrorIs(t, f.PlanSalvage().MissingError, ErrMustWait, "a timeout does not make data lost")
}

func TestMirrorThatRevokedWriterCouldReachIsLastResort(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeC)

	f.appendTo(storeB)
	f.setState(storeB, ServerUp)
	f.setState(storeA, ServerDown)
	require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeA}, f.planPastFences().Blocker)
	_, err := f.GrantRead()
	require.ErrorIs(t, err, ErrMustWait)
}

func TestCompositeSourceReplacesUnreachableCompleteMirror(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.setState(storeB, ServerUp)
	f.setState(storeA, ServerDown)
	f.runCopy(f.requireCopy(object.CopyWrittenRanges, storeC, storeB), true)
	f.requireCopy(object.CopyDifferences, storeB, storeC)
}

func TestCompositeOfRestartedMirrorWaitsForCompleteMirror(t *testing.T) {
	for _, restarted := range []object.StoreID{storeB, storeC} {
		f := newFileWithPartialMirror(t)
		f.setState(storeB, ServerUp)
		require.True(t, f.RecordUnconfirmedReceipt(restarted, f.servers[restarted].Boot))
		f.restartServer(restarted)
		f.setState(storeA, ServerDown)
		require.Equal(t, Action{Blocker: Blocker{Cause: BlockedByServer, Store: storeA}}, f.planPastFences())
		f.setState(storeA, ServerDead)
		f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
	}
}

func TestDrainCopiesFromOtherMirrorOnlyIfIdentical(t *testing.T) {
	for expectedSource, writtenStores := range map[object.StoreID][]object.StoreID{storeB: {storeA, storeB}, storeA: {storeA}} {
		f := newVerifiedFile(t, 2)
		f.requireGrant(writer)
		f.appendTo(writtenStores...)
		f.ReturnIntent(writer)
		f.servers[storeA].IsSlow, f.servers[storeA].IsDraining = true, true
		f.setState(storeA, ServerUp)
		action := f.planPastFences()
		require.Equal(t, ActionCopy, action.Kind)
		require.Equal(t, expectedSource, action.Copy.Source.Store)
	}
}

func TestRestartedMirrorWithMostWritesIsSource(t *testing.T) {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.RecordWritesWithoutReceipts()
	oldDisk := f.statuses[storeA]
	f.appendTo(storeA, storeB)
	f.ReportWriteErrors(writer, []object.StoreID{storeB})
	f.ReturnIntent(writer)
	f.statuses[storeA] = oldDisk
	f.restartServer(storeA)
	f.setState(storeB, ServerDown)
	require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeB}, f.planPastFences().Blocker)
	f.restartServer(storeB)
	f.requireCopy(object.CopyDifferences, storeB, storeA)
}

func TestRestartedMirrorJoinsNoLayoutUntilIdentical(t *testing.T) {
	f := newFixture(t, 2)
	f.writeAndReturn()
	f.statuses[storeB] = object.Status{}
	f.restartServer(storeB)
	require.Equal(t, []object.StoreID{storeA, storeC}, listStores(f.resumeWriter().Mirrors))
}

func TestPartialMirrorWinsOverRestartedSource(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.restartServer(storeA)
	f.requireCopy(object.CopyWrittenRanges, storeC, storeA)
}

func TestDamagedPartialMirrorDoesNotBlockRestartedSource(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.restartServer(storeA)
	f.statuses[storeC].DamagedBlockCount = 1
	f.requireCopy(object.CopyDifferences, storeA, storeC)
}

func TestDamagedSourceIsHealedFromRestartedMirror(t *testing.T) {
	f := newFixture(t, 2)
	f.writeAndReturn()
	f.restartServer(storeB)
	f.statuses[storeA].DamagedBlockCount = 1
	f.runCopy(f.requireCopy(object.CopyDamagedBlocks, storeB, storeA), true)
	f.planPastFences()
	require.True(t, f.IsVerified())
}

func TestDamagedSourceIsHealedOnceReplacedMirrorReturns(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.statuses[storeA].DamagedBlockCount = 1
	require.Equal(t, BlockedByDamage, f.runToEnd(true).Blocker.Cause)
	f.setState(storeB, ServerUp)
	f.runCopy(f.requireCopy(object.CopyWrittenRanges, storeC, storeB), true)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
}

func TestReplacedMirrorRejoinsLayoutWhenTwoAreComplete(t *testing.T) {
	f := newVerifiedFile(t, 3)
	f.setState(storeD, ServerDown)
	f.setState(storeC, ServerDown)
	f.requireNoGrant(writer)
	f.appendTo(listStores(f.resumeWriter().Mirrors)...)
	f.ReturnIntent(writer)
	f.setState(storeC, ServerUp)
	grant := f.resumeWriter()
	require.Equal(t, []object.StoreID{storeA, storeB, storeC}, listStores(grant.Mirrors))
	require.True(t, grant.Mirrors[2].IsPartial)
}

func TestEachPauseCopiesToPartialMirror(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.setState(storeB, ServerUp)
	f.AddWaiter(writer)
	f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeB), false)
	f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeC), false)
	require.Equal(t, ActionNone, f.planPastFences().Kind)
}

func TestDamagedMirrorsAreNoAvailableCopies(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.statuses[storeA].DamagedBlockCount = 1
	f.statuses[storeB].DamagedBlockCount = 1
	f.ReportDamage(storeA)
	require.Equal(t, ActionCopy, f.planPastFences().Kind)
	require.Zero(t, f.CountAvailableCopies())
}
