package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileAfterPowerLoss returns a file with an unreclaimed intent, whose mirror on storeA stays down.
func newFileAfterPowerLoss(t *testing.T, mirrorCount uint32, savesWithoutCommit bool) *fixture {
	f := newFixture(t, mirrorCount)
	grant, err := f.GrantWrite(Intent{Client: writer, SavesWithoutCommit: savesWithoutCommit}, nil)
	require.NoError(t, err)
	stores := listStores(grant.Mirrors)
	f.appendTo(stores...)
	f.restartMetadataServer()
	f.setState(storeA, ServerDown)
	for _, store := range stores[1:] {
		f.restartServer(store)
	}
	return f
}

func TestWitnessedMirrorIsReadDuringGraceAndIsSource(t *testing.T) {
	f := newFileAfterPowerLoss(t, 2, false)
	require.Equal(t, []object.StoreID{storeB}, f.listReadableStores())
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeB, storeC)
	f.restartMetadataServer()
	require.False(t, f.commitLostWrites(storeB), "a commit of writes that the only source lacks")
}

func TestOnlyMirrorWithUnwitnessedWritesWaits(t *testing.T) {
	withLateCommit := newFileAfterPowerLoss(t, 2, false)
	withLateCommit.RecordWritesWithoutReceipts()
	for _, f := range []*fixture{newFileAfterPowerLoss(t, 2, true), withLateCommit} {
		f.restartMetadataServer()
		_, err := f.GrantRead()
		require.ErrorIs(t, err, ErrMustWait)
		f.LoseClient(writer)
		require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeA}, f.planPastFences().Blocker)
	}
}

func TestTwoRestartedMirrorsNeedNoReceipts(t *testing.T) {
	f := newFileAfterPowerLoss(t, 3, true)
	f.statuses[storeB] = object.Status{}
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeC, storeB)
}

func TestRestartedMirrorDoesNotReplaceSourceWithAdoptedWrites(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.restartServer(storeB)
	f.ReturnIntent(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeB)
	f.setState(storeA, ServerDown)
	require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeA}, f.planPastFences().Blocker)
}

func TestCopiedMirrorCannotRuleOutRollbackByItsWriteCount(t *testing.T) {
	f := newFileAfterPowerLoss(t, 3, true)
	f.statuses[storeC] = object.Status{Length: 1, Digest: object.Digest{7}}
	f.LoseClient(writer)
	require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeA}, f.planPastFences().Blocker)
}

// confirmRestart makes the witnesses of the previous run of store confirm its disk.
func (f *fixture) confirmRestart(store object.StoreID) {
	f.confirmedBoots[store] = f.servers[store].Boot - 1
	f.setState(store, ServerUp)
}

func TestOnlyMirrorWithLinuxWritesServesOnceEachRestartIsConfirmed(t *testing.T) {
	f := newFileAfterPowerLoss(t, 2, true)
	f.RecordWritesWithoutReceipts()
	f.confirmRestart(storeB)
	require.Equal(t, []object.StoreID{storeB}, f.listReadableStores())

	f.restartServer(storeB)
	_, err := f.GrantRead()
	require.ErrorIs(t, err, ErrMustWait)
	f.confirmRestart(storeB)
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeB, storeC)
}

func TestConfirmedRestartDoesNotCoverAnEarlierOne(t *testing.T) {
	f := newFileAfterPowerLoss(t, 2, true)
	f.restartServer(storeB)
	f.restartMetadataServer()
	f.confirmRestart(storeB)
	_, err := f.GrantRead()
	require.ErrorIs(t, err, ErrMustWait)
}

func TestSizeOfLinuxWritesStaysUnknownUntilMirrorsAreAbandoned(t *testing.T) {
	f := newFileAfterPowerLoss(t, 2, true)
	f.setState(storeA, ServerDead)
	f.setState(storeB, ServerDead)
	for _, store := range []object.StoreID{storeA, storeB} {
		require.True(t, f.IsSavedSizeUnknown(), "store %d has only timed out", store)
		f.servers[store].IsAbandoned = true
	}
	require.False(t, f.IsSavedSizeUnknown())
}

func TestSizeOfLinuxWritesIsNotTakenFromUnconfirmedMirror(t *testing.T) {
	require.False(t, newFileAfterPowerLoss(t, 2, false).IsSavedSizeUnknown())
	f := newFileAfterPowerLoss(t, 2, true)
	require.Empty(t, f.PlanStatusQueries())
	require.True(t, f.IsSavedSizeUnknown())
	f.LoseClient(writer)
	require.Equal(t, BlockedByServer, f.planPastFences().Blocker.Cause)
	require.True(t, f.IsSavedSizeUnknown())
	f.confirmRestart(storeB)
	f.requireCopy(object.CopyDifferences, storeB, storeC)
	require.False(t, f.IsSavedSizeUnknown())
}
