package objectstore

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func measureDirectory(t *testing.T, directory string) (totalBytes int64) {
	t.Helper()
	require.NoError(t, filepath.WalkDir(directory, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		// A file that was removed during the walk counts as empty.
		if info, err := entry.Info(); err == nil {
			totalBytes += info.Size()
		}
		return nil
	}))
	return totalBytes
}

func TestReopenKeepsIdentityStateAndData(t *testing.T) {
	config := Config{Directory: filepath.Join(t.TempDir(), "new", "store")}
	store := openStore(t, config)
	require.Nil(t, store.GetServiceState())
	data := generateData(1, 3*pageBytes+17)
	writeStable(t, store, objectA, 5, data)
	require.NoError(t, store.SetServiceState([]byte("cluster")))
	sequence := store.GetSequence()
	require.Positive(t, sequence)

	_, err := Open(config)
	require.ErrorContains(t, err, "lock the directory")
	require.NoError(t, store.Close())
	require.ErrorIs(t, store.Write(objectA, makeWriteAccess(1), 0, data, false), ErrClosed)

	reopened := openStore(t, config)
	require.Equal(t, store.GetID(), reopened.GetID())
	require.GreaterOrEqual(t, reopened.GetBootSequence(), sequence)
	require.Equal(t, []byte("cluster"), reopened.GetServiceState())
	requireContent(t, reopened, objectA, 5, data)
	require.Less(t, measureDirectory(t, config.Directory), int64(8<<20))
	require.NotEqual(t, store.GetID(), openStore(t, Config{Directory: t.TempDir()}).GetID())
}

func TestInvalidArgumentsAreRefused(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	require.ErrorIs(t, store.Write(objectA, readAccess, 0, []byte{1}, false), ErrInvalid)
	require.ErrorIs(t, store.Write(objectA, makeWriteAccess(1), object.MaxLength, []byte{1}, false), ErrTooLarge)
	require.ErrorIs(t, store.Write(objectA, makeWriteAccess(1), noTruncate, []byte{1, 2}, false), ErrTooLarge)
	require.ErrorIs(t, store.SetLength(objectA, 0, object.MaxLength+1), ErrTooLarge)
	require.ErrorIs(t, store.PunchHole(objectA, 0, object.Range{Offset: 1, Length: blockSize}), ErrInvalid)
	require.ErrorIs(t, store.SetServiceState(make([]byte, MaxServiceStateBytes+1)), ErrInvalid)
	_, err := store.GetDigests(objectA, 0, 0, blockSize, MaxDigestCount+1)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestHolesCostNothingAndEqualZeros(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	writeStable(t, store, objectA, object.MaxLength-1, []byte{7})
	require.EqualValues(t, blockSize, store.GetStatistics().LiveBytes)
	requireContent(t, store, objectA, object.MaxLength-3, []byte{0, 0, 7})

	writeStable(t, store, objectB, object.MaxLength-3*blockSize, append(make([]byte, 3*blockSize-1), 7))
	require.True(t, getStatus(t, store, objectA).HasSameContent(getStatus(t, store, objectB)))
	deleteObject(t, store, objectA)
	deleteObject(t, store, objectB)
	reclaimAll(t, store)
	require.Zero(t, store.GetStatistics().LiveBytes)
}

func TestDigestDependsOnBlockOffsets(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	data := generateData(1, 2*blockSize)
	writeStable(t, store, objectA, 0, data)
	writeStable(t, store, objectB, 0, append(data[blockSize:], data[:blockSize]...))
	require.False(t, getStatus(t, store, objectA).HasSameContent(getStatus(t, store, objectB)))
}

func TestCopyCallsRequireTheExactEpoch(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	_, err := store.Fence([]Fence{{Object: objectA, Epoch: 5, TruncateLength: noTruncate}})
	require.NoError(t, err)
	for _, epoch := range []object.Epoch{4, 6} {
		access := fencing.Access{Mode: fencing.Copy, Epoch: epoch}
		require.ErrorIs(t, store.Write(objectA, access, 0, []byte{1}, false), fencing.ErrFenced)
		require.ErrorIs(t, store.Commit(objectA, access), fencing.ErrFenced)
		require.ErrorIs(t, store.SetLength(objectA, epoch, 1), fencing.ErrFenced)
		require.ErrorIs(t, store.PunchHole(objectA, epoch, object.Range{Length: blockSize}), fencing.ErrFenced)
		_, err := store.GetDigests(objectA, epoch, 0, blockSize, 1)
		require.ErrorIs(t, err, fencing.ErrFenced)
	}
}

func TestWrittenRangesAreListedInPieces(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	for _, offset := range []uint64{0, 10, 30, 50} {
		require.NoError(t, store.Write(objectA, makeWriteAccess(1), offset, make([]byte, 10), true))
	}
	for offset, expected := range map[uint64][]object.Range{
		5: {{Offset: 5, Length: 15}, {Offset: 30, Length: 10}}, 20: {{Offset: 30, Length: 10}, {Offset: 50, Length: 10}}, 60: nil,
	} {
		actual, err := store.ListWrittenRanges(objectA, 1, offset, 2)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "offset %d", offset)
	}
}

func TestLongTruncateRemovesEveryPage(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	data := generateData(1, blockSize)
	for number := range uint64(5 * maxClearedPages) {
		require.NoError(t, store.Write(objectA, makeWriteAccess(1), number*pageBytes, data, true))
	}
	_, err := store.Fence([]Fence{{Object: objectA, Epoch: 2, TruncateLength: 100}})
	require.NoError(t, err)
	writeStable(t, store, objectB, 0, data[:100])
	require.True(t, getStatus(t, store, objectA).HasSameContent(getStatus(t, store, objectB)))
	require.EqualValues(t, 2*blockSize, store.GetStatistics().LiveBytes)
	ranges, err := store.ListWrittenRanges(objectA, 2, 0, 10)
	require.NoError(t, err)
	require.Equal(t, []object.Range{{Length: 100}}, ranges)
}

func TestTombstonesExpireBelowTheWatermark(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, makeConfig(fileSystem))
	stopBackgroundTasks(store)
	for number := range uint64(3 * maxClearedPages) {
		require.NoError(t, store.Write(objectA, makeWriteAccess(1), number*pageBytes, []byte{1}, true))
	}
	_, err := store.Fence([]Fence{{Object: objectA, Epoch: 2, IsDelete: true}, {Object: objectB, Epoch: 3, TruncateLength: noTruncate}})
	require.NoError(t, err)
	store.RaiseWatermark(3)
	_, err = store.reclaimSpace(t.Context(), newCleaner(store))
	require.NoError(t, err)
	require.NoError(t, store.Sync())

	recovered := openStore(t, makeConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
	for id, expected := range map[object.ID]Info{objectA: {}, objectB: {MinimumEpoch: 3}} {
		actual, err := recovered.GetInfo(id)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	require.ErrorIs(t, recovered.Write(objectA, makeWriteAccess(1), 0, []byte{1}, false), fencing.ErrStale)
	require.Zero(t, recovered.GetStatistics().LiveBytes)
	spans, err := recovered.listWrittenSpans(objectA, span{0, object.MaxLength}, 1)
	require.NoError(t, err)
	require.Empty(t, spans)
}

func TestDeletedAndOverwrittenDataReturnsToTheDisk(t *testing.T) {
	t.Parallel()
	config := Config{Directory: t.TempDir(), CapacityBytes: testCapacityBytes}
	store := openStore(t, config)
	const chunkBytes, chunkCount = 64 << 10, 128
	kept, garbage := generateData(1, chunkCount*chunkBytes/4), generateData(2, chunkBytes)
	for i := range uint64(chunkCount) {
		require.NoError(t, store.Write(objectA, makeWriteAccess(1), i*chunkBytes/4, kept[i*chunkBytes/4:][:chunkBytes/4], false))
		require.NoError(t, store.Write(objectB, makeWriteAccess(1), i*chunkBytes, garbage, false))
		require.NoError(t, store.Write(objectB, makeWriteAccess(1), i*chunkBytes, garbage, false))
	}
	deleteObject(t, store, objectB)
	store.idleTickCount.Store(idleTickThreshold)
	require.Eventually(t, func() bool { return measureDirectory(t, config.Directory) < int64(len(kept))+3<<20 }, time.Minute, 20*time.Millisecond)
	requireContent(t, store, objectA, 0, kept)
}

func TestFullStoreRefusesOnlyWrites(t *testing.T) {
	for name, limit := range map[string]func(*Config, *vfs.MemFS){
		"capacity": func(config *Config, _ *vfs.MemFS) { config.CapacityBytes = 12 << 20 },
		"disk": func(_ *Config, fileSystem *vfs.MemFS) {
			fileSystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 32 << 20, AvailBytes: 14 << 20})
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			config := makeConfig(fileSystem)
			limit(&config, fileSystem)
			store := openStore(t, config)
			stopBackgroundTasks(store)
			data := generateData(1, 64<<10)
			var err error
			for i := 0; err == nil && i < 200; i++ {
				err = store.Write([]object.ID{objectA, objectB}[i%2], makeWriteAccess(1), uint64(i/2*len(data)), data, false)
			}
			require.ErrorIs(t, err, ErrNoSpace)
			require.True(t, store.GetStatistics().IsFull)
			requireContent(t, store, objectB, 0, data)
			_, err = store.Fence([]Fence{{Object: objectB, Epoch: 2, TruncateLength: 10}})
			require.NoError(t, err)
			deleteObject(t, store, objectB)

			reclaimAll(t, store)
			statistics := store.GetStatistics()
			require.Less(t, statistics.UsedBytes, statistics.LiveBytes*3/2)
			writeStable(t, store, objectA, 0, data)
			requireContent(t, store, objectA, uint64(len(data)), data)
		})
	}
}

func TestOverdueCheckpointRunsBeforeTheNextWrite(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	for backlog, limit := range map[*atomic.Int64]int64{&store.tailBytes: checkpointTailBytes, &store.index.changedBytes: checkpointChangedBytes} {
		writeStable(t, store, objectA, 0, []byte{1})
		expected, _ := store.log.getPosition()
		backlog.Store(2 * limit)
		writeStable(t, store, objectA, 0, []byte{2})
		require.Zero(t, store.getBacklog())
		stored, err := readSuperblock(store.config.FileSystem, testDirectory)
		require.NoError(t, err)
		require.Equal(t, expected, stored.checkpoint)
	}
}

func TestOpenReadersAreBounded(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	data := generateData(1, 2*maxOpenReaders*blockSize)
	for block := range len(data) / blockSize {
		writeStable(t, store, objectA, uint64(block)*blockSize, getBlockAt(data, block))
		require.NoError(t, store.log.startSegment())
	}
	requireContent(t, store, objectA, 0, data)
	require.Len(t, store.files.readerBySegment, maxOpenReaders)
}
