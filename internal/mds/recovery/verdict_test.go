package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func newRestartedFile(t *testing.T) *fixture {
	f := newFixture(t, 2)
	f.requireGrant(writer)
	f.appendTo(storeA, storeB)
	f.appendTo(storeA)
	f.restartMetadataServer()
	return f
}

func TestCleanReclaimIsLeftAlone(t *testing.T) {
	f := newRestartedFile(t)
	f.ReclaimOpen(writer)
	require.True(t, f.CompleteReclaim(writer))
	require.Equal(t, Action{}, f.planPastWaits())
	require.True(t, f.IsHeldBy(writer))
	require.Zero(t, f.Evidence)
}

func TestMissingReclaimIsRepairedInOrder(t *testing.T) {
	f := newRestartedFile(t)
	require.False(t, f.CompleteReclaim(writer))
	require.Equal(t, EvidenceMissingReclaim, f.Evidence)
	require.Equal(t, ActionSync, f.Plan().Kind, "the evidence is durable before the first fence")
	f.runToEnd(true)
	var steps []EventKind
	for _, event := range f.History {
		steps = append(steps, event.Kind)
	}
	require.Equal(t, []EventKind{EventEvidence, EventFence, EventFence, EventRelease, EventSource, EventCopy, EventVerified}, steps)
	require.True(t, f.IsVerified())
}

func TestFileClosedWithoutALayoutReturnIsNoMissingReclaim(t *testing.T) {
	for _, isGrantedAgain := range []bool{false, true} {
		f := newFixture(t, 2)
		f.requireGrant(writer)
		f.MarkIntentClosed(writer)
		if isGrantedAgain {
			f.requireGrant(writer)
		}
		f.restartMetadataServer()
		f.CompleteReclaim(writer)
		require.Equal(t, isGrantedAgain, f.Evidence == EvidenceMissingReclaim)
		f.runToEnd(true)
		require.True(t, f.IsVerified())
	}
}

func TestOnlyAcceptedReportSelectsSource(t *testing.T) {
	f := newRestartedFile(t)
	require.True(t, f.ReportWriteErrors(writer, []object.StoreID{storeA}))
	f.CompleteReclaim(writer)
	f.requireCopy(object.CopyDifferences, storeB, storeA)

	f = newRestartedFile(t)
	require.False(t, f.ReportWriteErrors(writer, []object.StoreID{storeA, storeD}))
	require.Equal(t, EvidenceStaleReport, f.Evidence)
	f.CompleteReclaim(writer)
	f.requireCopy(object.CopyDifferences, storeA, storeB)
}

func TestStartCopyChecksEachPrecondition(t *testing.T) {
	for expected, breakPrecondition := range map[error]func(*fixture){
		ErrEvidenceNotDurable: func(f *fixture) { f.markChanged() },
		ErrWriterNotFenced:    func(f *fixture) { f.resetRound() },
		ErrWriteIntentOpen:    func(f *fixture) { f.Intent.Client = writer },
	} {
		f := newFileWithPartialMirror(t)
		planned := f.requireCopy(object.CopyDifferences, storeA, storeC)
		breakPrecondition(f)
		require.ErrorIs(t, f.StartCopy(planned), expected)
	}
}

func TestNoLayoutHasSingleMirror(t *testing.T) {
	f := newVerifiedFile(t, 2)
	for _, store := range []object.StoreID{storeB, storeC, storeD} {
		f.setState(store, ServerDown)
	}
	f.requireNoGrant(writer)
	require.Equal(t, BlockedByNoTarget, f.planPastFences().Blocker.Cause)
	f.requireNoGrant(writer)
}

func TestFilePlacedForReaderGetsItsFullMirrorCount(t *testing.T) {
	f := newFixture(t, 3)
	f.setState(storeC, ServerDown)
	f.setState(storeD, ServerDown)
	require.True(t, f.PlaceMirrors())
	f.setState(storeC, ServerUp)
	f.writeAndReturn()
	f.runToEnd(true)
	require.Equal(t, []object.StoreID{storeA, storeB, storeC}, f.listReadableStores())
}

func TestMirrorCountOfFileWithoutMirrorsIsStored(t *testing.T) {
	f := newFixture(t, 2)
	f.SetMirrorCount(3)
	require.True(t, f.TakeEffects().IsRecordChanged)
}
