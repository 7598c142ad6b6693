package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// newFileWithUnfencedMirror returns a file whose writer was revoked while storeB was
// down, after a last write to lastWritten. Another layout has written to storeA and storeC.
func newFileWithUnfencedMirror(t *testing.T, lastWritten ...object.StoreID) *fixture {
	return newVerifiedFile(t, 2).revokeWithoutFence(lastWritten...)
}

func (f *fixture) revokeWithoutFence(lastWritten ...object.StoreID) *fixture {
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.appendTo(lastWritten...)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.appendTo(listStores(f.resumeWriter().Mirrors)...)
	f.ReturnIntent(writer)
	f.restartMetadataServer()
	return f
}

// overwriteLate applies a write of the revoked writer to storeB.
func (f *fixture) overwriteLate(writeTime int64) {
	status := &f.statuses[storeB]
	status.WriteCount, status.WriteTime, status.Digest[1] = status.WriteCount+1, writeTime, 1
}

func TestRevokedWritesEnterNoCompositeUntilAccepted(t *testing.T) {
	for name, prepare := range map[string]func() *fixture{
		"revealed by the count": func() *fixture {
			f := newFileWithUnfencedMirror(t, storeA, storeB)
			f.overwriteLate(0)
			return f
		},
		"revealed by the time of a lagging clock": func() *fixture {
			f := newVerifiedFile(t, 2)
			f.clockLag = 5 * time.Minute
			f.revokeWithoutFence(storeA)
			f.overwriteLate(f.now.Add(-f.clockLag).UnixNano() + 1)
			return f
		},
		"revealed by the time of a clock that had stopped": func() *fixture {
			f := newFileWithUnfencedMirror(t, storeA)
			f.earlierSample = f.GetClockSample(storeB)
			f.now = f.now.Add(time.Second)
			f.clockLag = time.Minute
			f.overwriteLate(f.now.Add(-f.clockLag).UnixNano())
			return f
		},
		"not ruled out without a clock sample": func() *fixture {
			f := newVerifiedFile(t, 2)
			f.isClockUnknown = true
			f.revokeWithoutFence(storeA).overwriteLate(f.now.UnixNano() - 1)
			return f
		},
		"revealed by the time": func() *fixture {
			f := newFileWithUnfencedMirror(t, storeA)
			f.overwriteLate(f.now.UnixNano() + 1)
			return f
		},
	} {
		f := prepare()
		f.setState(storeB, ServerUp)
		f.setState(storeA, ServerDown)
		require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeA}, f.planPastFences().Blocker, name)
		f.setState(storeA, ServerDead)
		require.Equal(t, Blocker{Cause: BlockedByRevokedWrites, Store: storeB}, f.planPastFences().Blocker, name)
		require.True(t, f.AcceptRevokedWrites())
		f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
	}
}

func TestUnfencedMirrorThatOnlyLacksAWriteEntersComposite(t *testing.T) {
	for _, clockLag := range []time.Duration{-5 * time.Minute, 0, 5 * time.Minute} {
		f := newVerifiedFile(t, 2)
		f.clockLag = clockLag
		f.statuses[storeB].WriteTime = f.now.Add(-clockLag).UnixNano()
		f.revokeWithoutFence(storeA)
		f.setState(storeB, ServerUp)
		f.setState(storeA, ServerDead)
		f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
		require.False(t, f.AcceptRevokedWrites())
	}
}

func TestRevokedWritesAreOverwrittenFromRestartedSource(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeC)
	f.overwriteLate(0)
	f.restartServer(storeA)
	f.setState(storeB, ServerUp)
	f.requireCopy(object.CopyDifferences, storeA, storeB)
	f.runToEnd(true)
	require.True(t, f.IsVerified())
	require.False(t, f.AcceptRevokedWrites())
}

func TestRevocationWaitsForTheLeaseOfAnUnfencedMirror(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.leaseEnd = f.now.Add(time.Second)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.planPastFences()
	require.Equal(t, f.leaseEnd, f.now)
	require.False(t, f.HasIntent())
}

const testSavedSequence = 100

func TestLateReceiptRaisesThePositionUntilItIsSent(t *testing.T) {
	f := newFileWithUnfencedMirror(t, storeA)
	require.True(t, f.RecordReceipt(storeB, testSavedSequence+5))
	f.restartMetadataServer()
	f.setState(storeB, ServerUp)
	f.statuses[storeB].WriteTime = object.UndoneWriteTime
	f.planPastFences()
	f.restartMetadataServer()
	require.EqualValues(t, testSavedSequence+5, f.planUndo(f.findMirrorOnStore(storeB)).SavedSequence)
	require.True(t, f.RecordReceipt(storeB, testSavedSequence+5))
	require.False(t, f.RecordReceipt(storeB, testSavedSequence+6))
}

func TestUndoneMirrorIsTheLastResortAndMakesTheNextWriterRepeat(t *testing.T) {
	f := newFileWithUnfencedMirror(t, storeA)
	f.overwriteLate(object.UndoneWriteTime)
	f.setState(storeB, ServerUp)
	f.setState(storeA, ServerDown)
	require.Equal(t, Blocker{Cause: BlockedByServer, Store: storeA}, f.planPastFences().Blocker)
	require.False(t, f.MayHaveRemovedWrites(f.GrantEpoch))
	f.setState(storeA, ServerDead)
	f.requireCopy(object.CopyWrittenRanges, storeC, storeB)
	require.True(t, f.MayHaveRemovedWrites(f.GrantEpoch))

	requireCommit := func(isAccepted bool) {
		f.runToEnd(true)
		_, err := f.GrantWrite(Intent{Client: writer, UsesWriteBack: true}, nil)
		require.NoError(t, err)
		require.Equal(t, isAccepted, f.RecordReceipt(storeB, 2*testSavedSequence))
	}
	requireCommit(false)
	f.LoseClient(writer) // It may have missed the refusal.
	requireCommit(false)
	f.ReturnIntent(writer)
	requireCommit(true)
}

func TestUndoneMirrorDoesNotExtendTheFile(t *testing.T) {
	f := newVerifiedFile(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.setState(storeB, ServerDown)
	f.LoseClient(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeC)
	f.overwriteLate(object.UndoneWriteTime)
	f.statuses[storeB].Length++
	f.setState(storeB, ServerUp)
	f.setState(storeA, ServerDead)
	require.Equal(t, f.size, f.requireCopy(object.CopyDifferences, storeB, storeC).Length)
}

func TestCommitWithoutReceiptsHasAPositionOnlyIfTheMirrorAnsweredInTime(t *testing.T) {
	for name, test := range map[string]struct {
		answerCount int
		expected    positionState
	}{"answer": {2, positionOpen}, "no answer": {1, positionUnknown}} {
		f := newVerifiedFile(t, 2)
		f.requireGrant(writer)
		queries := f.PlanReceiptQueries()
		require.True(t, f.RecordWritesWithoutReceipts(queries[:test.answerCount]...))
		f.markUnfencedMirrors()
		state := &f.findMirrorOnStore(queries[1].Store).UnfencedState
		require.Equal(t, test.expected, state.Position, name)

		require.True(t, f.RecordWritesWithoutReceipts(queries...))
		require.Equal(t, positionUnknown, state.Position, "an undo would remove the writes of the late commit")
		state.Position = positionSent
		require.False(t, f.RecordWritesWithoutReceipts(queries...))
	}
}
