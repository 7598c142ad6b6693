package objectstore

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func getProcessTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// runWorkers shares b.N operations among workerCount goroutines, then calls finish.
func runWorkers(b *testing.B, workerCount int, operate func(worker, iteration int) error, finish func() error) {
	var started atomic.Int64
	var workers errgroup.Group
	startTime := getProcessTime(b)
	b.ResetTimer()
	for worker := range workerCount {
		workers.Go(func() (err error) {
			for iteration := 0; err == nil && started.Add(1) <= int64(b.N); iteration++ {
				err = operate(worker, iteration)
			}
			return err
		})
	}
	require.NoError(b, workers.Wait())
	require.NoError(b, finish())
	b.StopTimer()
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
	b.ReportMetric(float64((getProcessTime(b)-startTime).Microseconds())/float64(b.N), "cpu-µs/op")
}

func BenchmarkStableAppend(b *testing.B) {
	const objectsPerWorker = 8
	for _, c := range []struct{ storeCount, workerCount, size int }{
		{1, 1, 4096}, {1, 64, 4096}, {1, 1024, 4096}, {90, 1200, 4096}, {90, 2400, 4096}, {1, 64, 1000}, {1, 64, 65536},
	} {
		b.Run(fmt.Sprintf("stores=%d/workers=%d/bytes=%d", c.storeCount, c.workerCount, c.size), func(b *testing.B) {
			stores := make([]*Store, c.storeCount)
			for i := range stores {
				stores[i] = openStore(b, Config{Directory: b.TempDir(), ConfirmWrites: confirmAllWrites, RecordWrites: confirmAllWrites})
			}
			data := generateData(1, c.size)
			b.SetBytes(int64(c.size))
			runWorkers(b, c.workerCount, func(worker, iteration int) error {
				store := stores[worker%len(stores)]
				id := object.ID{File: object.FileID(worker*objectsPerWorker + iteration%objectsPerWorker)}
				if err := store.Write(id, makeWriteAccess(1), uint64(iteration/objectsPerWorker*c.size), data, false); err != nil {
					return err
				}
				return store.Sync()
			}, stores[0].Sync)
		})
	}
}

func BenchmarkStreamingWrite(b *testing.B) {
	store, data := openStore(b, Config{Directory: b.TempDir()}), generateData(1, 1<<20)
	b.SetBytes(int64(len(data)))
	runWorkers(b, 8, func(worker, iteration int) error {
		return store.Write(object.ID{File: object.FileID(worker)}, makeWriteAccess(1), uint64(iteration*len(data)), data, false)
	}, store.Sync)
}

func BenchmarkCachedRead(b *testing.B) {
	const objectBytes, workerCount = 256 << 20, 8
	store := openStore(b, Config{Directory: b.TempDir()})
	data := generateData(1, objectBytes)
	writeStable(b, store, objectA, 0, data)
	require.NoError(b, store.writeCheckpoint())
	requireContent(b, store, objectA, 0, data)
	for _, size := range []int{4096, 1 << 20} {
		b.Run(fmt.Sprint("bytes=", size), func(b *testing.B) {
			buffers := make([]byte, workerCount*size)
			b.SetBytes(int64(size))
			runWorkers(b, workerCount, func(worker, _ int) error {
				_, _, err := store.Read(objectA, readAccess, uint64(rand.IntN(objectBytes/size)*size), buffers[worker*size:][:size])
				return err
			}, store.Sync)
		})
	}
}

// BenchmarkLargeObjectDigests stores one block in each MiB, which gives the summaries of a full 20 GiB object.
func BenchmarkLargeObjectDigests(b *testing.B) {
	const pageCount = 20 << 10
	store, data := openStore(b, Config{Directory: b.TempDir()}), generateData(1, blockSize)
	for number := range uint64(pageCount) {
		require.NoError(b, store.Write(objectA, makeWriteAccess(1), number*pageBytes, data, false))
	}
	require.NoError(b, store.writeCheckpoint())
	for b.Loop() {
		_, err := store.GetDigests(objectA, 1, 0, pageCount/256*pageBytes, 256)
		require.NoError(b, err)
	}
}

// BenchmarkOpenMillionObjects opens a store that stopped with a log tail of 30,000 writes.
func BenchmarkOpenMillionObjects(b *testing.B) {
	config, data := Config{Directory: b.TempDir()}, generateData(1, blockSize)
	store := openStore(b, config)
	createObjects := func(serial object.Epoch, count int) {
		for file := range object.FileID(count) {
			require.NoError(b, store.Write(object.ID{File: file, Serial: serial}, makeWriteAccess(1), 0, data, false))
		}
		require.NoError(b, store.Sync())
	}
	createObjects(0, 1_000_000)
	for serial := object.Epoch(1); b.Loop(); serial++ {
		b.StopTimer()
		require.NoError(b, store.writeCheckpoint())
		createObjects(serial, 30_000)
		store.stop(ErrClosed)
		require.ErrorIs(b, store.Close(), ErrClosed)
		b.StartTimer()
		store = openStore(b, config)
	}
	b.ReportMetric(float64(store.space.indexBytes)/float64(store.GetStatistics().ObjectCount), "index-bytes/object")
}

// BenchmarkOpenManySegments opens a store with the segment table and the directory
// entries of 100 TB. The segment files are empty, and no object refers to them.
func BenchmarkOpenManySegments(b *testing.B) {
	const firstSegment, segmentCount = 3, 373_000
	config := Config{Directory: b.TempDir()}
	store := openStore(b, config)
	for segment := segmentID(firstSegment); segment < firstSegment+segmentCount; segment++ {
		require.NoError(b, os.WriteFile(store.files.getPath(segment), nil, 0o600))
		store.space.extendSegment(makeLocation(segment, 1))
		store.space.addLiveBlocks(segment, 1)
	}
	require.NoError(b, errors.Join(store.writeCheckpoint(), store.Close()))
	// The first open moves the head of the log past the added segments.
	store = openStore(b, config)
	for b.Loop() {
		b.StopTimer()
		require.NoError(b, store.Close())
		b.StartTimer()
		store = openStore(b, config)
	}
	require.GreaterOrEqual(b, store.GetStatistics().LiveBytes, uint64(segmentCount*blockSize))
}

func BenchmarkCreateStore(b *testing.B) {
	for b.Loop() {
		require.NoError(b, openStore(b, Config{Directory: b.TempDir()}).Close())
	}
}
