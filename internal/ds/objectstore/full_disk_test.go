package objectstore

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// fillStore writes objects of the given serial until the store is full.
func fillStore(t *testing.T, store *Store, serial object.Epoch, data []byte) (ids []object.ID) {
	for {
		id := object.ID{File: object.FileID(len(ids)), Serial: serial}
		if err := store.Write(id, makeWriteAccess(1), 0, data, false); err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
			return ids
		}
		ids = append(ids, id)
	}
}

func waitUntilWritable(t *testing.T, store *Store) {
	require.Eventually(t, func() bool { return !store.space.getTotals().isFull() || store.Err() != nil }, time.Minute, 10*time.Millisecond)
	require.NoError(t, store.Err())
}

func TestScatteredDeletionsFreeSpaceInFullStore(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	data := generateData(1, 32<<10)
	ids := fillStore(t, store, 1, data)
	initial := store.space.getTotals()
	// A segment that is cleaned between two of its deletions may keep the later one, as less than 5% of it is then dead.
	var deletions []Fence
	for index := 0; index < len(ids); index += 14 {
		deletions = append(deletions, Fence{Object: ids[index], Epoch: 2, IsDelete: true})
	}
	_, err := store.Fence(deletions)
	require.NoError(t, err)
	waitUntilWritable(t, store)
	writtenCount := len(fillStore(t, store, 2, data))
	// The index takes part of the freed space.
	final := store.space.getTotals()
	indexGrowthBytes := int(final.usedBytes-final.logBytes) - int(initial.usedBytes-initial.logBytes)
	require.Greater(t, writtenCount+indexGrowthBytes/len(data), len(deletions)*11/12, "writtenCount %d, space %+v", writtenCount, final)
	require.Greater(t, writtenCount, len(deletions)*3/4, "space %+v", final)
	requireConsistentSpaceMap(t, store)
}

func TestCleaningOfFullStoreEndsDespiteHeaders(t *testing.T) {
	store := openStore(t, Config{Directory: testDirectory, CapacityBytes: 16 << 20, FileSystem: vfs.NewMem()})
	fillStore(t, store, 1, generateData(1, blockSize))
	stopBackgroundTasks(store)
	reclaimAll(t, store)
	expected := store.GetSequence()
	reclaimAll(t, store)
	require.Equal(t, expected, store.GetSequence())
}

// The cleaner runs between these deletions. They make 7.1% of the blocks dead, and it may leave 5%.
func TestGradualDeletionsFreeSpaceInFullStore(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	data := generateData(1, 32<<10)
	ids := fillStore(t, store, 1, data)
	for index := 0; index < len(ids); index += 14 {
		deleteObject(t, store, ids[index])
	}
	waitUntilWritable(t, store)
	require.Greater(t, len(fillStore(t, store, 2, data)), len(ids)/14/4, "space %+v", store.space.getTotals())
	requireConsistentSpaceMap(t, store)
}

func mountSmallDisk(t *testing.T) string {
	disk := t.TempDir()
	if err := syscall.Mount("tmpfs", disk, "tmpfs", 0, "size=192m"); errors.Is(err, os.ErrPermission) {
		t.Skip("mounting a small file system requires root")
	} else {
		require.NoError(t, err)
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(disk, 0)) })
	return disk
}

func mountSmallXFSDisk(t *testing.T) string {
	imagePath := filepath.Join(t.TempDir(), "image")
	disk := t.TempDir()
	for _, command := range []*exec.Cmd{
		exec.Command("mkfs.xfs", "-d", "file,size=300m,name="+imagePath),
		exec.Command("mount", "-o", "loop", imagePath, disk),
	} {
		if output, err := command.CombinedOutput(); err != nil {
			t.Skipf("mounting XFS requires xfsprogs, root and a loop device: %v: %s", err, output)
		}
	}
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(disk, 0)) })
	return disk
}

func TestStoreStartsAndFreesSpaceOnFullDisk(t *testing.T) {
	t.Run("tmpfs", func(t *testing.T) { checkStartOnFullDisk(t, mountSmallDisk(t)) })
	t.Run("xfs", func(t *testing.T) { checkStartOnFullDisk(t, mountSmallXFSDisk(t)) })
}

func checkStartOnFullDisk(t *testing.T, disk string) {
	data := generateData(1, 256<<10)
	fillDisk := func() {
		file, err := os.CreateTemp(disk, "other")
		require.NoError(t, err)
		defer file.Close()
		for err == nil {
			_, err = file.Write(data)
		}
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	config := Config{Directory: filepath.Join(disk, "store")}
	store := openStore(t, config)
	ids := fillStore(t, store, 1, data)
	require.NoError(t, store.Close())
	fillDisk()

	store = openStore(t, config)
	require.ErrorIs(t, store.Write(objectA, makeWriteAccess(1), 0, data, false), ErrNoSpace)
	for index := 1; index < len(ids); index += 2 {
		deleteObject(t, store, ids[index])
	}
	waitUntilWritable(t, store)
	requireContent(t, store, ids[0], 0, data)
	require.NoError(t, store.Close())

	require.NoError(t, os.RemoveAll(filepath.Join(config.Directory, reserveName)))
	fillDisk()
	_, err := Open(config)
	require.ErrorContains(t, err, "free bytes to start")
}

// The disk is measured only at intervals, and a fast writer can fill it within one.
func TestStoreRefusesWritesBeforeDiskIsFullWithoutMeasurement(t *testing.T) {
	for _, writeBytes := range []int{256 << 10, 700 << 10} {
		store := openStore(t, Config{Directory: mountSmallDisk(t)})
		stopBackgroundTasks(store)
		fillStore(t, store, 1, generateData(1, writeBytes))
		require.NoError(t, store.Sync())
		disk, err := store.measureDisk(store.config.Directory)
		require.NoError(t, err)
		require.Greater(t, disk.AvailBytes, disk.TotalBytes/16, "writes of %d bytes", writeBytes)
	}
}

// slowMeasurementFS calls onMeasurement between a measurement of the disk and its return.
type slowMeasurementFS struct {
	vfs.FS
	onMeasurement func()
}

func (f *slowMeasurementFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.onMeasurement != nil {
		f.onMeasurement()
	}
	return vfs.DiskUsage{TotalBytes: testCapacityBytes, AvailBytes: testCapacityBytes}, nil
}

func TestWriteDuringMeasurementReducesFreeSpace(t *testing.T) {
	fileSystem := &slowMeasurementFS{FS: vfs.NewMem()}
	store := openStore(t, makeConfig(fileSystem))
	stopBackgroundTasks(store)
	fileSystem.onMeasurement = func() { writeStable(t, store, objectA, 0, generateData(1, pageBytes)) }
	require.NoError(t, store.refreshDiskUsage())
	fileSystem.onMeasurement = nil
	require.LessOrEqual(t, store.space.getTotals().diskFreeBytes, uint64(testCapacityBytes-pageBytes))
}
