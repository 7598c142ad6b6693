package flushbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

func TestDelayedWriteIsExpectedWhileItsHostKeepsWriting(t *testing.T) {
	const host, otherHost clientstate.Key = 2, 3
	for writer, expectedIsOver := range map[clientstate.Key]bool{host: false, otherHost: true} {
		var tail HiddenTail
		now, wait := time.Now(), HoleWait{EndOffset: 2}
		tail.RecordDelayedWrite(now, host, 0)
		for offset := uint64(1); offset <= 4; offset++ {
			now = now.Add(retryTimeout / 2)
			tail.RecordWrite(now, writer, 0, offset, offset+1, true)
			tail.RecordAnsweredWrite(now, writer, offset)
			wait.IsOver(now, &tail, false)
		}
		require.Equal(t, expectedIsOver, wait.IsOver(now, &tail, false))
		require.True(t, wait.IsOver(now.Add(2*retryTimeout), &tail, false))
	}
}

func TestOnlyDelayedWritePostponesExpiry(t *testing.T) {
	const host clientstate.Key = 2
	var tail HiddenTail
	startTime := time.Now()
	tail.RecordWrite(startTime, host, 0, 1, 2, true)
	tail.PostponeExpiry()
	expiryTime := startTime.Add(WriteBackTimeout)
	require.Equal(t, expiryTime, tail.GetExpiryTime())
	tail.RecordDelayedWrite(expiryTime, host, 0)
	tail.PostponeExpiry()
	require.Equal(t, expiryTime.Add(retryTimeout), tail.GetExpiryTime())
}
