package objectstore

import (
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	testFastDirectory = "/fast"
	smallLength       = 5000
	streamLength      = 200_000
)

func makeHybridConfig(t testing.TB, fileSystem vfs.FS) Config {
	require.NoError(t, durabledir.Create(fileSystem, testFastDirectory))
	config := makeConfig(fileSystem)
	config.FastDirectory = testFastDirectory
	return config
}

// makeTestObject returns a small object for an even number, and otherwise a stream.
func makeTestObject(number int) (object.ID, []byte) {
	return object.ID{File: object.FileID(1 + number), Serial: 1}, generateData(uint64(number), []int{smallLength, streamLength}[number%2])
}

func writeTestObjects(t testing.TB, store *Store, numbers ...int) {
	for _, number := range numbers {
		id, data := makeTestObject(number)
		writeStable(t, store, id, 0, data)
	}
}

func requireTestObjects(t testing.TB, store *Store, count int) {
	for number := range count {
		id, data := makeTestObject(number)
		requireContent(t, store, id, 0, data)
	}
}

func TestSmallWritesSyncOnlyTheFastDeviceAndAreDestagedInOrder(t *testing.T) {
	t.Parallel()
	var slowWriteCount atomic.Int64
	store := openStore(t, makeHybridConfig(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if strings.HasPrefix(operation.Path, testDirectory+"/"+segmentsName) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			slowWriteCount.Add(1)
		}
		return nil
	}))))
	stopBackgroundTasks(store)
	slowWriteCount.Store(0)
	data := generateData(1, 100*blockSize)
	for block := range 100 {
		writeStable(t, store, objectB, uint64(block)*blockSize, getBlockAt(data, block))
		writeStable(t, store, objectA, uint64(block)*blockSize, getBlockAt(data, block))
	}
	require.Zero(t, slowWriteCount.Load())

	require.NoError(t, store.destageLog(t.Context()))
	require.NoError(t, store.writeCheckpoint())
	start := getBlockLocation(t, store, objectA, 0)
	require.False(t, start.getSegment().isFast())
	for index := range uint64(200) {
		require.Equal(t, start+location(index), getBlockLocation(t, store, []object.ID{objectA, objectB}[index/100], index%100))
	}
	requireContent(t, store, objectB, 0, data)
	writeTestObjects(t, store, 1)
	_, usedBytes, liveBytes, err := store.listFastSegments()
	require.NoError(t, err)
	require.Zero(t, liveBytes)
	require.Less(t, usedBytes, uint64(streamLength/4), "a stream must bypass the log")
	requireDeletionFreesEverything(t, store)
	require.Zero(t, findLastSlowSegment(store.space.listSegments()))
}

func TestHybridStoreSurvivesPowerLossAtEverySync(t *testing.T) {
	t.Parallel()
	type image struct {
		disk       *vfs.MemFS
		savedCount int
	}
	var mutex sync.Mutex
	var images []image
	var savedCount atomic.Int64
	disk, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	store := openStore(t, makeConfig(disk))
	writeTestObjects(t, store, 0, 1)
	savedCount.Store(2)
	require.NoError(t, store.Close())

	store = openStore(t, makeHybridConfig(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if count := int(savedCount.Load()); slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData, errorfs.OpFileWriteAt}, operation.Kind) {
			images = append(images, image{disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}), count})
		}
		return nil
	}))))
	stopBackgroundTasks(store)
	for number := 2; number < 8; number++ {
		writeTestObjects(t, store, number)
		savedCount.Add(1)
		if number%3 == 0 {
			require.NoError(t, store.destageLog(t.Context()))
			require.NoError(t, store.writeCheckpoint())
		}
	}
	require.NoError(t, store.Close())
	require.Greater(t, len(images), 100)
	for index, crashed := range images {
		recovered, err := Open(makeHybridConfig(t, crashed.disk))
		require.NoError(t, err, "image %d", index)
		require.NotZero(t, recovered.GetBootSequence(), "image %d", index)
		requireTestObjects(t, recovered, crashed.savedCount)
		require.Zero(t, recovered.GetStatistics().DamageCount, "image %d", index)
		requireConsistentSpaceMap(t, recovered)
		require.NoError(t, recovered.Close())
	}
}

func TestLostOrOldDeviceMakesAnOldDisk(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]struct {
		directory             string
		isLost, hasCheckpoint bool
		damagedNumbers        []int
	}{
		"lost fast device":                  {testFastDirectory, true, true, []int{2, 4}},
		"old fast device":                   {testFastDirectory, false, true, []int{4}},
		"old slow device":                   {testDirectory, false, true, []int{5}},
		"old slow device within a log tail": {testDirectory, false, false, []int{5}},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			store := openStore(t, makeHybridConfig(t, disk))
			stopBackgroundTasks(store)
			writeTestObjects(t, store, 0, 1)
			require.NoError(t, store.destageLog(t.Context()))
			writeTestObjects(t, store, 2, 3)
			require.NoError(t, store.writeCheckpoint())
			old := disk.CrashClone(vfs.CrashCloneCfg{})
			writeTestObjects(t, store, 4, 5)
			if fault.hasCheckpoint {
				require.NoError(t, store.writeCheckpoint())
			}

			mixed := disk.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, mixed.RemoveAll(fault.directory))
			if fault.isLost {
				require.NoError(t, durabledir.Create(mixed, store.GetFastDirectory()))
			} else {
				_, err := vfs.Clone(old, mixed, fault.directory, fault.directory)
				require.NoError(t, err)
			}
			store = openStore(t, makeHybridConfig(t, mixed))
			require.Zero(t, store.GetBootSequence())
			writeTestObjects(t, store, 6, 7)
			for number := range 8 {
				id, data := makeTestObject(number)
				if slices.Contains(fault.damagedNumbers, number) {
					require.Equal(t, countBlocks(uint64(len(data))), getStatus(t, store, id).DamagedBlockCount, "object %d", number)
				} else {
					requireContent(t, store, id, 0, data)
				}
			}
			requireConsistentSpaceMap(t, store)
			requireDeletionFreesEverything(t, store)
		})
	}
}

func TestHybridStoreRefusesAnAbsentFastDirectory(t *testing.T) {
	t.Parallel()
	config := makeHybridConfig(t, vfs.NewMem())
	store := openStore(t, config)
	writeTestObjects(t, store, 0)
	require.NoError(t, store.Close())
	for _, wrongDirectory := range []string{"", "/misspelled", "/"} {
		wrong := config
		wrong.FastDirectory = wrongDirectory
		_, err := Open(wrong)
		require.ErrorContains(t, err, "fast directory")
	}
	store = openStore(t, config)
	require.NotZero(t, store.GetBootSequence())
	requireTestObjects(t, store, 1)
}

// fullFastDevice reports almost no free space in testFastDirectory.
type fullFastDevice struct{ vfs.FS }

func (f fullFastDevice) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if strings.HasPrefix(path, testFastDirectory) {
		return vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: 1 << 26}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func TestFullFastDeviceSendsAllDataToExtents(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeHybridConfig(t, fullFastDevice{vfs.NewMem()}))
	stopBackgroundTasks(store)
	data := generateData(1, 20_000)
	for offset := 0; offset < len(data); offset += 1000 {
		require.ErrorIs(t, store.TryWrite(objectA, makeWriteAccess(1), uint64(offset), data[offset:][:1000]), ErrWouldWait)
		writeStable(t, store, objectA, uint64(offset), data[offset:][:1000])
	}
	requireContent(t, store, objectA, 0, data)
	require.Zero(t, store.space.fast.stagedBytes.Load())
}

func TestFullHybridStoreRefusesWritesUntilADeletion(t *testing.T) {
	t.Parallel()
	config := makeHybridConfig(t, vfs.NewMem())
	config.CapacityBytes = 24 << 20
	store := openStore(t, config)
	count := 0
	for ; ; count++ {
		id, data := makeTestObject(count)
		if err := store.Write(id, makeWriteAccess(1), 0, data, false); err != nil {
			require.ErrorIs(t, err, ErrNoSpace)
			break
		}
	}
	require.Greater(t, store.GetStatistics().LiveBytes, config.CapacityBytes*2/3)
	requireTestObjects(t, store, count)
	for number := range count / 2 {
		id, _ := makeTestObject(number)
		deleteObject(t, store, id)
	}
	writeTestObjects(t, store, count, count+1)
}

func TestIdleHybridStoreSurvivesLackOfDescriptors(t *testing.T) {
	var isExhausted atomic.Bool
	var listingCount, probeCount atomic.Int64
	store := openStore(t, makeHybridConfig(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch {
		case !isExhausted.Load():
			return nil
		case op.Kind == errorfs.OpList && strings.HasSuffix(op.Path, segmentsName):
			listingCount.Add(1)
		case strings.HasSuffix(op.Path, latencyProbeName):
			probeCount.Add(1)
		default:
			return nil
		}
		return syscall.EMFILE
	}))))
	isExhausted.Store(true)
	require.Eventually(t, func() bool { return store.Err() != nil || listingCount.Load() > 1 && probeCount.Load() > 1 }, time.Minute, time.Millisecond)
	isExhausted.Store(false)
	require.NoError(t, store.Err())
	writeTestObjects(t, store, 0, 1)
	requireTestObjects(t, store, 2)
}
