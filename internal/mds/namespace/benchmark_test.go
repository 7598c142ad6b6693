package namespace

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var (
	benchmarkFileCount = flag.Int("files", 100_000, "number of files that BenchmarkPopulated creates first")
	operationsPerWait  = flag.Int("pending", 64, "number of operations that each goroutine submits before it waits for the commit")
)

// runDurably measures operation, including the commit of everything that it submits.
func runDurably(b *testing.B, f *fixture, operation func(index uint64) error) {
	var nextIndex atomic.Uint64
	b.ReportAllocs()
	b.SetParallelism(4)
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for count := 1; iterations.Next(); count++ {
			err := operation(nextIndex.Add(1))
			if err == nil && count%*operationsPerWait == 0 {
				err = f.leader.WaitDurable(b.Context())
			}
			if err != nil {
				b.Error(err)
				return
			}
		}
	})
	require.NoError(b, f.leader.WaitDurable(b.Context()))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "ops/s")
}

func makeBenchmarkName(index uint64) string {
	return "sample-" + strconv.FormatUint(index, 10) + ".bam"
}

func BenchmarkCreate(b *testing.B) {
	for _, directoryCount := range []int{1, 1200} {
		b.Run("directories="+strconv.Itoa(directoryCount), func(b *testing.B) {
			f := newFixture(b, Config{})
			directories := make([]object.FileID, directoryCount)
			for i := range directories {
				directories[i] = f.createFile(alice, RootID, strconv.Itoa(i), TypeDirectory, 0o755).ID
			}
			runDurably(b, f, func(index uint64) error {
				directory := directories[rand.IntN(directoryCount)]
				_, _, err := f.Create(alice, directory, makeBenchmarkName(index), CreateRequest{Type: TypeRegular}, nil)
				return err
			})
		})
	}
}

// BenchmarkPopulated runs on one large directory, after a restart has emptied the caches.
func BenchmarkPopulated(b *testing.B) {
	const openFileCount, pageLength = 25_000, 1024
	f := newFixture(b, Config{})
	files := make([]object.FileID, *benchmarkFileCount)
	for i := range files {
		inode, _, err := f.Create(alice, RootID, makeBenchmarkName(uint64(i)), CreateRequest{Type: TypeRegular}, nil)
		require.NoError(b, err)
		files[i] = inode.ID
	}
	f.restart()
	listAll := func(b *testing.B, readPage func(cookie uint64) (lastCookie uint64, isEnd bool)) {
		for b.Loop() {
			for cookie, isEnd := uint64(0), false; !isEnd; {
				cookie, isEnd = readPage(cookie)
			}
		}
		b.ReportMetric(float64(b.N*len(files))/b.Elapsed().Seconds(), "entries/s")
	}

	b.Run("Open", func(b *testing.B) {
		for b.Loop() {
			_, err := New(f.leader, Config{})
			require.NoError(b, err)
		}
	})
	b.Run("ListNames", func(b *testing.B) {
		listAll(b, func(cookie uint64) (uint64, bool) {
			page, isEnd, err := f.ReadDirectory(alice, RootID, cookie, pageLength)
			require.NoError(b, err)
			return page[len(page)-1].Cookie, isEnd
		})
	})
	b.Run("ListInodes", func(b *testing.B) {
		listAll(b, func(cookie uint64) (uint64, bool) {
			page, isEnd, err := f.ReadDirectoryInodes(alice, RootID, cookie, pageLength)
			require.NoError(b, err)
			return page[len(page)-1].Cookie, isEnd
		})
	})
	b.Run("LookupUniform", func(b *testing.B) {
		runDurably(b, f, func(uint64) error {
			_, err := f.Lookup(alice, RootID, makeBenchmarkName(rand.Uint64N(uint64(len(files)))))
			return err
		})
		var memory runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&memory)
		b.ReportMetric(float64(memory.HeapAlloc>>20), "heap-MiB")
	})
	b.Run("Update", func(b *testing.B) {
		runDurably(b, f, func(uint64) error {
			_, err := f.Update(files[rand.IntN(min(openFileCount, len(files)))], nil, func(inode *Inode) error {
				inode.Size += object.BlockSize
				inode.ModifyTime = f.Now()
				return nil
			})
			return err
		})
	})
}
