package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

// renamedFile is a file that another client has renamed, as one Linux host opens it.
type renamedFile struct {
	history *nameHistory
	now     time.Time
}

const renamingClient, openingHost, renamedFileID = 1, 2, 3

var formerLocation = namespace.Location{Directory: namespace.RootID, Name: "result"}

func newRenamedFile() *renamedFile {
	f := &renamedFile{newNameHistory(), time.Now()}
	f.history.recordRemoval(nameRemoval{renamingClient, formerLocation, f.now}, namespace.TypedID{ID: renamedFileID, Type: namespace.TypeRegular})
	return f
}

func (f *renamedFile) requireVerdict(t *testing.T, delay time.Duration, isWrite bool, expected openVerdict) *openAttempt {
	t.Helper()
	f.now = f.now.Add(delay)
	attempt := &openAttempt{client: openingHost, file: renamedFileID, isWrite: isWrite, arrivalTime: f.now}
	require.Equal(t, expected, f.history.judgeOpen(f.now, attempt))
	return attempt
}

func TestOpenOfARenamedFileIsAcceptedOnlyIfNoLookupFollowsItsRefusal(t *testing.T) {
	f := newRenamedFile()
	require.Equal(t, verdictAccept, f.history.judgeOpen(f.now, &openAttempt{client: renamingClient, file: renamedFileID, arrivalTime: f.now}))
	f.requireVerdict(t, time.Millisecond, true, verdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	require.Equal(t, verdictAccept, f.history.judgeOpen(f.now.Add(pathWalkTimeout), waiting))
	f.history.recordObservation(f.now, openingHost, formerLocation)
	for range 2 {
		require.Equal(t, verdictRefuse, f.history.judgeOpen(f.now.Add(pathWalkTimeout), waiting))
	}
	f.requireVerdict(t, pathWalkTimeout, true, verdictAccept)
}

func TestReaderThatKnowsOnlyTheNewNameIsNotRefused(t *testing.T) {
	f := newRenamedFile()
	f.history.recordLookup(f.now, openingHost, renamedFileID)
	f.requireVerdict(t, time.Millisecond, false, verdictAccept)
}

func TestWriterIsRefusedUntilItHasDiscardedTheFormerName(t *testing.T) {
	f := newRenamedFile()
	for _, delay := range []time.Duration{time.Millisecond, time.Millisecond, 2 * pathWalkTimeout} {
		f.requireVerdict(t, delay, true, verdictRefuse)
		f.history.recordLookup(f.now, openingHost, renamedFileID)
	}
	f.history.recordObservation(f.now, openingHost, namespace.Location{Directory: formerLocation.Directory})
	f.requireVerdict(t, 2*pathWalkTimeout, true, verdictAccept)
}

func TestWriterIsRefusedForARemovalThatTheHistoryLacks(t *testing.T) {
	f := &renamedFile{newNameHistory(), time.Now()}
	f.history.addForgottenRemovals(&namespace.Inode{ID: renamedFileID, NameRemovalCount: 1, ChangeTime: f.now.UnixNano()})
	f.requireVerdict(t, time.Hour, false, verdictAccept)
	f.requireVerdict(t, 0, true, verdictRefuse)
	f.requireVerdict(t, 2*pathWalkTimeout, true, verdictAccept)
}

func TestTruncateOfAnExemptOpenIsRefusedWithoutALookupOfTheFile(t *testing.T) {
	f := newRenamedFile()
	f.requireVerdict(t, time.Millisecond, true, verdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	f.history.recordObservation(f.now, openingHost, formerLocation)
	require.Equal(t, verdictRefuse, f.history.judgeOpen(f.now.Add(pathWalkTimeout), waiting))
	f.requireVerdict(t, pathWalkTimeout, true, verdictAccept)
	require.True(t, f.history.refuseTruncate(f.now, openingHost, renamedFileID))
}

func TestNoRoundStartsBeforeTheWaitersOfThePreviousOneAreJudged(t *testing.T) {
	f := newRenamedFile()
	f.requireVerdict(t, time.Millisecond, true, verdictRefuse)
	waiting := f.requireVerdict(t, time.Millisecond, true, verdictWait)
	f.history.recordLookup(f.now, openingHost, renamedFileID)
	f.requireVerdict(t, pathWalkTimeout, true, verdictWait)
	require.Equal(t, verdictRefuse, f.history.judgeOpen(f.now, waiting))
	f.requireVerdict(t, 0, true, verdictAccept)
}
