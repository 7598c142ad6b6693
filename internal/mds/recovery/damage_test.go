package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestStalledRepairHealsNewDamage(t *testing.T) {
	f := newVerifiedFile(t, 3)
	f.setState(storeC, ServerDown)
	f.setState(storeD, ServerDown)
	for _, stores := range [][2]object.StoreID{{storeA, storeB}, {storeB, storeA}} {
		damaged, intact := stores[0], stores[1]
		f.statuses[damaged].DamagedBlockCount = 1
		require.True(t, f.ReportDamage(damaged))
		require.False(t, f.ReportDamage(damaged))
		f.runCopy(f.requireCopy(object.CopyDifferences, intact, damaged), true)
		require.Equal(t, BlockedByNoTarget, f.planPastFences().Blocker.Cause)
	}
}

// newFileWithDamagedSource returns a file on storeA, which is damaged, and storeB, which is down. Its repair has stalled.
func newFileWithDamagedSource(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	f.statuses[storeA].DamagedBlockCount = 1
	f.setState(storeB, ServerDown)
	require.True(t, f.ReportDamage(storeA))
	require.Equal(t, BlockedByDamage, f.runToEnd(true).Blocker.Cause)
	return f
}

func TestDamageIsFinalOnlyWithoutOfflineMirror(t *testing.T) {
	f := newFileWithDamagedSource(t)
	require.False(t, f.ReportDamage(storeA))
	require.Equal(t, []object.StoreID{storeA}, listStores(f.LocateBlockSources()))
	require.True(t, f.MayHealDamage())
	f.setState(storeB, ServerDead)
	require.False(t, f.MayHealDamage())
}

func TestRepeatedWriteToLostBlockIsRefused(t *testing.T) {
	f := newFileWithDamagedSource(t)
	for range maxDamagedWriteCount {
		f.resumeWriter()
		f.ReportDamagedWrite(writer, storeA)
		require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeA}))
		f.ReturnUnfinished(writer)
	}
	f.AddWaiter(writer)
	f.runToEnd(true)
	f.requireNoGrant(writer)

	f.setState(storeB, ServerDead)
	_, err := f.requestGrant(writer)
	require.ErrorIs(t, err, ErrDataLost)
	f.RecordRefusal(writer)
	f.runToEnd(true)
	f.requireGrant(writer)
}

func TestOpenFileResumesRepairAfterDamageIsOverwritten(t *testing.T) {
	f := newFileWithDamagedSource(t)
	f.resumeWriter()
	f.statuses[storeA].DamagedBlockCount = 0
	require.Zero(t, f.planPastWaits())
	f.now = f.now.Add(minDamageRetryDelay)
	require.Equal(t, BlockedByRecall, f.planPastWaits().Blocker.Cause)
	f.ReturnIntent(writer)
	f.requireRepairedOn(storeA, storeC)
}

func newFileWithDamageOverwrittenByLinux(t *testing.T) *fixture {
	f := newFileWithDamagedSource(t)
	f.resumeWriter()
	f.Intent.SavesWithoutCommit = true
	f.statuses[storeA].DamagedBlockCount = 0
	f.now = f.now.Add(minDamageRetryDelay)
	return f
}

func TestDamageRetryRecallsNoLinuxWriter(t *testing.T) {
	f := newFileWithDamageOverwrittenByLinux(t)
	require.Zero(t, f.planPastWaits())
	f.ReturnIntent(writer)
	f.requireRepairedOn(storeA, storeC)
}

func TestRepairResumesWhileLinuxOverwritesDamage(t *testing.T) {
	f := newFileWithDamageOverwrittenByLinux(t)
	queries := f.FindDamageQuery()
	require.Len(t, queries, 1)
	f.ApplyDamageQuery(queries[0], FenceResult{Status: object.Status{DamagedBlockCount: 1}})
	require.Zero(t, f.planPastWaits())
	require.Empty(t, f.FindDamageQuery())

	f.now = f.now.Add(minDamageRetryDelay)
	f.ApplyDamageQuery(f.FindDamageQuery()[0], FenceResult{Status: f.statuses[storeA]})
	require.Equal(t, BlockedByRecall, f.planPastWaits().Blocker.Cause)
	f.ReturnIntent(writer)
	f.requireRepairedOn(storeA, storeC)
}

func TestUnreachableSourceOfOpenFileIsReplaced(t *testing.T) {
	f := newFixture(t, 3)
	f.requireGrant(writer)
	for _, store := range []object.StoreID{storeA, storeB, storeC, storeA} {
		require.Equal(t, []object.StoreID{store}, f.listReadableStores())
		f.ReportUnreachable(store)
	}
	require.Zero(t, f.Evidence)
}

func TestStalledRepairRemovesAbandonedAppend(t *testing.T) {
	f := newVerifiedFile(t, 3)
	f.requireGrant(writer)
	f.AnnounceAppend(f.size, f.size+2, f.size)
	f.statuses[storeA].Length++
	f.setState(storeC, ServerDown)
	f.setState(storeD, ServerDown)
	f.LoseClient(writer)
	require.Equal(t, BlockedByNoTarget, f.runToEnd(true).Blocker.Cause)
	require.False(t, f.HasAbandonedAppend())
	require.Equal(t, f.size, f.statuses[storeA].Length)
}

func TestUnfencedMirrorOfRevokedWriterSuppliesNoBlock(t *testing.T) {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.planPastFences()
	f.appendTo(storeB)
	f.setState(storeB, ServerUp)
	require.Equal(t, []object.StoreID{storeA}, listStores(f.LocateBlockSources()))
	f.planPastFences()
	require.Equal(t, []object.StoreID{storeA}, listStores(f.LocateBlockSources()))
}

func TestRestartedPartialMirrorRejoinsAfterCopyFromDamagedSource(t *testing.T) {
	for _, hasRevokedWrite := range []bool{false, true} {
		f := newFileWithPartialMirror(t)
		f.setState(storeB, ServerDead)
		f.setState(storeD, ServerDead)
		f.statuses[storeA].DamagedBlockCount = 1
		f.restartServer(storeC)
		if hasRevokedWrite {
			f.findMirrorOnStore(storeC).UnfencedState = UnfencedState{RevokeTime: unknownRevokeTime, HasBaseline: true}
		}
		f.AddWaiter(writer)
		f.runCopy(f.requireCopy(object.CopyDifferences, storeA, storeC), false)
		f.requireCopy(object.CopyDifferences, storeA, storeC)
		f.requireNoGrant(writer)
		f.runToEnd(true)
		if hasRevokedWrite {
			f.requireNoGrant(writer)
			continue
		}
		grant := f.requireGrant(writer)
		require.Equal(t, []object.StoreID{storeA, storeC}, listStores(grant.Mirrors))
		require.True(t, grant.Mirrors[1].IsPartial)
	}
}

func TestRestartedPartialMirrorRejoinsBesideReplacedOne(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.setState(storeB, ServerDead)
	f.statuses[storeA].DamagedBlockCount = 1
	f.setState(storeC, ServerDown)
	require.Equal(t, []object.StoreID{storeA, storeD}, listStores(f.resumeWriterAfterRemoval().Mirrors))
	f.ReturnIntent(writer)
	f.setState(storeC, ServerUp)
	f.restartServer(storeD)
	f.AddWaiter(writer)
	require.Equal(t, BlockedByDamage, f.runToEnd(true).Blocker.Cause)
	require.Equal(t, []object.StoreID{storeA, storeD}, listStores(f.requireGrant(writer).Mirrors))
}

func TestLostMirrorBesideDamagedSourceJoinsTheLayout(t *testing.T) {
	for _, wasPartial := range []bool{false, true} {
		f := newVerifiedFile(t, 2)
		f.setState(storeC, ServerDead)
		f.setState(storeD, ServerDead)
		if wasPartial {
			f.findMirrorOnStore(storeB).From = f.GrantEpoch
		}
		f.statuses[storeA], f.statuses[storeB] = object.Status{Length: f.size, DamagedBlockCount: 1}, object.Status{}
		f.servers[storeB].RollbackEpoch = f.AllocateEpoch()
		f.restartServer(storeB)
		f.AddWaiter(writer)
		require.Equal(t, BlockedByDamage, f.runToEnd(true).Blocker.Cause)
		grant := f.requireGrant(writer)
		require.Equal(t, []object.StoreID{storeA, storeB}, listStores(grant.Mirrors))
		require.True(t, grant.Mirrors[1].IsPartial)
	}
}
