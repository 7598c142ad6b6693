package objectstore

import (
	"encoding/binary"
	"fmt"
	"path"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// openWithThreeWrites returns a store whose log tail has one frame for each block of objectA.
func openWithThreeWrites(t *testing.T) (store *Store, fileSystem *vfs.MemFS, data []byte) {
	t.Helper()
	fileSystem = vfs.NewCrashableMem()
	store = openStore(t, makeConfig(fileSystem))
	stopBackgroundTasks(store)
	data = generateData(1, 3*blockSize)
	for block := range 3 {
		writeStable(t, store, objectA, uint64(block)*blockSize, getBlockAt(data, block))
	}
	return store, fileSystem, data
}

func reopenAfterCrash(t *testing.T, fileSystem *vfs.MemFS) *Store {
	t.Helper()
	return openStore(t, makeConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
}

func requireRefusal(t *testing.T, fileSystem *vfs.MemFS) {
	t.Helper()
	_, err := Open(makeConfig(fileSystem.CrashClone(vfs.CrashCloneCfg{})))
	require.ErrorIs(t, err, ErrCorrupt)
}

func requireDamagedBlock(t *testing.T, store *Store, block uint64) {
	t.Helper()
	require.EqualValues(t, 1, getStatus(t, store, objectA).DamagedBlockCount)
	ranges, err := store.ListDamagedRanges(objectA, 1, 0, 10)
	require.NoError(t, err)
	require.Equal(t, []object.Range{{Offset: block * blockSize, Length: blockSize}}, ranges)
	_, _, err = store.Read(objectA, readAccess, block*blockSize+1, make([]byte, 1))
	require.ErrorIs(t, err, ErrDamaged)
}

func TestDamagedBlockIsMarkedUntilOverwritten(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	intact := getStatus(t, store, objectA)
	corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, 1))
	_, _, err := store.Read(objectA, readAccess, 0, make([]byte, len(data)))
	require.ErrorIs(t, err, ErrDamaged)

	store = reopenAfterCrash(t, fileSystem)
	requireDamagedBlock(t, store, 1)
	require.Equal(t, []object.ID{objectA}, store.GetStatistics().Damaged)
	require.NotEqual(t, intact.Digest, getStatus(t, store, objectA).Digest)
	requireContent(t, store, objectA, 0, data[:blockSize])
	require.ErrorIs(t, store.Write(objectA, makeWriteAccess(1), blockSize, []byte{1}, false), ErrDamaged)

	stopBackgroundTasks(store)
	writeStable(t, store, objectA, blockSize, getBlockAt(data, 1))
	require.True(t, intact.HasSameContent(getStatus(t, store, objectA)))
	require.NoError(t, store.refreshDamagedObjects())
	require.Empty(t, store.GetStatistics().Damaged)
}

func TestTruncateInsideDamagedBlockKeepsTheDamage(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, 1))
	require.NoError(t, store.SetLength(objectA, 1, blockSize+10))
	requireDamagedBlock(t, store, 1)
	writeStable(t, store, objectA, blockSize, data[blockSize:][:10])
	requireContent(t, store, objectA, 0, data[:blockSize+10])
}

func TestScrubFindsDamageAndEndsItsPass(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	writeStable(t, store, objectB, 5*pageBytes, data)
	corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, 2))
	var cursor ScrubCursor
	for _, expectedBytes := range []int{len(data), len(data), 0} {
		next, bytesRead, err := store.Scrub(cursor, 1)
		require.NoError(t, err)
		require.EqualValues(t, expectedBytes, bytesRead)
		cursor = next
	}
	require.Zero(t, cursor)
	requireDamagedBlock(t, store, 2)
}

func TestCleanerMarksDamageInsteadOfMovingIt(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	damaged := getBlockLocation(t, store, objectA, 1)
	corruptBlock(t, fileSystem, store, damaged)
	require.NoError(t, store.log.startSegment())
	reclaimAll(t, store)
	_, isReferenced := store.space.getUsage(damaged.getSegment())
	require.False(t, isReferenced)
	requireDamagedBlock(t, store, 1)
	requireContent(t, store, objectA, 2*blockSize, getBlockAt(data, 2))
}

func TestCleanerKeepsBlocksOfDamagedHeader(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	require.NoError(t, store.log.startSegment())
	require.NoError(t, store.writeCheckpoint())
	corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, 1)-1)
	reclaimAll(t, store)
	requireContent(t, reopenAfterCrash(t, fileSystem), objectA, 0, data)
}

func TestRecoveryTellsTornTailFromDamage(t *testing.T) {
	const header, dataBlock = 1, 0
	corrupt := func(t *testing.T, block uint64, distance location, isConfirmed bool) *vfs.MemFS {
		store, fileSystem, _ := openWithThreeWrites(t)
		if isConfirmed {
			require.NoError(t, store.log.confirmTail())
		}
		corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, block)-distance)
		return fileSystem
	}
	t.Run("torn last frame is dropped", func(t *testing.T) {
		for _, distance := range []location{header, dataBlock} {
			status := getStatus(t, reopenAfterCrash(t, corrupt(t, 2, distance, false)), objectA)
			require.EqualValues(t, 2*blockSize, status.Length)
			require.Zero(t, status.DamagedBlockCount)
		}
	})
	t.Run("damaged header ends the log and makes the disk old", func(t *testing.T) {
		for block, isConfirmed := range map[uint64]bool{1: false, 2: true} {
			fileSystem := corrupt(t, block, header, isConfirmed).CrashClone(vfs.CrashCloneCfg{})
			openStore(t, makeConfig(fileSystem))
			store := reopenAfterCrash(t, fileSystem)
			require.Zero(t, store.GetBootSequence())
			require.Equal(t, block*blockSize, getStatus(t, store, objectA).Length)
			requireContent(t, store, objectA, 0, generateData(1, 3*blockSize)[:block*blockSize])
			requireConsistentSpaceMap(t, store)
			require.NoError(t, store.SetServiceState(nil))
			require.Positive(t, reopenAfterCrash(t, store.config.FileSystem.(*diskMeter).FS.(*vfs.MemFS)).GetBootSequence())
		}
	})
	t.Run("damaged data block is marked", func(t *testing.T) {
		requireDamagedBlock(t, reopenAfterCrash(t, corrupt(t, 1, dataBlock, false)), 1)
		requireDamagedBlock(t, reopenAfterCrash(t, corrupt(t, 2, dataBlock, true)), 2)
	})
}

func TestMissingFileIsRefused(t *testing.T) {
	for _, name := range []string{"superblock", "segments", "segments/00000000001", "segments/00000000002", "segments/00000000003"} {
		t.Run(name, func(t *testing.T) {
			store, fileSystem, _ := openWithThreeWrites(t)
			require.NoError(t, store.log.startSegment())
			removed := path.Join(testDirectory, name)
			require.NoError(t, fileSystem.RemoveAll(removed))
			if name == superblockName {
				require.NoError(t, fileSystem.Remove(path.Join(testDirectory, superblockCopyName)))
			}
			require.NoError(t, durabledir.Sync(fileSystem, path.Dir(removed)))
			requireRefusal(t, fileSystem)
		})
	}
}

func TestIndexOlderThanSuperblockIsRebuilt(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	older := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, store.Close())
	require.NoError(t, vfs.CopyAcrossFS(fileSystem, path.Join(testDirectory, superblockName), older, path.Join(testDirectory, superblockName)))
	require.NoError(t, durabledir.Sync(older, testDirectory))
	config, log := makeLoggedConfig(older)
	store = openStore(t, config)
	requireContent(t, store, objectA, 0, data)
	require.NoError(t, store.Close())
	require.Contains(t, log.String(), rebuildMessage)
}

func TestDamagedSuperblockIsReplacedFromItsCopy(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	require.NoError(t, store.writeCheckpoint())
	flipByte(t, fileSystem, path.Join(testDirectory, superblockName), int64(len(superblockMagic))+3)
	reopened := reopenAfterCrash(t, fileSystem)
	require.Equal(t, store.GetID(), reopened.GetID())
	requireContent(t, reopened, objectA, 0, data)
}

func TestMissingSuperblockIsReplacedFromItsCopy(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	require.NoError(t, store.writeCheckpoint())
	crashed := fileSystem.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, crashed.Remove(path.Join(testDirectory, superblockName)))
	reopened := openStore(t, makeConfig(crashed))
	require.Equal(t, store.GetID(), reopened.GetID())
	requireContent(t, reopened, objectA, 0, data)
}

func TestSuperblockOfFirstFormatIsRead(t *testing.T) {
	expected := newSuperblock()
	decoded, err := decodeSuperblock(expected.encodeVersion(firstFormatVersion))
	require.NoError(t, err)
	require.Equal(t, expected, decoded)
}

func TestSuperblockRefusesDamageAndNewerVersion(t *testing.T) {
	content := newSuperblock().encode()
	content[len(superblockMagic)] = formatVersion + 1
	_, err := decodeSuperblock(content)
	require.ErrorIs(t, err, ErrCorrupt)

	body := content[:len(content)-8]
	_, err = decodeSuperblock(binary.LittleEndian.AppendUint64(body, xxh3.Hash(body)))
	require.ErrorContains(t, err, fmt.Sprintf("format version is %d", formatVersion+1))
}

func TestNewerSuperblockWithAnotherChecksumIsNotCorruption(t *testing.T) {
	content := append(appendIntegers([]byte(superblockMagic), formatVersion+1), "other fields and another checksum"...)
	_, err := decodeSuperblock(content)
	require.ErrorContains(t, err, fmt.Sprintf("format version is %d", formatVersion+1))
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestTruncatedSuperblockIsCorruption(t *testing.T) {
	content := newSuperblock().encode()
	for length := range content {
		_, err := decodeSuperblock(content[:length])
		require.ErrorIs(t, err, ErrCorrupt, "length %d", length)
	}
}

func FuzzDecodeFrameHeader(f *testing.F) {
	f.Add((&record{isServiceState: true, serviceState: []byte("state")}).appendEncoding(nil))
	f.Add((&record{object: objectA, firstBlock: 7, checksums: []uint64{1, 2}, clearedBlocks: span{9, 20}, writtenBytes: span{3, 4}}).appendEncoding(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		const salt = 1
		start := makeLocation(1, 0)
		block := make([]byte, blockSize)
		finishFrameHeader(block, frameHeader{location: start}, copy(block[frameRecordsOffset:], input), salt)
		header, err := decodeFrameHeader(block, start, salt)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		require.LessOrEqual(t, header.countBlocks(), uint64(maxFrameBlocks))
		for _, r := range header.records {
			decoded, err := decodeAll(r.appendEncoding(nil), decodeRecord)
			require.NoError(t, err)
			require.Equal(t, r, decoded)
		}
	})
}

func FuzzDecodePage(f *testing.F) {
	f.Add((&page{pointers: []blockPointer{{makeLocation(2, 3), 4}, {}, {location: damagedLocation}}}).appendEncoding(nil))
	f.Fuzz(func(t *testing.T, input []byte) {
		original, err := decodeAll(input, decodePage)
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
			return
		}
		decoded, err := decodeAll(original.appendEncoding(nil), decodePage)
		require.NoError(t, err)
		require.Equal(t, original, decoded)
	})
}
