package objectstore

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var fencedMirror, unfencedMirror = object.ID{File: 1, Serial: 1}, object.ID{File: 1, Serial: 2}

// fenceWithBaseline fences unfencedMirror with the content of fencedMirror as the baseline.
func fenceWithBaseline(t *testing.T, store *Store, truncateLength uint64) object.Status {
	infos, err := store.Fence([]Fence{{Object: unfencedMirror, Epoch: 100, TruncateLength: truncateLength, Undo: &object.Undo{Baseline: getStatus(t, store, fencedMirror)}}})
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

// fenceWithSequence fences unfencedMirror with a baseline that no undo leads to.
func fenceWithSequence(t *testing.T, store *Store, epoch object.Epoch, savedSequence, truncateLength uint64) object.Status {
	undo := object.Undo{Baseline: object.Status{Length: 1, Digest: object.Digest{1}}, SavedSequence: savedSequence}
	infos, err := store.Fence([]Fence{{Object: unfencedMirror, Epoch: epoch, TruncateLength: truncateLength, Undo: &undo}})
	require.NoError(t, err)
	return infos[0].Status
}

func TestFenceUndoesWritesAfterTheSavedSequence(t *testing.T) {
	for seed := range uint64(48) {
		random := rand.New(rand.NewPCG(seed, 0))
		fileSystem := vfs.NewCrashableMem()
		store := openStore(t, makeConfirmingConfig(fileSystem, testCapacityBytes, new(atomic.Bool)))
		maxLength, isPartial := []int{10, 3 * blockSize, pageBytes + blockSize}[seed%3], seed%4 >= 2
		writeRandomRanges := func() {
			for range 1 + random.IntN(6) {
				offset, data := uint64(random.IntN(2*maxLength)), generateData(random.Uint64(), 1+random.IntN(maxLength))
				if seed%5 == 0 { // Aligned appends share an entry.
					offset = countBlocks(getStatus(t, store, unfencedMirror).Length) * blockSize
				}
				require.NoError(t, store.Write(unfencedMirror, makeWriteAccess(1), offset, data, isPartial))
				if random.IntN(4) == 0 {
					require.NoError(t, store.writeCheckpoint())
				}
			}
			require.NoError(t, store.Sync())
		}
		listWrittenRanges := func() []span {
			spans, err := store.listWrittenSpans(unfencedMirror, span{0, object.MaxLength}, math.MaxInt)
			require.NoError(t, err)
			return spans
		}
		writeRandomRanges()
		expected, expectedRanges, savedSequence := getStatus(t, store, unfencedMirror), listWrittenRanges(), store.GetSequence()
		content := make([]byte, expected.Length)
		_, _, err := store.Read(unfencedMirror, makeWriteAccess(1), 0, content)
		require.NoError(t, err)
		writeRandomRanges()
		if seed%2 == 0 {
			store = openStore(t, makeConfirmingConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{}), testCapacityBytes, new(atomic.Bool)))
		}
		stopBackgroundTasks(store)
		reclaimAll(t, store)
		expected.WriteTime = object.UndoneWriteTime
		require.Equal(t, expected, fenceWithSequence(t, store, 99, savedSequence, object.NoTruncate), "seed %d", seed)
		require.Equal(t, expected, fenceWithSequence(t, store, 100, savedSequence, object.NoTruncate), "seed %d, after a lost reply", seed)
		require.Equal(t, expectedRanges, listWrittenRanges(), "seed %d", seed)
		requireContent(t, store, unfencedMirror, 0, content)
		require.Empty(t, store.listUndoEntries(unfencedMirror))
		require.Zero(t, store.space.countPinnedBytes())
		requireConsistentSpaceMap(t, store)
	}
}

func TestUndoKeepsOnlyTheWritesThatTheFencedMirrorHad(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, makeConfirmingConfig(fileSystem, testCapacityBytes, new(atomic.Bool)))
	writeBlock := func(block, seed uint64, ids ...object.ID) {
		for _, id := range ids {
			writeStable(t, store, id, block*blockSize, generateData(seed, blockSize))
		}
	}
	for block := range uint64(3) {
		writeBlock(block, 10+block, fencedMirror, unfencedMirror)
	}
	writeBlock(2, 1, fencedMirror, unfencedMirror)
	savedSequence := store.GetSequence()
	writeBlock(0, 2, unfencedMirror)
	writeBlock(0, 3, fencedMirror, unfencedMirror)
	writeBlock(1, 4, fencedMirror)
	writeBlock(3, 5, fencedMirror, unfencedMirror)
	undo := object.Undo{Baseline: getStatus(t, store, fencedMirror), SavedSequence: savedSequence, FencedWrites: store.ListWrites(fencedMirror)}
	// The revoked writer overwrites a shared block, repeats a write that a saved one has replaced, and appends.
	writeBlock(0, 6, unfencedMirror)
	writeBlock(2, 12, unfencedMirror)
	writeBlock(4, 7, unfencedMirror)
	require.NoError(t, store.writeCheckpoint())
	store = openStore(t, makeConfirmingConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{}), testCapacityBytes, new(atomic.Bool)))

	infos, err := store.Fence([]Fence{{Object: unfencedMirror, Epoch: 100, TruncateLength: object.NoTruncate, Undo: &undo}})
	require.NoError(t, err)
	require.EqualValues(t, 4*blockSize, infos[0].Status.Length)
	for block, seed := range []uint64{3, 11, 1, 5} {
		requireContent(t, store, unfencedMirror, uint64(block)*blockSize, generateData(seed, blockSize))
	}
}

func TestFenceUndoesWritesAndThenTruncates(t *testing.T) {
	store, content := openStore(t, makeConfig(vfs.NewMem())), generateData(0, 100*blockSize)
	writeStable(t, store, unfencedMirror, 0, content)
	savedSequence := store.GetSequence()
	writeStable(t, store, unfencedMirror, 0, generateData(1, len(content)))
	content = content[:len(content)-1]
	require.EqualValues(t, len(content), fenceWithSequence(t, store, 100, savedSequence, uint64(len(content))).Length)
	requireContent(t, store, unfencedMirror, 0, content)
}

func TestFenceAfterFailedUndoReportsNoSuccess(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	writeStable(t, store, unfencedMirror, 0, []byte("saved"))
	savedSequence := store.GetSequence()
	writeStable(t, store, unfencedMirror, 0, []byte("later"))
	expected := fenceWithSequence(t, store, 99, 0, object.NoTruncate)
	require.Positive(t, expected.WriteTime)
	require.Equal(t, expected, fenceWithSequence(t, store, 100, savedSequence, object.NoTruncate))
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
