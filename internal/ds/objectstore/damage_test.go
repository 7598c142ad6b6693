package objectstore

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// failingReads fails the reads of segment files while err is set.
type failingReads struct{ err atomic.Pointer[error] }

func (f *failingReads) wrap(fileSystem vfs.FS) Config {
	return makeConfig(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if err := f.err.Load(); err != nil && op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "segments") {
			return *err
		}
		return nil
	})))
}

// openWithUnreadableBlocks returns a store that has marked all three blocks of objectA after readErr.
func openWithUnreadableBlocks(t *testing.T, readErr error) (store *Store, fileSystem *vfs.MemFS, reads *failingReads, data []byte) {
	fileSystem, reads, data = vfs.NewCrashableMem(), &failingReads{}, generateData(1, 3*blockSize)
	store = openStore(t, reads.wrap(fileSystem))
	stopBackgroundTasks(store)
	writeStable(t, store, objectA, 0, data)
	require.NoError(t, store.log.startSegment())
	reads.err.Store(&readErr)
	_, _, err := store.Read(objectA, readAccess, 0, make([]byte, len(data)))
	require.ErrorIs(t, err, ErrDamaged)
	require.EqualValues(t, 3, getStatus(t, store, objectA).DamagedBlockCount)
	return store, fileSystem, reads, data
}

func TestUnreadableBlockIsDamagedOnlyWhileItsReadsFail(t *testing.T) {
	for _, readErr := range []error{syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.EUCLEAN, fs.ErrNotExist} {
		t.Run(readErr.Error(), func(t *testing.T) {
			store, fileSystem, reads, data := openWithUnreadableBlocks(t, readErr)
			replayed := reopenAfterCrash(t, fileSystem)
			reclaimAll(t, store)
			requireConsistentSpaceMap(t, store)
			require.NoError(t, store.retryUnreadableBlocks(t.Context()))
			require.EqualValues(t, 3, getStatus(t, store, objectA).DamagedBlockCount)
			checkpointed := reopenAfterCrash(t, fileSystem)
			require.Positive(t, checkpointed.GetStatistics().DamageCount)
			reads.err.Store(nil)
			require.NoError(t, store.retryUnreadableBlocks(t.Context()))
			require.Zero(t, getStatus(t, store, objectA).DamagedBlockCount)
			for _, restored := range []*Store{store, replayed, checkpointed} {
				requireContent(t, restored, objectA, 0, data)
				require.Zero(t, getStatus(t, restored, objectA).DamagedBlockCount)
				requireConsistentSpaceMap(t, restored)
			}
		})
	}
}

func TestChangeInsideUnreadableBlockPreventsItsRestoration(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *Store){
		"truncate": func(t *testing.T, store *Store) { require.NoError(t, store.SetLength(objectA, 1, 2*blockSize+10)) },
		"copy": func(t *testing.T, store *Store) {
			require.ErrorIs(t, store.Write(objectA, fencing.Access{Mode: fencing.Copy, Epoch: 1}, 2*blockSize, []byte{1}, false), ErrDamaged)
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, _, reads, data := openWithUnreadableBlocks(t, syscall.EIO)
			change(t, store)
			reads.err.Store(nil)
			requireContent(t, store, objectA, 0, data[:2*blockSize])
			requireDamagedBlock(t, store, 2)
			requireConsistentSpaceMap(t, store)
		})
	}
}

func TestScrubPassesPageWithAnotherError(t *testing.T) {
	var reads failingReads
	store := openStore(t, reads.wrap(vfs.NewMem()))
	writeStable(t, store, objectA, 0, generateData(1, blockSize))
	reads.err.Store(new(error(syscall.EMFILE)))
	next, _, err := store.Scrub(ScrubCursor{}, 1)
	require.ErrorIs(t, err, syscall.EMFILE)
	require.Equal(t, ScrubCursor{Object: objectA, Offset: pageBytes}, next)
	require.Zero(t, getStatus(t, store, objectA).DamagedBlockCount)
}

func TestScrubPassEndsWhileDataIsAdded(t *testing.T) {
	store, _, data := openWithThreeWrites(t)
	writeStable(t, store, objectB, 0, data)
	var cursor ScrubCursor
	for step := uint64(1); step == 1 || cursor != (ScrubCursor{}); step++ {
		require.Less(t, step, uint64(5))
		var err error
		cursor, _, err = store.Scrub(cursor, 1)
		require.NoError(t, err)
		writeStable(t, store, objectA, step*pageBytes, data)
		writeStable(t, store, object.ID{File: objectB.File + object.FileID(step)}, 0, data)
	}
}

func TestAllDamagedObjectsAreListed(t *testing.T) {
	store, fileSystem, _ := openWithThreeWrites(t)
	var expected []object.ID
	for file := range object.FileID(maxListedDamagedObjects + 1) {
		id := object.ID{File: 100 + file, Serial: 1}
		expected = append(expected, id)
		writeStable(t, store, id, 0, generateData(1, blockSize))
		corruptBlock(t, fileSystem, store, getBlockLocation(t, store, id, 0))
	}
	require.Zero(t, store.GetStatistics().DamageCount)
	_, _, err := store.Scrub(ScrubCursor{}, math.MaxUint64)
	require.NoError(t, err)
	require.Positive(t, store.GetStatistics().DamageCount)
	first, firstErr := store.ListDamagedObjects(object.ID{}, 2)
	rest, restErr := store.ListDamagedObjects(expected[1], math.MaxInt)
	require.NoError(t, errors.Join(firstErr, restErr))
	require.Equal(t, expected, slices.Concat(first, rest))
}

func TestExpectedStoreIsNeverCreated(t *testing.T) {
	config := makeConfig(vfs.NewMem())
	config.ExpectedID = 1
	_, err := Open(config)
	require.ErrorIs(t, err, fs.ErrNotExist)
	_, err = config.FileSystem.Stat(testDirectory)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

// badSectorFS fails each read of path that touches the block at offset.
type badSectorFS struct {
	vfs.FS
	path   string
	offset int64
}

type badSectorFile struct {
	vfs.File
	offset int64
}

func (f badSectorFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err == nil && name == f.path {
		file = badSectorFile{file, f.offset}
	}
	return file, err
}

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= f.offset && f.offset < offset+int64(len(buffer)) {
		return 0, syscall.ENODATA
	}
	return f.File.ReadAt(buffer, offset)
}

func TestBadSectorInLogTailCostsOneBlock(t *testing.T) {
	t.Parallel()
	store, fileSystem, data := openWithThreeWrites(t)
	bad := getBlockLocation(t, store, objectA, 1)
	store = openStore(t, makeConfig(badSectorFS{fileSystem.CrashClone(vfs.CrashCloneCfg{}), store.files.getPath(bad.getSegment()), bad.getFileOffset()}))
	requireDamagedBlock(t, store, 1)
	requireContent(t, store, objectA, 2*blockSize, getBlockAt(data, 2))
	require.Positive(t, store.GetBootSequence())
}

func TestQuotaThatRefusesTheReserveDoesNotStopTheStore(t *testing.T) {
	var isArmed atomic.Bool
	var refusalCount atomic.Int32
	store := openStore(t, makeConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, reserveName) && isArmed.Load() {
			refusalCount.Add(1)
			return syscall.EDQUOT
		}
		return nil
	}))))
	stopBackgroundTasks(store)
	isArmed.Store(true)
	store.space.setMeasurement(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 30}, store.space.getAllocatedBytes())
	require.NoError(t, errors.Join(store.growReserve(), store.growReserve()))
	require.EqualValues(t, 1, refusalCount.Load())
}

func TestCheckOfDamagedSegmentSurvivesRestart(t *testing.T) {
	store, fileSystem, _ := openWithThreeWrites(t)
	// The cleaner would read all of a sparse segment.
	writeStable(t, store, objectB, 0, generateData(2, pageBytes))
	require.NoError(t, store.writeCheckpoint())
	for _, block := range []uint64{0, 2} {
		corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, block))
	}
	_, _, err := store.Read(objectA, readAccess, 0, make([]byte, blockSize))
	require.ErrorIs(t, err, ErrDamaged)
	store = reopenAfterCrash(t, fileSystem)
	require.Eventually(t, func() bool {
		markers, err := store.files.listAllFiles(damagedSegmentSuffix)
		return err == nil && len(markers) == 0
	}, time.Minute, time.Millisecond)
	require.EqualValues(t, 2, getStatus(t, store, objectA).DamagedBlockCount)
}
