package objectstore

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func TestReadsDoNotHideHungBatch(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	l := &writeLog{writer: segmentWriter{files: store.files}, currentBatch: startBatch(store.files.meter, blockSize)}
	l.currentBatch.startTime = time.Now().Add(-2 * hungBatchDuration)
	store.files.meter.workBytes.Add(10_000 * operationBytes)
	require.Greater(t, l.getSyncLatency(), hungBatchDuration)
}

func TestReadsDoNotHideSlowParallelDisk(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if (op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileSyncData) && strings.Contains(op.Path, "segments") {
			time.Sleep(2 * control.SlowSyncLatency)
		}
		return nil
	}))))
	stopBackgroundTasks(store)
	data := generateData(1, blockSize)
	writeStable(t, store, objectA, 0, data)
	var readers sync.WaitGroup
	t.Cleanup(readers.Wait)
	for range 32 {
		readers.Go(func() {
			for t.Context().Err() == nil {
				_, _, _ = store.Read(objectA, readAccess, 0, make([]byte, blockSize)) // Only its duration matters.
			}
		})
	}
	require.Eventually(t, func() bool { return store.files.meter.readCount.Load() > 32 }, time.Minute, time.Millisecond)
	slowCount := 0
	for deadline := time.Now().Add(time.Minute); slowCount < 3; {
		require.True(t, time.Now().Before(deadline), "the disk is not reported as slow")
		writeStable(t, store, objectB, 0, data)
		if slowCount++; store.GetStatistics().SyncLatency <= control.SlowSyncLatency {
			slowCount = 0
		}
	}
}
