package openstate

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

func TestWaitingWriterPrecedesLaterReaders(t *testing.T) {
	const writer clientstate.Key = 100
	var shared rangelock.Lock
	pollAsWriter := func(f *queueFixture, duration time.Duration) {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(lockClaimTimeout / 2) {
			require.False(f.t, f.tryLock(writer, 0, true))
		}
	}
	// Client 1 holds a shared lock, writer waits for it, and client 2 waits behind writer for a shared one.
	for name, check := range map[string]func(*testing.T, *queueFixture){
		"the writer is next": func(t *testing.T, f *queueFixture) {
			require.NoError(t, f.table.ReleaseClient(1))
			require.False(t, f.requestLock(2, shared, true))
			require.True(t, f.tryLock(writer, 0, true))
		},
		"a holder and a request that does not block pass it": func(t *testing.T, f *queueFixture) {
			require.True(t, f.requestLock(1, shared, true))
			require.True(t, f.requestLock(3, shared, false))
		},
		"a silent writer expires without a further request": func(t *testing.T, f *queueFixture) {
			time.Sleep(queueCheckInterval + lockClaimTimeout)
			synctest.Wait()
			require.Contains(t, f.notified, clientstate.Key(2))
			require.True(t, f.requestLock(2, shared, true))
		},
		"readers for which the holder waits are delayed once": func(t *testing.T, f *queueFixture) {
			pollAsWriter(f, minPrecedenceDuration)
			for reader := clientstate.Key(2); reader < 10; reader++ {
				require.True(t, f.requestLock(reader, shared, true))
				require.NoError(t, f.table.ReleaseClient(reader))
			}
		},
		"slow readers double the precedence": func(t *testing.T, f *queueFixture) {
			pollAsWriter(f, minPrecedenceDuration)
			require.True(t, f.requestLock(2, shared, true))
			require.NoError(t, f.table.ReleaseClient(1))
			pollAsWriter(f, 2*minPrecedenceDuration)
			require.True(t, f.requestLock(3, shared, true))
			require.NoError(t, f.table.ReleaseClient(2))
			pollAsWriter(f, 2*minPrecedenceDuration-time.Second)
			require.False(t, f.requestLock(4, shared, true))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newQueueFixture(t)
				require.True(t, f.requestLock(1, shared, true))
				require.False(t, f.tryLock(writer, 0, true))
				require.False(t, f.requestLock(2, shared, true))
				check(t, f)
			})
		})
	}
}

func TestPrecedenceGrowsOnlyWithHoldTime(t *testing.T) {
	for holdTime, expectedSeconds := range map[time.Duration][]float64{
		time.Second: {10, 20, 40, 10, 10, 10},
		time.Minute: {10, 20, 40, 80, 160, 240, 240},
	} {
		synctest.Test(t, func(t *testing.T) {
			var p precedence
			for _, expected := range expectedSeconds {
				previousEndTime := p.endTime
				for !p.isActive() {
					time.Sleep(holdTime)
					p.startGeneration()
				}
				require.GreaterOrEqual(t, time.Since(previousEndTime), minPrecedenceDuration)
				require.Equal(t, time.Duration(expected)*time.Second, time.Until(p.endTime))
				time.Sleep(p.duration)
			}
		})
	}
}
