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
	require.False(t, f.RecordUnconfirmedReceipt(storeB), "a commit of writes that the only source lacks")
}

func TestOnlyMirrorWithUnwitnessedWritesWaits(t *testing.T) {
	withLateCommit := newFileAfterPowerLoss(t, 2, false)
	require.True(t, withLateCommit.RecordUnconfirmedReceipt(storeB))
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
