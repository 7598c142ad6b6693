package flushbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func getTimeAt(second int) time.Time { return startTime.Add(time.Duration(second) * time.Second) }

func TestBlockedWriteBackPausesTheLastPeriod(t *testing.T) {
	for _, testCase := range []struct {
		name                                    string
		pauseStart, pauseEnd, expectedDueSecond int
	}{
		{"within the first period", 10, 30, 80},
		{"beyond the first period", 10, 100, 140},
		{"within the last period", 60, 65, 85},
		{"beyond the last period", 70, 200, 210},
	} {
		var barrier Barrier
		mark, _ := barrier.AddMark(startTime, writer, nil)
		second := 0
		for !mark.IsDue(getTimeAt(second)) {
			second++
			mark.AdvanceTimer(getTimeAt(second), second > testCase.pauseStart && second < testCase.pauseEnd)
		}
		require.Equal(t, testCase.expectedDueSecond, second, "due time after a pause %s", testCase.name)
		require.False(t, mark.HasExceededPauseLimit())
		mark.AdvanceTimer(getTimeAt(second).Add(maxPausedDuration), true)
		require.True(t, mark.HasExceededPauseLimit())
	}
}

func TestDelayedFlushBlocksUntilItsOwnRetrySucceeds(t *testing.T) {
	var flushes DelayedFlushes
	flushes.RecordResult(startTime, 1, false)
	require.False(t, flushes.IsBlocking(startTime))
	flushes.RecordResult(startTime, 1, true)
	flushes.RecordResult(startTime, 2, false)
	require.True(t, flushes.IsBlocking(getTimeAt(10)))
	flushes.RecordResult(getTimeAt(10), 1, false)
	require.False(t, flushes.IsBlocking(getTimeAt(10).Add(requestTimeout)))
}

func TestRestoredMarkContinuesItsTimer(t *testing.T) {
	var barrier, restored Barrier
	mark, _ := barrier.AddMark(startTime, writer, nil)
	_, isChanged := mark.UpdateCheckpoint(startTime, false)
	require.True(t, isChanged)
	_, isChanged = mark.UpdateCheckpoint(getTimeAt(1), false)
	require.False(t, isChanged)
	checkpoint, isChanged := mark.UpdateCheckpoint(getTimeAt(50), false)
	require.True(t, isChanged)

	mark = restored.RestoreMark(getTimeAt(1000), writer, checkpoint)
	mark.AdvanceTimer(getTimeAt(1005), false)
	require.False(t, mark.IsDue(getTimeAt(1034)))
	require.True(t, mark.IsDue(getTimeAt(1035)))

	restored.AddMark(getTimeAt(1010), writer, nil)
	checkpoint, isChanged = mark.UpdateCheckpoint(getTimeAt(1010), false)
	require.True(t, isChanged, "a second interruption is not stored")
	require.Equal(t, WriteBackTimeout, checkpoint.Remaining)
}

func TestOnlyTheFirstReclaimOfAGrantResetsTheTimer(t *testing.T) {
	var barrier, restored Barrier
	mark, _ := barrier.RecordReclaim(startTime, writer, &Grant{Epoch: 1})
	checkpoint, _ := mark.UpdateCheckpoint(getTimeAt(50), false)
	mark = restored.RestoreMark(getTimeAt(50), writer, checkpoint)
	mark.AdvanceTimer(getTimeAt(50), false)

	restored.RecordReclaim(getTimeAt(50), writer, &Grant{Epoch: 1})
	require.True(t, mark.IsDue(getTimeAt(80)))
	restored.RecordReclaim(getTimeAt(50), writer, &Grant{Epoch: 2})
	require.False(t, mark.IsDue(getTimeAt(129)))
}
