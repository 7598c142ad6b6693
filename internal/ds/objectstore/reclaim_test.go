package objectstore

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// readCountingFS counts the reads of segment files, and calls onRead, if set, after each.
type readCountingFS struct {
	vfs.FS
	readCount, readBytes atomic.Int64
	onRead               func()
}

type readCountingFile struct {
	vfs.File
	fileSystem *readCountingFS
}

func (f *readCountingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err != nil || !strings.Contains(name, "/segments/") {
		return file, err
	}
	return readCountingFile{file, f}, nil
}

func (f readCountingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	f.fileSystem.readCount.Add(1)
	f.fileSystem.readBytes.Add(int64(count))
	if f.fileSystem.onRead != nil {
		f.fileSystem.onRead()
	}
	return count, err
}

// appendInterleaved writes the given blocks of data to objectA and objectB, with a sync for each.
func appendInterleaved(t *testing.T, store *Store, data []byte, blocks span) {
	for block := blocks.start; block < blocks.end; block++ {
		writeStable(t, store, objectA, block*blockSize, getBlockAt(data, int(block)))
		writeStable(t, store, objectB, block*blockSize, getBlockAt(data, int(block)))
	}
}

// requireCleanedSegment cleans segment, and checks that its page list goes with it.
func requireCleanedSegment(t *testing.T, store *Store, segment segmentID) {
	t.Helper()
	require.NoError(t, store.log.startSegment())
	require.NoError(t, newCleaner(store).cleanSegment(t.Context(), segment))
	require.NoError(t, store.writeCheckpoint())
	_, isReferenced := store.space.getUsage(segment)
	require.False(t, isReferenced)
	pages, err := store.readPageList(segment)
	require.NoError(t, err)
	require.Empty(t, pages)
	requireConsistentSpaceMap(t, store)
}

func TestCleanerReadsOnlyLiveBlocks(t *testing.T) {
	const blockCount = 40
	data := generateData(1, blockCount*blockSize)
	for _, restart := range []string{"none", "crash", "rebuild"} {
		t.Run(restart, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			fileSystem := &readCountingFS{FS: disk}
			store := openStore(t, makeConfig(fileSystem))
			stopBackgroundTasks(store)
			// The large write keeps the segment too dense for the background cleaner of a reopened store.
			writeStable(t, store, objectB, pageBytes, generateData(2, pageBytes))
			appendInterleaved(t, store, data, span{0, blockCount})
			require.NoError(t, store.writeCheckpoint())
			writeStable(t, store, objectA, pageBytes, data[:blockSize])
			if restart != "none" {
				fileSystem = &readCountingFS{FS: disk.CrashClone(vfs.CrashCloneCfg{})}
				if restart == "rebuild" {
					removeDatabases(t, fileSystem, indexName)
				}
				store = openStore(t, makeConfig(fileSystem))
				stopBackgroundTasks(store)
			}
			require.NoError(t, store.SetLength(objectB, 1, 0))
			fileSystem.readBytes.Store(0)
			requireCleanedSegment(t, store, getBlockLocation(t, store, objectA, 0).getSegment())
			require.EqualValues(t, len(data)+blockSize, fileSystem.readBytes.Load())
			requireContent(t, store, objectA, 0, data)
		})
	}
}

func TestCleanerScansSegmentWithoutPageList(t *testing.T) {
	store, _, data := openWithThreeWrites(t)
	segment := getBlockLocation(t, store, objectA, 0).getSegment()
	store.index.setValue(makePageListKey(segment), nil)
	requireCleanedSegment(t, store, segment)
	requireContent(t, store, objectA, 0, data)
}

func TestMoveKeepsChangesMadeAfterItsRead(t *testing.T) {
	fileSystem := &readCountingFS{FS: vfs.NewMem()}
	store := openStore(t, makeConfig(fileSystem))
	stopBackgroundTasks(store)
	expected := generateData(1, 4*blockSize)
	writeStable(t, store, objectA, 0, expected)
	copy(getBlockAt(expected, 1), generateData(2, blockSize))
	clear(getBlockAt(expected, 3))
	var changeError error
	fileSystem.onRead = func() {
		writeError := store.Write(objectA, makeWriteAccess(1), blockSize, getBlockAt(expected, 1), false)
		_, fenceError := store.Fence([]Fence{{Object: objectA, Epoch: 2, TruncateLength: 3 * blockSize}})
		changeError = errors.Join(writeError, fenceError, store.SetLength(objectA, 2, 4*blockSize))
	}
	requireCleanedSegment(t, store, getBlockLocation(t, store, objectA, 0).getSegment())
	fileSystem.onRead = nil
	require.NoError(t, changeError)
	requireContent(t, store, objectA, 0, expected)
}

func TestAlmostFullStoreCleansOldSegmentBeforeSparserYoungOne(t *testing.T) {
	const oldSegment, youngSegment, headSegment = 1, 99, 100
	store := &Store{space: newSpaceMap(0, vfs.DiskUsage{TotalBytes: testCapacityBytes}), log: &writeLog{}}
	store.log.writtenEnd.Store(uint64(makeLocation(headSegment, 0)))
	store.space.loadSegment(oldSegment, segmentUsage{blockCount: 100, liveCount: 85})
	store.space.loadSegment(youngSegment, segmentUsage{blockCount: 100, liveCount: 60})
	candidates, maxCleanedCount := store.selectSegments(0.7)
	require.EqualValues(t, oldSegment, candidates[0].id)
	require.Equal(t, 1, maxCleanedCount)
}

func TestReportedFreeSpaceIncludesDeadBlocksAndCanBeWritten(t *testing.T) {
	t.Parallel()
	store := openStore(t, Config{Directory: testDirectory, CapacityBytes: 32 << 20, FileSystem: vfs.NewMem()})
	data := generateData(1, 64<<10)
	ids := fillStore(t, store, 1, data)
	for index := 0; index < len(ids); index += 3 {
		require.NoError(t, store.SetLength(ids[index], 1, 0))
	}
	waitUntilWritable(t, store)
	reportedCount := int(store.GetStatistics().FreeBytes) / len(data)
	require.Greater(t, reportedCount, len(ids)/4)
	require.GreaterOrEqual(t, len(fillStore(t, store, 2, data)), reportedCount)
}
