package objectstore

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// denseObjectCount objects of one page fill a store of denseCapacityBytes until its space is low, with two in each segment.
const denseCapacityBytes, denseObjectCount = 32 << 20, 24

func makeDenseID(index int) object.ID { return object.ID{File: object.FileID(index + 1)} }

func openDenseStore(t *testing.T, fileSystem vfs.FS) (*Store, Config) {
	config := Config{Directory: t.TempDir(), CapacityBytes: denseCapacityBytes, FileSystem: fileSystem}
	store := openStore(t, config)
	stopBackgroundTasks(store)
	for index := range denseObjectCount {
		writeStable(t, store, makeDenseID(index), 0, generateData(uint64(index), pageBytes))
	}
	require.True(t, store.space.getTotals().isLow())
	return store, config
}

func measureSegmentBytes(t *testing.T, store *Store, segment segmentID) int64 {
	var status unix.Stat_t
	require.NoError(t, unix.Stat(store.files.getPath(segment), &status))
	return status.Blocks * 512
}

func TestHolesReturnSpaceWithoutMovesAndSurviveARebuild(t *testing.T) {
	t.Parallel()
	store, config := openDenseStore(t, vfs.Default)
	const keptBytes = 3 * blockSize
	kept := getBlockLocation(t, store, makeDenseID(0), 0)
	require.NoError(t, store.SetLength(makeDenseID(0), 1, keptBytes))
	reclaimAll(t, store)
	require.Less(t, measureSegmentBytes(t, store, kept.getSegment()), int64(pageBytes+pageBytes/4))

	for _, lostName := range []string{"nothing", backupName, indexName} {
		require.NoError(t, store.Close())
		require.NoError(t, os.RemoveAll(filepath.Join(config.Directory, lostName)))
		store = openStore(t, config)
		usage, _ := store.space.getUsage(kept.getSegment())
		require.EqualValues(t, (pageBytes-keptBytes)/blockSize, usage.holeCount, "after the loss of %s", lostName)
		require.NotZero(t, store.GetBootSequence())
		require.Equal(t, kept, getBlockLocation(t, store, makeDenseID(0), 0))
		requireContent(t, store, makeDenseID(0), 0, generateData(0, keptBytes))
		requireContent(t, store, makeDenseID(1), 0, generateData(1, pageBytes))
	}
}

func TestHoleWaitsUntilTheOverwriteIsDurable(t *testing.T) {
	t.Parallel()
	store, config := openDenseStore(t, vfs.Default)
	segment := getBlockLocation(t, store, makeDenseID(0), 0).getSegment()
	// The write fills no log buffer, so it stays in memory.
	require.NoError(t, store.Write(makeDenseID(0), makeWriteAccess(1), 0, generateData(99, minHoleBlocks*blockSize), false))
	require.True(t, store.planHoles(segment))

	crashed := Config{Directory: t.TempDir(), CapacityBytes: denseCapacityBytes}
	require.NoError(t, os.CopyFS(crashed.Directory, os.DirFS(config.Directory)))
	requireContent(t, openStore(t, crashed), makeDenseID(0), 0, generateData(0, pageBytes))
}

func TestSegmentIsCleanedIfHolesAreShortOrUnsupported(t *testing.T) {
	t.Parallel()
	for fileSystem, keptBytes := range map[vfs.FS]int{vfs.Default: pageBytes - (minHoleBlocks-1)*blockSize, vfs.NewMem(): blockSize} {
		store, _ := openDenseStore(t, fileSystem)
		segment := getBlockLocation(t, store, makeDenseID(0), 0).getSegment()
		require.NoError(t, store.SetLength(makeDenseID(0), 1, uint64(keptBytes)))
		reclaimAll(t, store)
		_, isFound := store.space.getUsage(segment)
		require.False(t, isFound, "segment after a truncate to %d bytes", keptBytes)
		requireContent(t, store, makeDenseID(0), 0, generateData(0, keptBytes))
	}
}

func TestOverwritesInAnAlmostFullStoreWithHolesLoseNothing(t *testing.T) {
	t.Parallel()
	store, config := openDenseStore(t, vfs.Default)
	expected := make([][]byte, denseObjectCount)
	for index := range expected {
		expected[index] = generateData(uint64(index), pageBytes)
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 4 {
		require.NoError(t, store.Close())
		store = openStore(t, config)
		for range 30 {
			index := random.IntN(denseObjectCount)
			offset := random.IntN(pageBytes / 3)
			data := generateData(random.Uint64(), pageBytes-offset-random.IntN(pageBytes/3))
			require.NoError(t, store.Write(makeDenseID(index), makeWriteAccess(1), uint64(offset), data, false))
			copy(expected[index][offset:], data)
		}
		for index, content := range expected {
			requireContent(t, store, makeDenseID(index), 0, content)
		}
		requireConsistentSpaceMap(t, store)
	}
}
