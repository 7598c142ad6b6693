package objectstore

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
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

func TestSyncIntervalIncludesTheSyncAndSparesLargeGroups(t *testing.T) {
	pacer := syncPacer{interval: 9 * time.Millisecond}
	require.Equal(t, 8*time.Millisecond, pacer.computePause(time.Millisecond, 1))
	require.Equal(t, 2*time.Millisecond, pacer.computePause(7*time.Millisecond, 1))
	require.Zero(t, pacer.computePause(time.Second, 1))
	require.Zero(t, pacer.computePause(time.Millisecond, maxPacedBlockCount+1))
}

func TestRunnableWritersShareASyncOnOneThread(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const writerCount = 32
	store := openStore(t, makeConfig(vfs.NewMem()))
	firstSequence, data := store.GetSequence(), generateData(1, blockSize)
	var writers sync.WaitGroup
	for index := range object.FileID(writerCount) {
		writers.Go(func() {
			assert.NoError(t, store.Write(object.ID{File: index + 1}, makeWriteAccess(1), 0, data, false))
			assert.NoError(t, store.Sync())
		})
	}
	writers.Wait()
	require.Less(t, store.GetSequence()-firstSequence, uint64(writerCount/2), "each sync ends a frame")
}
