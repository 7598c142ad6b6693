package fusefs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/fsclient"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/coherence"
)

func TestPushTimesOutOnlyWithoutOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		outageEnd := time.Now().Add(time.Minute)
		stop := startStallTimer(func() bool { return time.Now().Before(outageEnd) }, func() { isStalled.Store(true) })
		time.Sleep(time.Minute + coherence.PushLeaseDuration - time.Second)
		require.False(t, isStalled.Load())
		time.Sleep(2 * time.Second)
		require.True(t, isStalled.Load())
		require.False(t, stop())
	})
}

func TestLatePushIsPendingForEarlierChanges(t *testing.T) {
	var pushes pendingPushes
	pushes.addPush(7)()
	removeLater := pushes.addPush(8)
	require.False(t, pushes.isPending(6))
	removeLate := pushes.addPush(6)
	require.True(t, pushes.isPending(6))
	removeLate()
	require.False(t, pushes.isPending(7))
	require.True(t, pushes.isPending(8))
	removeLater()
}

type fixedLeaseGuard struct {
	leaseGuard
	hasLease bool
}

func (g fixedLeaseGuard) HasLease() bool { return g.hasLease }

func TestBlockedPushOfRevokedFileDoesNotDelayTheCallback(t *testing.T) {
	for hasLease, expectedDelay := range map[bool]time.Duration{true: coherence.PushTimeout / 2, false: 0} {
		synctest.Test(t, func(t *testing.T) {
			const fileID, change = 7, 3
			fs := &fileSystem{client: new(fsclient.Client), guard: fixedLeaseGuard{hasLease: hasLease}}
			n := fs.nodes.acquire(&fsclient.Attributes{FileID: fileID})
			n.readerCount.Store(1)
			isPending := func(kind coherence.PushKind) bool {
				return fs.HandlePush(t.Context(), coherence.FileVersion{File: fileID, Kind: kind, Change: change})
			}
			// A drop holds this lock while it waits for the page of a fill.
			require.True(t, n.revalidationLock.TryAcquire(1))
			start := time.Now()
			require.True(t, isPending(coherence.PushChange))
			require.Equal(t, expectedDelay, time.Since(start), "hasLease=%t", hasLease)
			require.True(t, isPending(coherence.PushConfirmation))

			n.revalidationLock.Release(1)
			time.Sleep(2 * leaseCheckInterval) // The stall timer of the push ends at its next check.
			require.False(t, isPending(coherence.PushConfirmation))
		})
	}
}
