package namecache

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// renamedFile is a file that another client has renamed, as one Linux host opens it.
type renamedFile struct {
	history *History
	now     time.Time
}

const renamingClient, openingHost, renamedFileID = 1, 2, 3

var formerLocation = namespace.Location{Directory: namespace.RootID, Name: "result"}

func newRenamedFile() *renamedFile {
	f := &renamedFile{NewHistory(), time.Now()}
	f.history.RecordRemoval(f.now, renamingClient, formerLocation, namespace.TypedID{ID: renamedFileID, Type: namespace.TypeRegular})
	return f
}

func (f *renamedFile) requireVerdict(t *testing.T, delay time.Duration, isWrite bool, expected Verdict) *OpenAttempt {
	t.Helper()
	f.now = f.now.Add(delay)
	attempt := &OpenAttempt{Client: openingHost, File: renamedFileID, IsWrite: isWrite, ArrivalTime: f.now}
	require.Equal(t, expected, f.history.evaluateOpen(f.now, attempt))
	return attempt
}

func TestOpenOfARenamedFileIsAcceptedOnlyIfNoLookupFollowsItsRefusal(t *testing.T) {
	f := newRenamedFile()
	require.Equal(t, VerdictAccept, f.history.evaluateOpen(f.now, &OpenAttempt{Client: renamingClient, File: renamedFileID, ArrivalTime: f.now}))
	f.requireVerdict(t, time.Millisecond, true, VerdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	require.Equal(t, VerdictAccept, f.history.evaluateOpen(f.now.Add(pathWalkTimeout), waiting))
	f.history.RecordObservation(f.now, openingHost, formerLocation)
	for range 2 {
		require.Equal(t, VerdictRefuse, f.history.evaluateOpen(f.now.Add(pathWalkTimeout), waiting))
	}
	f.requireVerdict(t, pathWalkTimeout, true, VerdictAccept)
}

func TestReaderThatKnowsOnlyTheNewNameIsNotRefused(t *testing.T) {
	f := newRenamedFile()
	f.history.RecordLookup(f.now, openingHost, renamedFileID)
	f.requireVerdict(t, time.Millisecond, false, VerdictAccept)
}

func TestWriterIsRefusedUntilItHasDiscardedTheFormerName(t *testing.T) {
	f := newRenamedFile()
	for _, delay := range []time.Duration{time.Millisecond, time.Millisecond, 2 * pathWalkTimeout} {
		f.requireVerdict(t, delay, true, VerdictRefuse)
		f.history.RecordLookup(f.now, openingHost, renamedFileID)
	}
	f.history.RecordObservation(f.now, openingHost, namespace.Location{Directory: formerLocation.Directory})
	f.requireVerdict(t, 2*pathWalkTimeout, true, VerdictAccept)
}

func TestWriterIsRefusedForARemovalThatTheHistoryLacks(t *testing.T) {
	f := &renamedFile{NewHistory(), time.Now()}
	f.history.AddForgottenRemovals(&namespace.Inode{ID: renamedFileID, NameRemovalCount: 1, ChangeTime: f.now.UnixNano()})
	f.requireVerdict(t, time.Hour, false, VerdictAccept)
	f.requireVerdict(t, 0, true, VerdictRefuse)
	f.requireVerdict(t, 2*pathWalkTimeout, true, VerdictAccept)
}

func TestTruncateOfAnExemptOpenIsRefusedWithoutALookupOfTheFile(t *testing.T) {
	f := newRenamedFile()
	f.requireVerdict(t, time.Millisecond, true, VerdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	f.history.RecordObservation(f.now, openingHost, formerLocation)
	require.Equal(t, VerdictRefuse, f.history.evaluateOpen(f.now.Add(pathWalkTimeout), waiting))
	f.requireVerdict(t, pathWalkTimeout, true, VerdictAccept)
	require.True(t, f.history.RefuseTruncate(f.now, openingHost, renamedFileID))
}

func TestNoRoundStartsBeforeTheWaitersOfThePreviousOneAreJudged(t *testing.T) {
	f := newRenamedFile()
	f.requireVerdict(t, time.Millisecond, true, VerdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	f.history.RecordLookup(f.now, openingHost, renamedFileID)
	f.requireVerdict(t, pathWalkTimeout, true, verdictWait)
	require.Equal(t, VerdictRefuse, f.history.evaluateOpen(f.now, waiting))
	f.requireVerdict(t, 0, true, VerdictAccept)
}

func TestReaderIsRefusedForARecentRemovalThatTheHistoryLacks(t *testing.T) {
	f := &renamedFile{NewHistory(), time.Now()}
	f.history.RecordLookup(f.now.Add(-time.Second), openingHost, renamedFileID)
	f.history.AddForgottenRemovals(&namespace.Inode{ID: renamedFileID, LinkCount: 1, NameRemovalCount: 1, ChangeTime: f.now.UnixNano()})
	f.requireVerdict(t, time.Second, false, VerdictRefuse)
	f.requireVerdict(t, time.Millisecond, false, VerdictAccept)
	require.Nil(t, f.history.findRound(openingHost, renamedFileID))
}

func TestConcurrentReadersOfAnUnlinkedFileWithoutHistoryAreRefused(t *testing.T) {
	history, now := NewHistory(), time.Now()
	history.AddForgottenRemovals(&namespace.Inode{ID: renamedFileID, Type: namespace.TypeRegular, ChangeTime: now.Add(-time.Hour).UnixNano()})
	first := OpenAttempt{Client: openingHost, File: renamedFileID, IsUnlinked: true, IsOpen: true, ArrivalTime: now}
	second := first
	require.Equal(t, VerdictRefuse, history.evaluateOpen(now, &first))
	require.Equal(t, verdictWait, history.evaluateOpen(now, &second))
	require.Equal(t, VerdictRefuse, history.evaluateOpen(now.Add(pathWalkTimeout), &second))
}

func TestEvictedRemovalInvalidatesEarlierObservations(t *testing.T) {
	history, now := NewHistory(), time.Now()
	history.RecordObservation(now, openingHost, formerLocation)
	directory := namespace.TypedID{ID: renamedFileID, Type: namespace.TypeDirectory}
	history.RecordRemoval(now.Add(time.Second), renamingClient, formerLocation, directory)
	for index := range nameHistoryLength {
		history.RecordRemoval(now.Add(time.Second), renamingClient, namespace.Location{Directory: namespace.RootID, Name: strconv.Itoa(index)}, directory)
	}
	require.False(t, history.MayExpectOtherType(openingHost, formerLocation, namespace.TypeRegular))
	require.True(t, history.MayTrustUnknownRemoval(openingHost, formerLocation, namespace.TypeRegular))
	history.RecordObservation(now.Add(2*time.Second), openingHost, formerLocation)
	require.False(t, history.MayTrustUnknownRemoval(openingHost, formerLocation, namespace.TypeRegular))
}

func TestOpenOfAFileThatARenameHasReplacedIsRefusedLongAfterItsLookup(t *testing.T) {
	f := &renamedFile{NewHistory(), time.Now()}
	f.history.RecordObservation(f.now.Add(-time.Hour), openingHost, formerLocation)
	f.history.RecordRemoval(f.now, renamingClient, formerLocation, namespace.TypedID{ID: renamedFileID, Type: namespace.TypeRegular})
	f.history.RecordCreation(f.now.Add(-time.Millisecond), formerLocation) // That is the arrival of the RENAME.
	f.requireVerdict(t, time.Millisecond, true, VerdictRefuse)
}

func TestRepeatedWalkMakesNoRefusalOfAResolvedDirectoryDue(t *testing.T) {
	f := newRenamedFile()
	for _, delay := range []time.Duration{2 * pathWalkTimeout, time.Millisecond} {
		f.history.RecordObservation(f.now.Add(time.Microsecond), openingHost, namespace.Location{Directory: formerLocation.Directory})
		f.now = f.now.Add(delay)
		require.False(t, f.history.RefusePath(OpenAttempt{Client: openingHost, File: renamedFileID, IsWrite: true, ArrivalTime: f.now}, RefusalByName))
	}
}

func TestStallDoesNotExtendTheExemptionOfCallsByName(t *testing.T) {
	f := newRenamedFile()
	f.requireVerdict(t, time.Millisecond, true, VerdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	f.history.RecordLookup(f.now, openingHost, renamedFileID)
	require.Equal(t, VerdictRefuse, f.history.evaluateOpen(f.now.Add(pathWalkTimeout), waiting))
	waiting.round.isHeld = true
	f.requireVerdict(t, 3*pathWalkTimeout, true, VerdictRefuse)
}
