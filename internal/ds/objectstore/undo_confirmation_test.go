package objectstore

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// makeConfirmingConfig returns a Config whose metadata server confirms every write while isReachable.
func makeConfirmingConfig(fileSystem vfs.FS, capacityBytes uint64, isReachable *atomic.Bool) Config {
	config := makeConfig(fileSystem)
	config.CapacityBytes = capacityBytes
	config.ConfirmWrites = func(ctx context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
		if !isReachable.Load() {
			return nil, errors.New("the metadata server is unreachable")
		}
		return confirmAllWrites(ctx, queries)
	}
	config.RecordWrites = config.ConfirmWrites
	return config
}

// overwriteUntilRefused returns the first error of overwrites of the first length bytes of unfencedMirror.
func overwriteUntilRefused(store *Store, length, writeSize, maxWriteCount int) (err error) {
	for index := 0; index < maxWriteCount && err == nil; index++ {
		err = store.Write(unfencedMirror, makeWriteAccess(1), uint64(index*writeSize%length), generateData(uint64(1+index), writeSize), false)
	}
	return err
}

func TestUnconfirmedOverwritesAreUndoneAfterFullStoreAndCrash(t *testing.T) {
	const length, capacityBytes = 24 << 20, 64 << 20
	fileSystem, content := vfs.NewCrashableMem(), generateData(0, length)
	store := openStore(t, makeConfirmingConfig(fileSystem, capacityBytes, new(atomic.Bool)))
	writeStable(t, store, unfencedMirror, 0, content)
	baseline := getStatus(t, store, unfencedMirror)
	require.ErrorIs(t, overwriteUntilRefused(store, length, 1<<20, 100), ErrUnconfirmed)
	require.False(t, store.GetStatistics().IsFull)
	require.NoError(t, store.Sync())

	store = openStore(t, makeConfirmingConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{}), capacityBytes, new(atomic.Bool)))
	stopBackgroundTasks(store)
	reclaimAll(t, store)
	_, err := store.Fence([]Fence{{Object: unfencedMirror, Epoch: 100, TruncateLength: object.NoTruncate, Undo: &object.Undo{Baseline: baseline}}})
	require.NoError(t, err)
	requireContent(t, store, unfencedMirror, 0, content)
	require.Empty(t, store.space.undoBySegment)
	requireConsistentSpaceMap(t, store)
}

func TestConfirmedOverwritesNeverFillTheStore(t *testing.T) {
	var isReachable atomic.Bool
	isReachable.Store(true)
	store := openStore(t, makeConfirmingConfig(vfs.NewMem(), 32<<20, &isReachable))
	require.NoError(t, overwriteUntilRefused(store, 16<<20, 768<<10, 200))
}

func TestOnlyTheBusyObjectWaitsAtTheLimitOfUnconfirmedWrites(t *testing.T) {
	var isReachable atomic.Bool
	store := openStore(t, makeConfirmingConfig(vfs.NewMem(), testCapacityBytes, &isReachable))
	writeBothMirrors(t, store, generateData(0, blockSize))
	// The entries of a third object, without the gigabyte of log that their writes would take.
	for range maxUnconfirmedCost / minUndoCost {
		store.addUndoEntry(undoEntry{key: makeKey(undoTable, object.ID{File: 2}, 0)})
	}
	require.ErrorIs(t, overwriteUntilRefused(store, blockSize, 8, 100), ErrUnconfirmed)
	writeStable(t, store, unfencedMirror, blockSize, []byte("append"))
	writeStable(t, store, fencedMirror, 0, []byte("overwrite"))

	isReachable.Store(true)
	require.Eventually(t, func() bool { return overwriteUntilRefused(store, blockSize, 8, 100) == nil }, time.Minute, time.Millisecond)
}

func TestUnconfirmedOverwritesPinOnlyTheirOwnBlocks(t *testing.T) {
	const blockCount, chunkSize, capacityBytes = 44, 1 << 20, 64 << 20
	config := makeConfig(vfs.Default)
	config.Directory, config.CapacityBytes = t.TempDir(), capacityBytes
	config.ConfirmWrites, config.RecordWrites = confirmNoWrites, confirmNoWrites
	store, content := openStore(t, config), generateData(0, blockCount*blockSize)
	for index := range blockCount {
		writeStable(t, store, unfencedMirror, uint64(index*blockSize), getBlockAt(content, index))
		writeStable(t, store, fencedMirror, uint64(index*chunkSize), generateData(1, chunkSize))
	}
	baseline := getStatus(t, store, unfencedMirror)
	writeStable(t, store, unfencedMirror, 0, generateData(2, len(content)))
	deleteObject(t, store, fencedMirror)
	for index := range uint64(blockCount) {
		writeStable(t, store, object.ID{File: 2, Serial: 1}, index*chunkSize, generateData(3, chunkSize))
	}
	_, err := store.Fence([]Fence{{Object: unfencedMirror, Epoch: 100, TruncateLength: object.NoTruncate, Undo: &object.Undo{Baseline: baseline}}})
	require.NoError(t, err)
	requireContent(t, store, unfencedMirror, 0, content)
}

// No other mirror ever has the writes. The metadata server records them until it revokes their writer.
func TestUndoSurvivesStoreFullOfUnconfirmedWrites(t *testing.T) {
	const length = 16 << 20
	var isRecording atomic.Bool
	config := makeConfirmingConfig(vfs.NewMem(), 32<<20, &isRecording)
	config.ConfirmWrites = confirmNoWrites
	store := openStore(t, config)
	writeStable(t, store, unfencedMirror, 0, generateData(0, length))
	isWritable := func() bool { return overwriteUntilRefused(store, length, 1<<20, 1) == nil }
	require.ErrorIs(t, overwriteUntilRefused(store, length, 1<<20, 100), ErrUnconfirmed)
	isRecording.Store(true)
	require.Eventually(t, isWritable, time.Minute, time.Millisecond, "two full mirrors must not wait for each other")

	isRecording.Store(false)
	require.NoError(t, store.Sync())
	expected, savedSequence := getStatus(t, store, unfencedMirror), store.GetSequence()
	for deadline := time.Now().Add(2 * pinStallTimeout); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		require.ErrorIs(t, overwriteUntilRefused(store, length, 512<<10, 200), ErrUnconfirmed)
	}
	require.False(t, getStatus(t, store, unfencedMirror).HasSameContent(expected))
	require.True(t, fenceWithSequence(t, store, 100, savedSequence, object.NoTruncate).HasSameContent(expected))
}

func TestWritesCannotTakeTheSpaceThatAnUndoNeeds(t *testing.T) {
	const diskBytes, pinnedCount = 1 << 30, 200 << 20 / blockSize
	space := newSpaceMap(diskBytes, vfs.DiskUsage{TotalBytes: diskBytes, AvailBytes: diskBytes})
	space.addUndoReferences(undoEntry{blocks: []replacedBlock{{pointer: blockPointer{location: makeLocation(1, 1)}}}}, 0, pinnedCount)
	for !space.getTotals().isFull() {
		space.addAllocation(maxFrameBytes)
	}
	require.GreaterOrEqual(t, space.getTotals().undoBytes, uint64(pinnedCount*blockSize))
}

func confirmNoWrites(_ context.Context, queries []object.WriteQuery) ([]object.WritePosition, error) {
	return make([]object.WritePosition, len(queries)), nil
}

func confirmAllWrites(_ context.Context, queries []object.WriteQuery) (positions []object.WritePosition, _ error) {
	for _, query := range queries {
		positions = append(positions, query.LastWrite)
	}
	return positions, nil
}
