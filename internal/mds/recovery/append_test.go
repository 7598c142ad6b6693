package recovery

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileWithAbandonedAppend returns a file of length 1 whose lost writer has announced an append
// of length 2. Its first write has reached both mirrors, and its last one lastWriteStores.
func newFileWithAbandonedAppend(t *testing.T, lastWriteStores ...object.StoreID) *fixture {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.AnnounceAppend(1, 3, f.size)
	f.appendTo(storeA, storeB)
	f.appendTo(lastWriteStores...)
	f.size = 1
	f.LoseClient(writer)
	return f
}

func TestSizeCoversAnnouncedAppendOnlyOnceEveryMirrorHasIt(t *testing.T) {
	f := newFileWithAbandonedAppend(t, storeA)

	planned := f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.Zero(t, f.TakeEffects().MinimumSize)
	f.runCopy(planned, true)
	f.runToEnd(true)
	require.EqualValues(t, 3, f.TakeEffects().MinimumSize)
}

func TestInterruptedCopyLeavesNoTornAppend(t *testing.T) {
	for name, interruptCopy := range map[string]func(*fixture) error{
		"damaged block and lost reply": func(f *fixture) error {
			f.statuses[storeA].DamagedBlockCount = 1
			return context.DeadlineExceeded
		},
		"damage report before the reply": func(f *fixture) error {
			f.statuses[storeA].DamagedBlockCount = 1
			f.ReportDamage(storeA)
			return nil
		},
		"source lost after the last chunk overtook another": func(f *fixture) error {
			f.setState(storeA, ServerDead)
			return context.DeadlineExceeded
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFileWithAbandonedAppend(t, storeA)
			planned := f.requireCopy(object.CopyDifferences, storeA, storeB)
			require.NoError(t, f.StartCopy(planned))
			// The target reaches the source's length without its content.
			f.statuses[storeB].Length = planned.Length
			err := interruptCopy(f)
			var reply object.CopyResult
			if err == nil {
				reply = object.CopyResult{IsFinished: true, Source: f.statuses[storeA], Target: f.statuses[storeB]}
			}
			f.ApplyCopy(planned, reply, err)

			f.runToEnd(true)
			require.True(t, f.IsVerified())
			require.Zero(t, f.TakeEffects().MinimumSize)
			require.EqualValues(t, 1, f.Length)
		})
	}
}

func TestCopyOfWrittenRangesIncludesTailOnlyIfItMayBeSaved(t *testing.T) {
	for mayHaveSavedTail, expectedLength := range map[bool]uint64{false: 2, true: 3} {
		for _, target := range []object.StoreID{storeA, storeB} {
			f := newFileWithPartialMirror(t)
			f.appendTo(storeC)
			f.size = 2
			f.MayHaveSavedTail = mayHaveSavedTail
			if target == storeA {
				f.restartServer(storeA)
			} else {
				f.setState(storeB, ServerUp)
				f.setState(storeA, ServerDown)
			}

			require.Equal(t, expectedLength, f.requireCopy(object.CopyWrittenRanges, storeC, target).Length)
			require.Equal(t, !mayHaveSavedTail, f.MayHaveRemovedWrites(f.GrantEpoch))
		}
	}
}

func TestTruncateOfHoleFencesReadersOnlyIfSizeShrinks(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.sentFences = nil
	f.Truncate(1, 4)
	f.planPastFences()
	require.Empty(t, f.sentFences)

	f.Truncate(4, 2)
	f.planPastFences()
	require.Len(t, f.sentFences, 2)
	for _, fence := range f.sentFences {
		require.EqualValues(t, 2, fence.TruncateLength)
	}
}

func TestFailedCopyKeepsAppendThatUnreachableMirrorMayHave(t *testing.T) {
	f := newFileWithAbandonedAppend(t, storeA, storeB)
	f.setState(storeB, ServerDead)
	planned := f.requireCopy(object.CopyDifferences, storeA, storeC)
	require.NoError(t, f.StartCopy(planned))
	f.ApplyCopy(planned, object.CopyResult{}, context.DeadlineExceeded)

	f.runToEnd(true)
	require.True(t, f.IsVerified())
	require.EqualValues(t, 3, f.TakeEffects().MinimumSize)
	require.EqualValues(t, 3, f.Length)
}

func TestSizeNeverCoversTailThatIsLostWithTheSource(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.size = 1
	f.LoseClient(writer)

	f.requireCopy(object.CopyDifferences, storeA, storeB)
	require.True(t, f.HasAbandonedAppend())
	f.setState(storeA, ServerDead)
	f.runToEnd(true)
	require.Zero(t, f.TakeEffects().MinimumSize)
	require.False(t, f.HasAbandonedAppend())
}

func TestSizeCoversDiscardedWritesBeforeTheNextGrant(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.size = 1
	f.ReturnUnfinished(writer)
	f.RecordRefusal(writer)

	f.requireNoGrant(writer)
	f.runToEnd(true)
	require.EqualValues(t, 2, f.TakeEffects().MinimumSize)
	f.requireGrant(writer)
}

// The writer never repeats a write that every mirror has acknowledged, and its next commit covers it.
func TestRemovalOfUnmirroredTailKeepsAcknowledgedWrite(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA)
	f.appendTo(storeA)
	f.size = 1
	require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeB}))
	f.ReturnUnfinished(writer)
	f.AddWaiter(writer)
	f.runToEnd(false)
	grant, err := f.requestGrant(writer)
	f.RemoveWaiter(writer)
	if err != nil {
		grant = f.resumeWriter()
	}
	f.appendTo(listStores(grant.Mirrors)...)
	f.appendTo(storeA)
	f.size = 1
	f.LoseClient(writer)

	f.planPastFences()
	f.requireNoGrant(otherWriter)
	f.runToEnd(true)
	require.GreaterOrEqual(t, f.Length, uint64(2))
	require.GreaterOrEqual(t, f.TakeEffects().MinimumSize, uint64(2))
}

func TestSizeCoversDiscardedWritesAfterRestart(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.size = 1
	f.ReturnUnfinished(writer)
	f.RecordRefusal(writer)
	f.restartMetadataServer()

	f.requireNoGrant(writer)
	f.resumeWriter()
	require.EqualValues(t, 2, f.TakeEffects().MinimumSize)
}
