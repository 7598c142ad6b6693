package nfsserver

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
)

func TestOpenOfARenamedFileIsAcceptedOnlyIfNoLookupFollowsItsRefusal(t *testing.T) {
	const renamer, host, file = 1, 2, 3
	history, now := newNameHistory(), time.Now()
	location := namespace.Location{Directory: namespace.RootID, Name: "result"}
	history.recordRemoval(nameRemoval{renamer, location, now}, namespace.TypedID{ID: file, Type: namespace.TypeRegular})
	judgeAfter := func(delay time.Duration) openVerdict {
		now = now.Add(delay)
		return history.judgeOpen(now, openAttempt{client: host, file: file, isWrite: true, arrivalTime: now})
	}
	require.Equal(t, verdictAccept, history.judgeOpen(now, openAttempt{client: renamer, file: file, arrivalTime: now}))
	require.Equal(t, verdictRefuse, judgeAfter(time.Millisecond))
	require.Equal(t, verdictWait, judgeAfter(time.Millisecond))
	waiting := openAttempt{client: host, file: file, isWrite: true, arrivalTime: now}
	require.Equal(t, verdictAccept, history.judgeOpen(now.Add(pathWalkTimeout), waiting))
	history.recordObservation(now, host, location)
	for range 2 {
		require.Equal(t, verdictRefuse, history.judgeOpen(now.Add(pathWalkTimeout), waiting))
	}
	require.Equal(t, verdictAccept, judgeAfter(pathWalkTimeout))
}

func TestHostThatKnowsOnlyTheNewNameIsNotRefused(t *testing.T) {
	const renamer, host, file = 1, 2, 3
	history, now := newNameHistory(), time.Now()
	removal := nameRemoval{renamer, namespace.Location{Directory: namespace.RootID, Name: "staged"}, now.Add(-time.Millisecond)}
	history.recordRemoval(removal, namespace.TypedID{ID: file, Type: namespace.TypeRegular})
	history.recordObservation(now, host, namespace.Location{Directory: file})
	require.Equal(t, verdictAccept, history.judgeOpen(now, openAttempt{client: host, file: file, isWrite: true, arrivalTime: now}))
}
