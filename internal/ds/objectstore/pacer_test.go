package objectstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlySmallSyncsOnACongestedDiskArePaced(t *testing.T) {
	var pacer syncPacer
	require.Zero(t, pacer.computePause(10*time.Millisecond, 1), "a disk that is always slow")
	require.Zero(t, pacer.computePause(time.Millisecond, 1))
	require.Zero(t, pacer.computePause(2*time.Millisecond, 1))
	require.InDelta(t, 2*time.Millisecond, pacer.computePause(4*time.Millisecond, 1), float64(10*time.Microsecond))
	require.Equal(t, maxSyncPause, pacer.computePause(time.Second, 1))
	require.Zero(t, pacer.computePause(time.Second, maxPacedBlockCount+1), "a large group")
}
