package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileWithOldDiskAhead returns a file of a Linux host after a power loss. The old disk of
// storeA has two unsaved writes, and lacks the later one that only storeB has kept.
func newFileWithOldDiskAhead(t *testing.T) *fixture {
	f := newFixture(t, 2)
	_, err := f.GrantWrite(Intent{Client: writer, SavesWithoutCommit: true}, nil)
	require.NoError(t, err)
	f.appendTo(storeA)
	f.appendTo(storeA)
	f.appendTo(storeB)
	f.restartServer(storeA)
	f.restartServer(storeB)
	f.LoseClient(writer)
	return f
}

func TestConfirmedMirrorOutranksHigherWriteCount(t *testing.T) {
	f := newFileWithOldDiskAhead(t)
	f.confirmRestart(storeB)
	f.requireCopy(object.CopyDifferences, storeB, storeA)
}

func TestOldDiskIsNoSourceAfterUnconfirmedRuns(t *testing.T) {
	f := newFileWithOldDiskAhead(t)
	require.Equal(t, Blocker{Cause: BlockedByUnconfirmedMirrors, Store: storeA}, f.planPastFences().Blocker)
	_, err := f.GrantRead()
	require.ErrorIs(t, err, ErrMustWait)
	f.restartMetadataServer()
	require.True(t, f.AcceptRevokedWrites())
	f.requireCopy(object.CopyDifferences, storeA, storeB)
}

func TestMoveReadsTheMirrorThatStays(t *testing.T) {
	for leaving, staying := range map[object.StoreID]object.StoreID{storeA: storeB, storeB: storeA} {
		f := newVerifiedFile(t, 2)
		require.True(t, f.Relocate(leaving))
		f.requireCopy(object.CopyDifferences, staying, storeC)
	}
}

func TestDeathOfOtherMirrorConfirmsNoDisk(t *testing.T) {
	for name, endWait := range map[string]func(*fixture){
		"operator accepts": func(f *fixture) {
			require.True(f.t, f.AcceptRevokedWrites())
			f.requireCopy(object.CopyDifferences, storeB, storeC)
		},
		"mirror returns": func(f *fixture) {
			f.appendTo(storeA)
			f.setState(storeA, ServerUp)
			f.requireCopy(object.CopyDifferences, storeA, storeB)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileAfterPowerLoss(t, 2, true)
			f.LoseClient(writer)
			require.False(t, f.AcceptRevokedWrites(), "storeA is expected back")
			f.setState(storeA, ServerDead)
			require.Equal(t, Blocker{Cause: BlockedByUnconfirmedMirrors, Store: storeB}, f.planPastFences().Blocker)
			_, err := f.GrantRead()
			require.ErrorIs(t, err, ErrMustWait)
			endWait(f)
		})
	}
}

func TestCompositeOfUnconfirmedMirrorDoesNotReplaceDeadMirror(t *testing.T) {
	f := newFileWithPartialMirror(t)
	f.setState(storeB, ServerUp)
	f.findMirrorOnStore(storeC).LinuxWriteBoot = f.servers[storeC].Boot
	f.restartServer(storeC)
	f.setState(storeA, ServerDead)
	require.Equal(t, Blocker{Cause: BlockedByUnconfirmedMirrors, Store: storeC}, f.planPastFences().Blocker)
	require.True(t, f.AcceptRevokedWrites())
	f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
}
