package objectstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var fencedMirror, unfencedMirror = object.ID{File: 1, Serial: 1}, object.ID{File: 1, Serial: 2}

// fenceWithBaseline fences unfencedMirror with the content of fencedMirror as the baseline.
func fenceWithBaseline(t *testing.T, store *Store, truncateLength uint64) object.Status {
	infos, err := store.Fence([]Fence{{Object: unfencedMirror, Epoch: 100, TruncateLength: truncateLength, Baseline: new(getStatus(t, store, fencedMirror))}})
	require.NoError(t, err)
	return infos[0].Status
}

func writeBothMirrors(t *testing.T, store *Store, data []byte) {
	writeStable(t, store, fencedMirror, 0, data)
	writeStable(t, store, unfencedMirror, 0, data)
}

func TestFenceUndoesWritesThatTheBaselineLacks(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := vfs.NewCrashableMem()
		store := openStore(t, makeConfig(fileSystem))
		maxLength := []int{10, 3 * blockSize, pageBytes + blockSize}[seed%3]
		for _, mirrors := range [][]object.ID{{fencedMirror, unfencedMirror}, {unfencedMirror}} {
			for range 1 + random.IntN(6) {
				offset, data := uint64(random.IntN(2*maxLength)), generateData(random.Uint64(), 1+random.IntN(maxLength))
				for _, id := range mirrors {
					writeStable(t, store, id, offset, data)
				}
				if random.IntN(4) == 0 {
					require.NoError(t, store.writeCheckpoint())
				}
			}
		}
		if seed%2 == 0 {
			store = openStore(t, makeConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
		}
		stopBackgroundTasks(store)
		reclaimAll(t, store)
		status, baseline := fenceWithBaseline(t, store, object.NoTruncate), getStatus(t, store, fencedMirror)
		baseline.WriteTime = object.BaselineWriteTime
		require.Equal(t, baseline, status, "seed %d", seed)
		expected := make([]byte, baseline.Length)
		_, _, err := store.Read(fencedMirror, makeWriteAccess(100), 0, expected)
		require.NoError(t, err)
		requireContent(t, store, unfencedMirror, 0, expected)
		require.Empty(t, store.listUndoEntries(unfencedMirror))
		requireConsistentSpaceMap(t, store)
	}
}

func TestFenceUndoesReorderedWritesAndThenTruncates(t *testing.T) {
	const blockCount = 100
	store, content := openStore(t, makeConfig(vfs.NewMem())), generateData(0, blockCount*blockSize)
	writeBothMirrors(t, store, content)
	for block := range uint64(blockCount) {
		data := generateData(1+block, blockSize)
		writeStable(t, store, unfencedMirror, block*blockSize, data)
		if block < 40 || slices.Contains([]uint64{41, 45, 52}, block) {
			writeStable(t, store, fencedMirror, block*blockSize, data)
			copy(content[block*blockSize:], data)
		}
	}
	content = content[:len(content)-1]
	require.EqualValues(t, len(content), fenceWithBaseline(t, store, uint64(len(content))).Length)
	requireContent(t, store, unfencedMirror, 0, content)
}

func TestFenceUndoesNothingIfTheBaselineIsUnreachable(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	writeBothMirrors(t, store, generateData(0, 2*blockSize))
	writeStable(t, store, fencedMirror, 0, []byte("first"))
	writeStable(t, store, unfencedMirror, blockSize, generateData(1, 2*blockSize))
	require.Equal(t, getStatus(t, store, unfencedMirror), fenceWithBaseline(t, store, object.NoTruncate))
}

func TestUndoLogIsBoundedAndEndsWithTheFence(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	const maxEntryCount = maxObjectUndoCost / minUndoCost
	for index := range uint64(2 * maxEntryCount) {
		require.NoError(t, store.Write(unfencedMirror, makeWriteAccess(1), 0, generateData(index, 8), false))
	}
	require.Len(t, store.listUndoEntries(unfencedMirror), maxEntryCount)
	deleteObject(t, store, unfencedMirror)
	stopBackgroundTasks(store)
	require.NoError(t, store.loadUndoLog())
	require.Zero(t, store.undo.cost)
	require.Empty(t, store.space.undoBySegment)
}
