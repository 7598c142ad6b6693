package objectstore

import (
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// getTransferredBytes returns what the system calls of this process have read and written.
func getTransferredBytes(b *testing.B) (readBytes, writtenBytes float64) {
	content, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	_, err = fmt.Sscanf(string(content), "rchar: %f\nwchar: %f", &readBytes, &writtenBytes)
	require.NoError(b, err)
	return readBytes, writtenBytes
}

// BenchmarkChurn replaces random objects of a store that stays equally full, and reports the
// bytes read and written for each byte of new data. Run it with -benchtime 1x.
func BenchmarkChurn(b *testing.B) {
	for _, fillPercent := range []int{50, 80, 90} {
		for _, segmentCount := range []uint64{64, 256} {
			for _, objectBytes := range []int{64 << 10, 1 << 20} {
				for _, isSkewed := range []bool{false, true} {
					b.Run(fmt.Sprintf("fill=%d/segments=%d/bytes=%d/skewed=%t", fillPercent, segmentCount, objectBytes, isSkewed), func(b *testing.B) {
						measureChurn(b, fillPercent, segmentCount, objectBytes, isSkewed)
					})
				}
			}
		}
	}
}

// measureChurn sends nine in ten replacements to a tenth of the objects if isSkewed is true.
func measureChurn(b *testing.B, fillPercent int, segmentCount uint64, objectBytes int, isSkewed bool) {
	const capacityBytes, batchBytes = 1 << 30, 1 << 20
	store := openStore(b, Config{Directory: b.TempDir(), CapacityBytes: capacityBytes})
	// Reclamation runs between the writes, so that the result does not depend on timing.
	stopBackgroundTasks(store)
	// The reserved segments are 3% of a store this small, and almost nothing of a real disk.
	store.space.segmentBlocks = capacityBytes / segmentCount / pageBytes * maxFrameBlocks
	random := rand.New(rand.NewPCG(1, 1))
	data := generateData(1, objectBytes)
	ids := make([]object.ID, capacityBytes/objectBytes*fillPercent/100)
	var lastFile object.FileID
	createObject := func(index int) {
		lastFile++
		ids[index] = object.ID{File: lastFile}
		require.NoError(b, store.Write(ids[index], makeWriteAccess(1), 0, data, false))
	}
	replaceObjects := func(totalBytes int) {
		for range totalBytes / batchBytes {
			for range batchBytes / objectBytes {
				index := random.IntN(len(ids))
				if isSkewed && random.IntN(10) > 0 {
					index -= index % 10
				}
				deleteObject(b, store, ids[index])
				createObject(index)
			}
			for hasMoreWork := true; hasMoreWork; {
				require.NoError(b, store.Sync())
				var err error
				hasMoreWork, err = store.reclaimForWriters(b.Context(), newCleaner(store))
				require.NoError(b, err)
				require.NoError(b, store.writeCheckpointIf(store.hasFreeableSpace))
			}
		}
	}
	for index := range ids {
		createObject(index)
	}
	replaceObjects(2 * capacityBytes)
	readBefore, writtenBefore := getTransferredBytes(b)
	logBefore := store.space.getAllocatedBytes()
	for b.Loop() {
		replaceObjects(capacityBytes)
	}
	readAfter, writtenAfter := getTransferredBytes(b)
	b.ReportMetric(float64(store.space.getAllocatedBytes()-logBefore)/float64(b.N*capacityBytes), "logged/byte")
	b.ReportMetric((readAfter-readBefore)/float64(b.N*capacityBytes), "read/byte")
	b.ReportMetric((writtenAfter-writtenBefore)/float64(b.N*capacityBytes), "written/byte")
}
