package objectstore

import (
	"bytes"
	"errors"
	"log/slog"
	"path"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const rebuildMessage = "rebuilding the index"

// makeLoggedConfig returns a log that may be read once the store is closed.
func makeLoggedConfig(fileSystem vfs.FS) (Config, *bytes.Buffer) {
	var log bytes.Buffer
	config := makeConfig(fileSystem)
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	return config, &log
}

func removeDatabases(t testing.TB, fileSystem vfs.FS, names ...string) {
	for _, name := range names {
		require.NoError(t, fileSystem.RemoveAll(path.Join(testDirectory, name)))
	}
	require.NoError(t, durabledir.Sync(fileSystem, testDirectory))
}

type objectImage struct {
	info     Info
	checksum uint64
}

func readObjects(store *Store, objectCount int) (images []objectImage, err error) {
	for index := range objectCount {
		id := object.ID{File: object.FileID(index)}
		info, err := store.GetInfo(id)
		content := make([]byte, info.Status.Length)
		if info.Presence == fencing.Present {
			_, _, err = store.Read(id, readAccess, 0, content)
		}
		if err != nil {
			return nil, err
		}
		images = append(images, objectImage{info, computeChecksum(content)})
	}
	return images, nil
}

// createStoreWithRemovedRecords returns a closed store whose segments have the first writes
// of all objects, but not their later fences, deletions, truncations and holes.
func createStoreWithRemovedRecords(t *testing.T, objectCount int) (*vfs.MemFS, []objectImage) {
	fileSystem := vfs.NewCrashableMem()
	store := openStore(t, makeConfig(fileSystem))
	stopBackgroundTasks(store)
	for index := range objectCount {
		writeStable(t, store, object.ID{File: object.FileID(index)}, 0, generateData(uint64(index), 3*blockSize))
	}
	require.NoError(t, store.log.startSegment())
	removed, _ := store.log.getPosition()
	for index := range objectCount {
		fence := Fence{Object: object.ID{File: object.FileID(index)}, Epoch: 5, TruncateLength: noTruncate}
		switch index % 4 {
		case 1:
			fence.IsDelete = true
		case 2:
			fence.TruncateLength = blockSize
		case 3:
			require.NoError(t, store.PunchHole(fence.Object, 1, object.Range{Offset: blockSize, Length: blockSize}))
		}
		_, err := store.Fence([]Fence{fence})
		require.NoError(t, err)
	}
	require.NoError(t, store.SetServiceState([]byte("state")))
	require.NoError(t, store.log.startSegment())
	images, err := readObjects(store, objectCount)
	require.NoError(t, err)
	require.NoError(t, store.Close())
	require.NoError(t, durabledir.Sync(fileSystem, store.files.directory))
	segments, err := store.files.listSegments()
	require.NoError(t, err)
	require.NotContains(t, segments, removed.getSegment())
	return fileSystem, images
}

func requireExactStore(t *testing.T, fileSystem vfs.FS, expected []objectImage) {
	store, err := Open(makeConfig(fileSystem))
	require.NoError(t, err)
	actual, err := readObjects(store, len(expected))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.Equal(t, []byte("state"), store.GetServiceState())
	require.Greater(t, store.GetBootSequence(), uint64(2*len(expected)))
	requireConsistentSpaceMap(t, store)
	require.NoError(t, store.Close())
}

// damageIndexFiles visits copies of a store that have one changed byte in an index file, after a run that read the whole index.
func damageIndexFiles(t *testing.T, intact *vfs.MemFS, name string, visit func(fileName string, damaged *vfs.MemFS)) {
	fileNames, err := intact.List(path.Join(testDirectory, name))
	require.NoError(t, err)
	for _, fileName := range fileNames {
		filePath := path.Join(testDirectory, name, fileName)
		info, err := intact.Stat(filePath)
		require.NoError(t, err)
		for offset := int64(10); offset < info.Size(); offset += max(200, info.Size()/16) {
			t.Logf("file %s, offset %d of %d", filePath, offset, info.Size())
			damaged := intact.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, damaged, filePath, offset)
			store, err := Open(makeConfig(damaged))
			require.NoError(t, err)
			if err := errors.Join(store.index.verifyChecksums(), store.backup.verifyChecksums()); err != nil {
				require.ErrorIs(t, err, ErrIndexDamaged)
			}
			_, _ = readObjects(store, 1) // Only a lookup reads the filter blocks.
			_ = store.Close()
			visit(fileName, damaged)
		}
	}
}

func TestDamagedIndexOrBackupIsRebuiltExactly(t *testing.T) {
	t.Parallel()
	intact, expected := createStoreWithRemovedRecords(t, 100)
	for _, name := range []string{indexName, backupName} {
		damageIndexFiles(t, intact, name, func(_ string, damaged *vfs.MemFS) {
			requireExactStore(t, damaged, expected)
			removeDatabases(t, damaged, indexName)
			requireExactStore(t, damaged, expected)
		})
	}
}

func TestPowerLossDuringRebuildLosesNothing(t *testing.T) {
	t.Parallel()
	fileSystem, expected := createStoreWithRemovedRecords(t, 4)
	removeDatabases(t, fileSystem, indexName)
	for _, image := range collectImagesOfOpen(t, fileSystem, 2) {
		requireExactStore(t, image, expected)
	}
}

// The first release wrote no backup.
func TestStoreWithoutBackupGainsOne(t *testing.T) {
	fileSystem, expected := createStoreWithRemovedRecords(t, 4)
	for _, name := range []string{backupName, indexName} {
		removeDatabases(t, fileSystem, name)
		requireExactStore(t, fileSystem, expected)
	}
}

func TestRebuildWithoutBackupRevivesNoData(t *testing.T) {
	t.Parallel()
	intact, images := createStoreWithRemovedRecords(t, 400)
	removeDatabases(t, intact, backupName)
	salvagedCount := 0
	damageIndexFiles(t, intact, indexName, func(fileName string, damaged *vfs.MemFS) {
		store := openStore(t, makeConfig(damaged))
		defer store.Close()
		if store.GetBootSequence() == 0 {
			return
		}
		if strings.HasSuffix(fileName, ".sst") {
			salvagedCount++
		}
		for index, expected := range images {
			id := object.ID{File: object.FileID(index)}
			actual, err := store.GetInfo(id)
			require.NoError(t, err)
			if expected.info.Presence == fencing.Deleted {
				require.Equal(t, expected.info, actual)
				continue
			}
			content := make([]byte, actual.Status.Length)
			_, _, err = store.Read(id, readAccess, 0, content)
			if hasHole := index%4 == 3; !hasHole || !errors.Is(err, ErrDamaged) {
				require.NoError(t, err)
				require.Equal(t, expected.checksum, computeChecksum(content), "object %d", index)
			}
		}
	})
	require.GreaterOrEqual(t, salvagedCount, 15, "damaged tables that did not make the store an old disk")
}

func TestRebuildFromSegmentsAloneIsExactOrReportsRollback(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	require.NoError(t, store.Close())
	removeDatabases(t, fileSystem, indexName, backupName)
	store = reopenAfterCrash(t, fileSystem)
	require.EqualValues(t, 3, store.GetBootSequence())
	requireContent(t, store, objectA, 0, data)

	fileSystem, _ = createStoreWithRemovedRecords(t, 4)
	removeDatabases(t, fileSystem, indexName, backupName)
	require.NoError(t, openStore(t, makeConfig(fileSystem)).Close())
	store = reopenAfterCrash(t, fileSystem)
	require.Zero(t, store.GetBootSequence())
	require.NoError(t, store.SetServiceState(nil))
	require.Positive(t, store.GetBootSequence())
}

func TestRebuildMarksBlocksOfDamagedFrameHeader(t *testing.T) {
	store, fileSystem, data := openWithThreeWrites(t)
	corruptBlock(t, fileSystem, store, getBlockLocation(t, store, objectA, 1)-1)
	require.NoError(t, store.Close())
	removeDatabases(t, fileSystem, indexName)
	store = reopenAfterCrash(t, fileSystem)
	_, _, err := store.Read(objectA, readAccess, 0, data)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, []object.ID{objectA}, store.GetStatistics().Damaged)
}

// Only a lookup reads a filter block, so an intact scan does not cover it.
func TestBackupThatPassesItsCheckGivesExactRebuild(t *testing.T) {
	t.Parallel()
	intact, expected := createStoreWithRemovedRecords(t, 100)
	removeDatabases(t, intact, indexName)
	names, err := intact.List(path.Join(testDirectory, backupName))
	require.NoError(t, err)
	checkedCount := 0
	for _, name := range names {
		tablePath := path.Join(testDirectory, backupName, name)
		info, err := intact.Stat(tablePath)
		require.NoError(t, err)
		for offset := int64(0); strings.HasSuffix(name, ".sst") && offset < info.Size(); offset += 100 {
			damaged := intact.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, damaged, tablePath, offset)
			config, _ := makeLoggedConfig(damaged)
			backup, err := openIndex(&Store{config: config, lifetime: t.Context()}, backupName, openForSalvage)
			if err == nil && errors.Join(backup.verifyChecksums(), backup.close()) == nil {
				requireExactStore(t, damaged, expected)
				checkedCount++
			}
		}
	}
	require.Positive(t, checkedCount)
}
