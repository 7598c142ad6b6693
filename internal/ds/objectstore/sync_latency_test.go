package objectstore

import (
	"strings"
	"sync"
	"testing"
	"testing/synctest"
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
	synctest.Test(t, checkSlowParallelDisk)
}

func checkSlowParallelDisk(t *testing.T) {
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
	for index := range 32 {
		readers.Go(func() {
			time.Sleep(time.Duration(index) * time.Millisecond)
			for t.Context().Err() == nil {
				_, _, _ = store.Read(objectA, readAccess, 0, make([]byte, blockSize)) // Only its duration matters.
			}
		})
	}
	time.Sleep(time.Second)
	for range 3 {
		writeStable(t, store, objectB, 0, data)
	}
	for range 3 {
		require.Greater(t, store.GetStatistics().SyncLatency, control.SlowSyncLatency)
		writeStable(t, store, objectB, 0, data)
	}
}
