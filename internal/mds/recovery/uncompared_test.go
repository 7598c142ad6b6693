package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// commitLostWrites reports whether a commit is accepted whose writes store has lost in its latest restart.
func (f *fixture) commitLostWrites(store object.StoreID) bool {
	return f.RecordUnconfirmedReceipt(store, f.servers[store].PreviousBoot)
}

// newFileFromUncomparedSource returns a verified file on storeB and storeC, which was repaired from the restarted storeB alone.
func newFileFromUncomparedSource(t *testing.T) *fixture {
	f := newFileAfterPowerLoss(t, 2, false)
	f.LoseClient(writer)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	return f
}

func TestUncomparedSourceRefusesNoCommitOfALaterRun(t *testing.T) {
	f := newFileFromUncomparedSource(t)
	earlierBoot := f.servers[storeB].PreviousBoot
	for range 2 {
		f.restartServer(storeB)
		require.True(t, f.commitLostWrites(storeB))
		require.False(t, f.RecordUnconfirmedReceipt(storeB, earlierBoot))
	}
}

func TestSecondUncomparedSourceDoesNotHideTheFirst(t *testing.T) {
	f := newFileFromUncomparedSource(t)
	f.appendTo(listStores(f.requireGrant(otherWriter).Mirrors)...)
	f.setState(storeB, ServerDown)
	f.restartServer(storeC)
	f.LoseClient(otherWriter)
	f.requireCopy(object.CopyDifferences, storeC, storeD)
	f.restartMetadataServer()
	require.False(t, f.commitLostWrites(storeC))
	require.False(t, f.commitLostWrites(storeB))
}

// newFileWithEqualWriteCounts returns a file with an intent whose restarted mirrors hold one different write each.
func newFileWithEqualWriteCounts(t *testing.T) *fixture {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.statuses[storeA].Digest[0]++
	f.restartServer(storeA)
	f.restartServer(storeB)
	return f
}

func TestCommitIsRefusedWhileRolledBackMirrorCanBecomeSource(t *testing.T) {
	require.False(t, newFileWithEqualWriteCounts(t).commitLostWrites(storeA))
}

func TestCommitIsRefusedBeforeAndAfterCopyFromRolledBackPartialMirror(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.restartServer(storeA)
	f.restartServer(storeC)
	require.False(t, f.commitLostWrites(storeC))
	f.runCopy(f.requireCopy(object.CopyWrittenRanges, storeC, storeA), true)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	require.False(t, f.commitLostWrites(storeC))
}

func TestSourceChosenByWriteCountRefusesCommitOfItsLostWrites(t *testing.T) {
	f := newFileWithEqualWriteCounts(t)
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.False(t, f.commitLostWrites(storeA))
}

func TestRefusedCommitReservesNextGrantBeforeLayoutReturn(t *testing.T) {
	withSuspectMirror := newVerifiedFile(t, 2)
	withSuspectMirror.requireGrant(writer)
	withSuspectMirror.restartServer(storeB)
	withUncomparedSource := newFileFromUncomparedSource(t)
	withUncomparedSource.requireGrant(writer)
	for _, f := range []*fixture{withSuspectMirror, withUncomparedSource} {
		f.AddWaiter(otherWriter)
		require.False(t, f.commitLostWrites(storeB))
		f.runUntilIntentEnds()
		require.Equal(t, writer, f.InterruptedWriter)
		f.AddWaiter(writer)
		f.runToEnd(true)
		f.requireNoGrant(otherWriter)
		f.requireGrant(writer)
	}
}
