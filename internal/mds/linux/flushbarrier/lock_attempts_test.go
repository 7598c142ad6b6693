package flushbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestOnlySpacedLockAttemptsWithoutWritesEndAMark(t *testing.T) {
	var barrier Barrier
	mark, _ := barrier.AddMark(startTime, writer, nil)
	for range 2 * lockAttemptCount {
		mark.RecordLockAttempt(getTimeAt(1))
	}
	mark.RecordLockAttempt(getTimeAt(2))
	require.False(t, mark.IsFlushedByLockAttempts(getTimeAt(3), nil), "simultaneous attempts count once")

	now := getTimeAt(3)
	mark.RecordLockAttempt(now)
	require.True(t, mark.IsFlushedByLockAttempts(now, nil))
	require.True(t, mark.IsFlushedByLockAttempts(now, Mirrors{{FlushState: object.FlushState{WriteCount: 1, IdleDuration: 2 * time.Second}}}))
	require.False(t, mark.IsFlushedByLockAttempts(now, Mirrors{idleMirror}), "a write followed the first attempt")
	require.False(t, mark.IsFlushedByLockAttempts(now, Mirrors{{IsUnreachable: true}}))

	barrier.RecordWriteRequest(now, writer)
	require.False(t, mark.IsFlushedByLockAttempts(now, nil), "a write request followed the first attempt")

	mark.RecordLockAttempt(getTimeAt(4))
	mark.RecordLockAttempt(getTimeAt(5))
	now = getTimeAt(6)
	mark.RecordLockAttempt(now)
	require.True(t, mark.IsFlushedByLockAttempts(now, nil))
	barrier.AddMark(now, writer, nil)
	require.False(t, mark.IsFlushedByLockAttempts(now, nil), "an interruption followed the attempts")
}
