package objectstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	testDirectory = "/data/store"
	// testCapacityBytes gives segments of 2 MiB.
	testCapacityBytes = 128 << 20
	noTruncate        = ^uint64(0)
)

var (
	objectA = object.ID{File: 10, Serial: 1}
	objectB = object.ID{File: 11, Serial: 1}
)

func makeConfig(fileSystem vfs.FS) Config {
	return Config{Directory: testDirectory, CapacityBytes: testCapacityBytes, FileSystem: fileSystem}
}

func openStore(t testing.TB, config Config) *Store {
	t.Helper()
	store, err := Open(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func makeWriteAccess(epoch object.Epoch) fencing.Access {
	return fencing.Access{Mode: fencing.Write, Epoch: epoch}
}

var readAccess = fencing.Access{Mode: fencing.Read, Epoch: 1 << 60}

func generateData(seed uint64, length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24), byte(seed >> 32)}).Read(data)
	return data
}

func writeStable(t testing.TB, store *Store, id object.ID, offset uint64, data []byte) {
	t.Helper()
	require.NoError(t, store.Write(id, makeWriteAccess(1), offset, data, false))
	require.NoError(t, store.Sync())
}

func requireContent(t testing.TB, store *Store, id object.ID, offset uint64, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	count, _, err := store.Read(id, readAccess, offset, actual)
	require.NoError(t, err)
	require.Equal(t, len(expected), count, "object %v, offset %d", id, offset)
	require.True(t, string(expected) == string(actual), "object %v differs in %d bytes from offset %d", id, count, offset)
}

func getStatus(t testing.TB, store *Store, id object.ID) object.Status {
	t.Helper()
	info, err := store.GetInfo(id)
	require.NoError(t, err)
	return info.Status
}

func deleteObject(t testing.TB, store *Store, id object.ID) {
	t.Helper()
	_, err := store.Fence([]Fence{{Object: id, Epoch: 2, IsDelete: true}})
	require.NoError(t, err)
}

// reclaimAll runs reclamation as in an idle store, and frees the dead segments.
func reclaimAll(t testing.TB, store *Store) {
	t.Helper()
	store.idleTickCount.Store(idleTickThreshold)
	for range 3 {
		require.NoError(t, store.Sync())
		require.NoError(t, newDefragmenter(store).rewritePages(t.Context(), time.Now().Add(defragmentationDelay)))
		_, err := store.reclaimSpace(t.Context(), newCleaner(store))
		require.NoError(t, err)
		require.NoError(t, store.writeCheckpoint())
	}
}

// stopBackgroundTasks leaves checkpoints and reclamation to the test.
func stopBackgroundTasks(store *Store) {
	store.stopBackground()
	store.background.Wait()
}

func getBlockLocation(t testing.TB, store *Store, id object.ID, block uint64) location {
	t.Helper()
	current, err := store.getPage(id, block/pageBlocks)
	require.NoError(t, err)
	return current.getPointer(block).location
}

// flipByte durably inverts one byte of a file.
func flipByte(t testing.TB, fileSystem vfs.FS, path string, offset int64) {
	t.Helper()
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	defer file.Close()
	var content [1]byte
	_, err = file.ReadAt(content[:], offset)
	require.NoError(t, err)
	content[0] ^= 0xff
	_, err = file.WriteAt(content[:], offset)
	require.NoError(t, err)
	require.NoError(t, file.Sync())
}

func corruptBlock(t testing.TB, fileSystem vfs.FS, store *Store, block location) {
	t.Helper()
	flipByte(t, fileSystem, store.files.getPath(block.getSegment()), block.getFileOffset()+frameRecordsOffset+1)
}

// requireConsistentSpaceMap recounts the live blocks of every segment from the index.
func requireConsistentSpaceMap(t testing.TB, store *Store) {
	t.Helper()
	store.checkpointMutex.Lock()
	defer store.checkpointMutex.Unlock()
	store.changeGate.Lock()
	defer store.changeGate.Unlock()
	expected, actual := map[segmentID]uint32{}, map[segmentID]uint32{}
	isCounted := map[location]bool{}
	require.NoError(t, scanValues(store.index, indexKey{table: pageTable}, getTableEnd(pageTable), decodePage, func(_ indexKey, p *page) bool {
		for _, pointer := range p.pointers {
			if pointer.occupiesSpace() && !isCounted[pointer.getOccupiedLocation()] {
				isCounted[pointer.getOccupiedLocation()] = true
				expected[pointer.getOccupiedLocation().getSegment()]++
			}
		}
		return true
	}))
	store.space.mutex.Lock()
	defer store.space.mutex.Unlock()
	for segment, usage := range store.space.usageBySegment {
		if usage.liveCount > 0 {
			actual[segment] = usage.liveCount
		}
	}
	require.Equal(t, expected, actual)
}
