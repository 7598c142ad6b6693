package flushbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

func TestBacklogProlongsHoleWait(t *testing.T) {
	const host clientstate.Key = 2
	const timeoutPollCount, maxPollCount = 3, 2 * maxOvertakingWriteCount
	for name, test := range map[string]struct {
		beforePoll        func(*Backlog)
		expectedPollCount int
	}{
		"idle host":         {func(*Backlog) {}, timeoutPollCount},
		"sequential writes": {func(b *Backlog) { b.TrackWrite(minBacklogSlotID - 1)() }, timeoutPollCount},
		"endless backlog":   {func(b *Backlog) { b.TrackWrite(minBacklogSlotID)() }, maxOvertakingWriteCount - 1 + timeoutPollCount},
		"occupied slots":    {func(b *Backlog) { b.TrackWrite(minBacklogSlotID) }, maxPollCount},
	} {
		var tail HiddenTail
		var backlog Backlog
		now, wait := time.Now(), HoleWait{EndOffset: 2}
		tail.RecordWrite(now, host, 0, 1, 2, true)
		pollCount := 0
		for ; pollCount < maxPollCount; pollCount++ {
			if wait.ObserveBacklog(now, host, &backlog); wait.IsOver(now, &tail, false) {
				break
			}
			test.beforePoll(&backlog)
			now = now.Add(queuedWriteTimeout / 2)
		}
		require.Equal(t, test.expectedPollCount, pollCount, name)
	}
}
