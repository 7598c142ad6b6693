package fusefs

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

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
