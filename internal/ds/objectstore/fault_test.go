package objectstore

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestFailedWriteOrSyncStopsTheStore(t *testing.T) {
	for name, c := range map[string]struct {
		kind     errorfs.OpKind
		pathPart string
	}{
		"log write":       {errorfs.OpFileWriteAt, "segments"},
		"log sync":        {errorfs.OpFileSyncData, "segments"},
		"index write":     {errorfs.OpFileWrite, ".sst"},
		"superblock sync": {errorfs.OpFileSync, superblockName},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			var isArmed atomic.Bool
			// The operation fails only once, so a retry would succeed.
			store := openStore(t, makeConfig(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == c.kind && strings.Contains(op.Path, c.pathPart) && isArmed.Swap(false) {
					return errorfs.ErrInjected
				}
				return nil
			}))))
			data := generateData(1, blockSize)
			stopBackgroundTasks(store)
			writeStable(t, store, objectA, 0, data)
			isArmed.Store(true)
			require.NoError(t, store.Write(objectB, makeWriteAccess(1), 0, data, false))
			require.ErrorIs(t, store.writeCheckpoint(), errorfs.ErrInjected)

			<-store.Done()
			require.ErrorIs(t, store.Sync(), errorfs.ErrInjected)
			require.ErrorIs(t, store.Write(objectB, makeWriteAccess(1), 0, data, false), errorfs.ErrInjected)
			_, _, err := store.Read(objectA, readAccess, 0, make([]byte, 1))
			require.ErrorIs(t, err, errorfs.ErrInjected)
			require.ErrorIs(t, store.Close(), errorfs.ErrInjected)
			requireContent(t, reopenAfterCrash(t, fileSystem), objectA, 0, data)
		})
	}
}

func TestSlowSyncBlocksNeitherReadsNorStatistics(t *testing.T) {
	var isArmed atomic.Bool
	entered, release := make(chan struct{}), make(chan struct{})
	store := openStore(t, makeConfig(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && isArmed.Swap(false) {
			close(entered)
			<-release
		}
		return nil
	}))))
	data := generateData(1, blockSize)
	isArmed.Store(true)
	require.NoError(t, store.Write(objectA, makeWriteAccess(1), 0, data, false))
	var syncer errgroup.Group
	syncer.Go(store.Sync)
	<-entered
	requireContent(t, store, objectA, 0, data)
	statistics := store.GetStatistics()
	require.Positive(t, statistics.SyncLatency)
	require.Zero(t, statistics.Sequence)
	close(release)
	require.NoError(t, syncer.Wait())
	require.Positive(t, store.GetSequence())
}

// TestPowerLossAtEverySyncKeepsConfirmedWrites covers creation, concurrent
// appends, overwrites, checkpoints, cleaning and the recycling of files.
func TestPowerLossAtEverySyncKeepsConfirmedWrites(t *testing.T) {
	t.Parallel()
	const writerCount, appendCount, appendBytes = 3, 16, 5000
	type crashImage struct {
		fileSystem     *vfs.MemFS
		confirmedBytes [writerCount]int64
	}
	var contents [writerCount][]byte
	for writer := range contents {
		contents[writer] = generateData(uint64(writer), appendCount*appendBytes)
	}
	getID := func(writer int) object.ID { return object.ID{File: object.FileID(100 + writer)} }

	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 2))
	var confirmedBytes [writerCount]atomic.Int64
	var imageMutex sync.Mutex
	images := make(chan crashImage)
	takeImage := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpRemove, errorfs.OpRename}, op.Kind) {
			imageMutex.Lock()
			defer imageMutex.Unlock()
			var image crashImage
			for writer := range confirmedBytes {
				image.confirmedBytes[writer] = confirmedBytes[writer].Load()
			}
			image.fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: []int{0, 70, 100}[random.IntN(3)], RNG: random})
			images <- image
		}
		return nil
	})

	var workload errgroup.Group
	var lastReusedSegment uint64
	workload.Go(func() error {
		defer close(images)
		store, err := Open(makeConfig(errorfs.Wrap(fileSystem, takeImage)))
		if err != nil {
			return err
		}
		stopBackgroundTasks(store)
		var tasks errgroup.Group
		for writer, content := range contents {
			tasks.Go(func() (err error) {
				for offset := 0; err == nil && offset < len(content); offset += appendBytes {
					err = errors.Join(store.Write(getID(writer), makeWriteAccess(1), uint64(offset), content[offset:][:appendBytes], false), store.Sync())
					confirmedBytes[writer].Store(int64(offset + appendBytes))
				}
				return err
			})
		}
		tasks.Go(func() (err error) {
			// A segment that the writers share may stay live, so recycling can take until they have finished.
			for round := 0; err == nil && round < 100 && (round < 6 || store.files.lastReusedSegment.Load() == 0); round++ {
				err = errors.Join(store.Write(objectA, makeWriteAccess(1), 0, contents[0], false), store.log.startSegment())
				_, reclaimError := store.reclaimSpace(t.Context(), newCleaner(store))
				err = errors.Join(err, reclaimError, store.writeCheckpoint())
			}
			return err
		})
		err = tasks.Wait()
		lastReusedSegment = store.files.lastReusedSegment.Load()
		return errors.Join(err, store.Close())
	})

	for image := range images {
		store := openStore(t, makeConfig(image.fileSystem))
		for writer, content := range contents {
			status := getStatus(t, store, getID(writer))
			require.GreaterOrEqual(t, int64(status.Length), image.confirmedBytes[writer])
			require.Equal(t, status.WriteCount*appendBytes, status.Length)
			requireContent(t, store, getID(writer), 0, content[:status.Length])
		}
		requireConsistentSpaceMap(t, store)
		require.NoError(t, store.Close())
	}
	require.NoError(t, workload.Wait())
	require.Positive(t, lastReusedSegment, "the workload recycled no file")
}

func TestNoWriteLandsAfterItsFence(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	for epoch := object.Epoch(1); epoch < 100; epoch += 2 {
		var writers errgroup.Group
		var admittedCount atomic.Uint64
		writeByte := func() error {
			err := store.Write(objectA, makeWriteAccess(epoch), 0, []byte{byte(epoch)}, false)
			admittedCount.Add(encodeBool(err == nil))
			return err
		}
		require.NoError(t, writeByte())
		for range 16 {
			writers.Go(writeByte)
		}
		infos, err := store.Fence([]Fence{{Object: objectA, Epoch: epoch + 1, TruncateLength: noTruncate}})
		require.NoError(t, err)
		if err := writers.Wait(); err != nil {
			require.ErrorIs(t, err, fencing.ErrFenced)
		}
		require.Equal(t, admittedCount.Load(), infos[0].Status.WriteCount)
		require.Equal(t, infos[0].Status, getStatus(t, store, objectA))
	}
}

// TestReadsStayCorrectWhileSegmentsAreRecycled uses the real file system, where
// cached reads and direct writes share recycled files.
func TestReadsStayCorrectWhileSegmentsAreRecycled(t *testing.T) {
	t.Parallel()
	store := openStore(t, Config{Directory: t.TempDir(), CapacityBytes: testCapacityBytes})
	var workers errgroup.Group
	for worker := range uint64(4) {
		workers.Go(func() error {
			id, random := object.ID{File: object.FileID(worker)}, rand.New(rand.NewPCG(worker, 0))
			expected, actual := generateData(worker, pageBytes), make([]byte, pageBytes)
			err := store.Write(id, makeWriteAccess(1), 0, expected, false)
			for round := 0; err == nil && round < 100; round++ {
				offset := random.IntN(pageBytes)
				count := copy(expected[offset:], generateData(random.Uint64(), random.IntN(200_000)))
				err = store.Write(id, makeWriteAccess(1), uint64(offset), expected[offset:][:count], false)
				if worker == 0 && round%10 == 0 {
					_, reclaimError := store.reclaimSpace(t.Context(), newCleaner(store))
					err = errors.Join(err, reclaimError, store.writeCheckpoint())
				}
				_, _, readError := store.Read(id, readAccess, 0, actual)
				if err = errors.Join(err, readError, store.Sync()); err == nil && string(expected) != string(actual) {
					return errors.New("read returned wrong bytes")
				}
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	requireConsistentSpaceMap(t, store)
}
