package objectstore

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// simulatedDisk serves the writes and syncs of segments one at a time, and discards their data.
type simulatedDisk struct {
	vfs.FS
	operationsPerSecond, bytesPerSecond int

	mutex    sync.Mutex
	idleTime time.Time
}

func (d *simulatedDisk) delayOperation(byteCount int) {
	duration := max(time.Second/time.Duration(d.operationsPerSecond), time.Duration(byteCount)*time.Second/time.Duration(d.bytesPerSecond))
	d.mutex.Lock()
	delay := max(time.Until(d.idleTime), 0) + duration
	d.idleTime = time.Now().Add(delay)
	d.mutex.Unlock()
	time.Sleep(delay)
}

func (d *simulatedDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.Contains(name, "segments") {
		return file, err
	}
	return simulatedFile{File: file, disk: d}, nil
}

type simulatedFile struct {
	vfs.File
	disk *simulatedDisk
}

func (f simulatedFile) WriteAt(data []byte, _ int64) (int, error) {
	f.disk.delayOperation(len(data))
	return len(data), nil
}

func (f simulatedFile) SyncData() error {
	f.disk.delayOperation(0)
	return nil
}

// runUnderStreams runs test on a simulated clock while streams of large writes saturate disk.
func runUnderStreams(t *testing.T, disk *simulatedDisk, test func(*testing.T, *Store)) {
	const streamCount = 100
	synctest.Test(t, func(t *testing.T) {
		disk.FS = vfs.NewMem()
		store := openStore(t, Config{Directory: "store", FileSystem: disk})
		stopBackgroundTasks(store)
		data := generateData(1, 1<<20)
		var streams sync.WaitGroup
		defer streams.Wait()
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		for index := range object.FileID(streamCount) {
			streams.Go(func() {
				for ctx.Err() == nil {
					assert.NoError(t, store.Write(object.ID{File: 1000 + index}, makeWriteAccess(1), 0, data, false))
					assert.NoError(t, store.Sync())
				}
			})
		}
		test(t, store)
	})
}

func TestControlRecordsPassWaitingData(t *testing.T) {
	runUnderStreams(t, &simulatedDisk{operationsPerSecond: 1000, bytesPerSecond: 50 << 20}, func(t *testing.T, store *Store) {
		time.Sleep(time.Second)
		startTime := time.Now()
		require.NoError(t, store.SetServiceState([]byte("admission")))
		require.Less(t, time.Since(startTime), 2*queueDuration, "simulated duration of an admission")

		var fences []Fence
		for index := range object.FileID(50) {
			fences = append(fences, Fence{Object: object.ID{File: 1000 + index}, Epoch: 1, TruncateLength: object.NoTruncate},
				Fence{Object: object.ID{File: 1100 + index}, Epoch: 2, TruncateLength: object.NoTruncate})
		}
		startTime = time.Now()
		_, err := store.Fence(fences)
		require.NoError(t, err)
		require.Less(t, time.Since(startTime), 2*queueDuration, "simulated duration of the fences")
	})
}

func TestSyncLatencyIsIndependentOfLoad(t *testing.T) {
	for name, testCase := range map[string]struct {
		disk   *simulatedDisk
		isSlow bool
	}{
		"50 MiB per second": {&simulatedDisk{operationsPerSecond: 100, bytesPerSecond: 50 << 20}, false},
		"12 MiB per second": {&simulatedDisk{operationsPerSecond: 100, bytesPerSecond: 12 << 20}, false},
		"1 MiB per second":  {&simulatedDisk{operationsPerSecond: 100, bytesPerSecond: 1 << 20}, true},
		"20 IOPS":           {&simulatedDisk{operationsPerSecond: 20, bytesPerSecond: 500 << 20}, true},
	} {
		t.Run(name, func(t *testing.T) {
			runUnderStreams(t, testCase.disk, func(t *testing.T, store *Store) {
				time.Sleep(500 * time.Millisecond)
				for range 150 {
					time.Sleep(10 * time.Millisecond)
					latency := store.GetStatistics().SyncLatency
					require.Equal(t, testCase.isSlow, latency > control.SlowSyncLatency, "sync latency %v", latency)
				}
			})
		})
	}
}
