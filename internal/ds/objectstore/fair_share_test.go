package objectstore

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// writerGroup describes writers that sync each write, and then wait for commitDuration.
type writerGroup struct {
	writerCount, writeBytes int
	commitDuration          time.Duration
}

var streamGroup = writerGroup{writerCount: 32, writeBytes: 1 << 20}

// countWrittenBytes runs groups together for one simulated second, and returns the bytes of each.
func countWrittenBytes(t *testing.T, operationsPerSecond, bytesPerSecond int, groups ...writerGroup) []float64 {
	byteCounts := make([]atomic.Int64, len(groups))
	synctest.Test(t, func(t *testing.T) {
		disk := &simulatedDisk{FS: vfs.NewMem(), operationsPerSecond: operationsPerSecond, bytesPerSecond: bytesPerSecond}
		store := openStore(t, Config{Directory: "store", FileSystem: disk})
		stopBackgroundTasks(store)
		deadline := time.Now().Add(time.Second)
		var writers sync.WaitGroup
		defer writers.Wait()
		for groupIndex, group := range groups {
			data := generateData(1, group.writeBytes)
			for index := range group.writerCount {
				id := object.ID{File: object.FileID(1000*(groupIndex+1) + index)}
				writers.Go(func() {
					for assert.NoError(t, store.Write(id, makeWriteAccess(1), 0, data, false)) &&
						assert.NoError(t, store.Sync()) && time.Now().Before(deadline) {
						byteCounts[groupIndex].Add(int64(len(data)))
						time.Sleep(group.commitDuration)
					}
				})
			}
		}
	})
	results := make([]float64, len(groups))
	for index := range results {
		results[index] = float64(byteCounts[index].Load())
	}
	return results
}

func TestSyncedWriterAndStreamsShareTheDisk(t *testing.T) {
	syncedWriter := writerGroup{writerCount: 1, writeBytes: blockSize, commitDuration: 5 * time.Millisecond}
	for name, disk := range map[string]struct{ operationsPerSecond, bytesPerSecond int }{
		"fast syncs": {5000, 200 << 20},
		"slow syncs": {200, 100 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			alone := countWrittenBytes(t, disk.operationsPerSecond, disk.bytesPerSecond, syncedWriter)
			together := countWrittenBytes(t, disk.operationsPerSecond, disk.bytesPerSecond, syncedWriter, streamGroup)
			writerShare := together[0] / alone[0]
			streamShare := together[1] / float64(disk.bytesPerSecond)
			t.Logf("the writer keeps %.2f of its rate, and the streams get %.2f of the bandwidth", writerShare, streamShare)
			require.Greater(t, writerShare, 0.25)
			require.Greater(t, streamShare, 0.33)
		})
	}
}

func TestSmallWritesDoNotStarveStreams(t *testing.T) {
	byteCounts := countWrittenBytes(t, 5000, 100<<20, writerGroup{writerCount: 800, writeBytes: 64 << 10}, streamGroup)
	require.InDelta(t, 0.5, byteCounts[1]/(byteCounts[0]+byteCounts[1]), 0.3, "share of the streams")
}
