package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileWithUncommittedAppend returns a file of size 1, and the epoch of the grant
// under which a Go client has appended one byte on the given stores.
func newFileWithUncommittedAppend(t *testing.T, stores ...object.StoreID) (*fixture, object.Epoch) {
	f := newVerifiedFile(t, 2)
	grant, err := f.GrantWrite(Intent{Client: writer, UsesWriteBack: true}, nil)
	require.NoError(t, err)
	f.appendTo(stores...)
	f.size = 1
	return f, grant.Epoch
}

// resumeWriterAfterRemoval is resumeWriter for a grant that may first need the removal of a tail.
func (f *fixture) resumeWriterAfterRemoval() Grant {
	f.AddWaiter(writer)
	defer f.RemoveWaiter(writer)
	f.runToEnd(false)
	if grant, err := f.requestGrant(writer); err == nil {
		return grant
	}
	return f.resumeWriter()
}

func TestSizeNeverCoversTailThatUnreachableMirrorLacks(t *testing.T) {
	f, _ := newFileWithUncommittedAppend(t, storeA)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeC)

	f.setState(storeA, ServerDead)
	f.setState(storeB, ServerUp)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	require.Zero(t, f.TakeEffects().MinimumSize)
}

func TestCompletedRepairKeepsTailThatUnreachableMirrorMayHave(t *testing.T) {
	f, epoch := newFileWithUncommittedAppend(t, storeA, storeB)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.runToEnd(true)
	require.EqualValues(t, 2, f.TakeEffects().MinimumSize)
	require.False(t, f.MayHaveRemovedWrites(epoch))
}

func TestRemovalIsRecordedOnlyIfEveryMirrorMayHaveAcknowledged(t *testing.T) {
	for state, expectedRemoved := range map[ServerState]bool{ServerDown: true, ServerUp: false} {
		f, epoch := newFileWithUncommittedAppend(t, storeA)
		f.setState(storeB, state)
		f.LoseClient(writer)
		next := f.resumeWriterAfterRemoval()
		require.EqualValues(t, 1, f.statuses[storeA].Length)

		f.restartMetadataServer()
		require.Equal(t, expectedRemoved, f.MayHaveRemovedWrites(epoch))
		require.False(t, f.MayHaveRemovedWrites(next.Epoch))
	}
}

func TestOldRemovalsMergeAndAreNeverForgotten(t *testing.T) {
	f := newFixture(t, 2)
	const lastEpoch = 40 * maxRemovedTailCount
	for f.GrantEpoch = 10; f.GrantEpoch <= lastEpoch; f.GrantEpoch += 10 {
		f.Succession.OtherWriterEpoch = f.GrantEpoch - 2
		f.recordRemovedTail()
	}
	f.Truncate(f.size, 0)
	f.DropAllMirrors()
	f.restartMetadataServer()
	for epoch := object.Epoch(10); epoch <= lastEpoch; epoch += 10 {
		require.True(t, f.MayHaveRemovedWrites(epoch), "epoch %d", epoch)
	}
	require.False(t, f.MayHaveRemovedWrites(lastEpoch-2))
}

func TestCommitAfterFenceIsNotRemoved(t *testing.T) {
	f, _ := newFileWithUncommittedAppend(t, storeA, storeB)
	f.setState(storeB, ServerDown)
	f.AbandonIntent(writer)
	f.applyFences(f.planPastWaits())
	f.size = 2
	f.RecordCommit(f.size)

	f.resumeWriterAfterRemoval()
	require.EqualValues(t, 2, f.statuses[storeA].Length)
}

func TestRestartDuringCopyLeavesNoTornAppend(t *testing.T) {
	f := newFileWithAbandonedAppend(t, storeA)
	planned := f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.NoError(t, f.StartCopy(planned))
	f.statuses[storeB].Length = planned.Length // The last chunk has overtaken the others.
	f.restartMetadataServer()
	f.setState(storeA, ServerDead)

	f.runToEnd(true)
	require.Zero(t, f.TakeEffects().MinimumSize)
	require.EqualValues(t, 1, f.Length)
}

func TestGrantDuringRepairLeavesNoTailBeyondTheSource(t *testing.T) {
	for _, state := range []ServerState{ServerDown, ServerUp} {
		f, _ := newFileWithUncommittedAppend(t, storeB)
		f.setState(storeB, state)
		f.LoseClient(writer)
		f.resumeWriterAfterRemoval()
		require.EqualValues(t, 1, min(f.statuses[storeB].Length, f.findMirrorOnStore(storeB).TruncateLength))
	}
}

func TestExtensionCoversNoTailThatSomeMirrorLacks(t *testing.T) {
	for _, store := range []object.StoreID{storeA, storeB} {
		f, _ := newFileWithUncommittedAppend(t, store)
		f.LoseClient(writer)
		require.False(t, f.CanExtend())
		f.planPastFences()
		require.True(t, f.RemoveTornAppend())
		f.planPastFences()
		require.True(t, f.CanExtend())
		f.Truncate(f.size, 5)
		f.planPastFences()
		require.EqualValues(t, 1, f.statuses[store].Length)
	}
}

func TestSizeCoversTailOfLinuxHostBeforeGoClientWrites(t *testing.T) {
	f := newVerifiedFile(t, 2)
	_, err := f.GrantWrite(Intent{Client: otherWriter, SavesWithoutCommit: true}, nil)
	require.NoError(t, err)
	f.appendTo(storeA, storeB)
	f.size = 1
	f.ReturnIntent(otherWriter)

	intent := Intent{Client: writer, UsesWriteBack: true}
	_, err = f.GrantWrite(intent, nil)
	require.ErrorIs(t, err, ErrMustWait)
	f.runToEnd(true)
	require.EqualValues(t, 2, f.TakeEffects().MinimumSize)
	_, err = f.GrantWrite(intent, nil)
	require.NoError(t, err)
}
