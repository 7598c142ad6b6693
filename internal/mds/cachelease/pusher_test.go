package cachelease

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

const callbackLatency = 10 * time.Millisecond

// pushedClient records its callbacks. A Pusher sends them one at a time.
type pushedClient struct {
	isSilent      bool
	renewalTime   time.Time
	pending       coherence.PendingSet
	callbackCount int
	received      []coherence.FileVersion
}

func newTestPusher(clientCount int) (pusher *Pusher, keys []clientstate.Key, clients []pushedClient) {
	clients = make([]pushedClient, clientCount)
	for index := range clientCount {
		keys = append(keys, clientstate.Key(index))
	}
	return NewPusher(func(ctx context.Context, key clientstate.Key, versions []coherence.FileVersion) (coherence.PendingSet, error) {
		client := &clients[key]
		if client.callbackCount++; client.isSilent {
			<-ctx.Done()
			return 0, ctx.Err()
		}
		time.Sleep(callbackLatency)
		client.received = append(client.received, versions...)
		return client.pending, nil
	}, func(key clientstate.Key) time.Time { return clients[key].renewalTime }), keys, clients
}

func measurePush(pusher *Pusher, keys []clientstate.Key, change uint64) time.Duration {
	start := time.Now()
	pusher.PushVersion(keys, coherence.FileVersion{File: 1, Change: change}).AwaitOutcome()
	return time.Since(start)
}

func TestChangesDuringCallbackShareTheNextOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pusher, keys, clients := newTestPusher(1200)
		for change := range uint64(99) {
			pusher.PushVersion(keys, coherence.FileVersion{File: 1, Change: change + 1})
			synctest.Wait()
		}
		require.Equal(t, 2*callbackLatency, measurePush(pusher, keys, 100))
		for _, client := range clients {
			require.Equal(t, []coherence.FileVersion{{File: 1, Change: 1}, {File: 1, Change: 100}}, client.received)
		}
		synctest.Wait()
		require.Empty(t, pusher.queueByClient)
	})
}

func TestSilentClientDelaysOneChangeAndLaterGetsTheNewest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pusher, keys, clients := newTestPusher(2)
		clients[0].isSilent = true
		require.Equal(t, coherence.PushTimeout, measurePush(pusher, keys, 1))
		require.Equal(t, callbackLatency, measurePush(pusher, keys, 2))

		clients[0].isSilent = false
		pusher.RetryFailedPushes(func(clientstate.Key) bool { return true })
		time.Sleep(2 * callbackLatency)
		require.Equal(t, callbackLatency, measurePush(pusher, keys[:1], 3), "a client that has answered is awaited again")
		require.Equal(t, []coherence.FileVersion{{File: 1, Change: 2}, {File: 1, Change: 3}}, clients[0].received)
	})
}

func TestFailedClientIsAwaitedUntilItsLeaseEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pusher, keys, clients := newTestPusher(1)
		pushChange := func() Outcome {
			return pusher.PushVersion(keys, coherence.FileVersion{File: 1, Change: 1}).AwaitOutcome()
		}
		clients[0].isSilent, clients[0].renewalTime = true, time.Now()
		require.Equal(t, Undelivered, pushChange())
		require.True(t, pusher.HasFailed(keys[0]))

		time.Sleep(coherence.PushLeaseDuration - coherence.PushTimeout - time.Millisecond)
		clients[0].renewalTime = time.Now()
		require.Equal(t, Undelivered, pushChange())
		time.Sleep(time.Millisecond)
		require.Equal(t, Applied, pushChange(), "a refused renewal extends no lease")

		clients[0].isSilent, clients[0].pending = false, 1
		pusher.RetryFailedPushes(func(clientstate.Key) bool { return true })
		time.Sleep(2 * callbackLatency)
		require.False(t, pusher.HasFailed(keys[0]))
		require.Equal(t, Pending, pushChange())
	})
}

func TestBatchKeepsAllChangedBytesAndTheLatestTruncate(t *testing.T) {
	batch := newPushBatch()
	batch.addVersion(coherence.FileVersion{File: 1, Change: 1, TruncateID: 7, StartOffset: 10, EndOffset: 20})
	batch.addVersion(coherence.FileVersion{File: 1, Change: 2, StartOffset: 30, EndOffset: 40})
	require.Equal(t, coherence.FileVersion{File: 1, Change: 2, TruncateID: 7, StartOffset: 10, EndOffset: 40}, batch.versionByKey[pushKey{file: 1}])
}

func TestVersionsOfRemovedClientAreFreed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pusher, keys, clients := newTestPusher(1)
		clients[0].isSilent = true
		measurePush(pusher, keys, 1)
		pusher.RetryFailedPushes(func(clientstate.Key) bool { return false })
		require.Empty(t, pusher.queueByClient)
		require.Equal(t, 1, clients[0].callbackCount)
	})
}

func TestBatchKeepsNewestOrUnknownVersion(t *testing.T) {
	for _, changes := range [][]uint64{{1, 2}, {2, 1}, {0, 2}, {2, 0}} {
		batch, expected := newPushBatch(), uint64(2)
		for _, change := range changes {
			batch.addVersion(coherence.FileVersion{File: 1, Change: change})
		}
		if slices.Contains(changes, 0) {
			expected = 0
		}
		require.Equal(t, expected, batch.versionByKey[pushKey{file: 1}].Change, "changes %v", changes)
	}
}
