package objectstore

import (
	"encoding/binary"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var powerLossCount = flag.Uint64("power-losses", 6, "number of power losses during concurrent cleaning")

// collectImagesOfOpen returns imageCount crash images for each sync and rename while the store opens and closes.
func collectImagesOfOpen(t *testing.T, disk *vfs.MemFS, imageCount int) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpRename}, operation.Kind) {
			for range imageCount {
				images = append(images, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
			}
		}
		return nil
	})
	require.NoError(t, openStore(t, makeConfig(errorfs.Wrap(disk, injector))).Close())
	return images
}

func TestPowerLossDuringOpenKeepsTheIndex(t *testing.T) {
	t.Parallel()
	store, disk, data := openWithThreeWrites(t)
	require.NoError(t, store.Close())
	for _, image := range collectImagesOfOpen(t, disk, 20) {
		config, log := makeLoggedConfig(image)
		recovered, err := Open(config)
		require.NoError(t, err)
		requireContent(t, recovered, objectA, 0, data)
		require.NoError(t, recovered.Close())
		require.NotContains(t, log.String(), rebuildMessage)
	}
}

func TestPowerLossDuringConcurrentCleaningKeepsConfirmedWrites(t *testing.T) {
	t.Parallel()
	const writerCount, blockCount = 8, 512
	getID := func(writer int) object.ID { return object.ID{File: object.FileID(writer + 1), Serial: 1} }
	var confirmed [writerCount][blockCount]atomic.Uint64
	var expected [writerCount][blockCount]uint64
	var lastVersion atomic.Uint64
	var freedSegmentCount uint64
	disk := vfs.NewCrashableMem()
	for round := uint64(0); round <= *powerLossCount || freedSegmentCount == 0; round++ {
		store, err := Open(Config{Directory: testDirectory, CapacityBytes: 40 << 20, FileSystem: disk})
		require.NoError(t, err, "round %d", round)
		requireConsistentSpaceMap(t, store)
		for writer := range writerCount {
			for block := range blockCount {
				var header [8]byte
				_, _, err := store.Read(getID(writer), readAccess, uint64(block)*blockSize, header[:])
				require.NoError(t, err, "round %d", round)
				actual := binary.LittleEndian.Uint64(header[:])
				require.GreaterOrEqual(t, actual, expected[writer][block], "round %d", round)
				confirmed[writer][block].Store(actual)
			}
		}
		random := rand.New(rand.NewPCG(round, writerCount))
		crashVersion := lastVersion.Load() + 1 + random.Uint64N(8000)
		var image atomic.Pointer[vfs.MemFS]
		cutPower := func() {
			for writer := range writerCount {
				for block := range blockCount {
					expected[writer][block] = confirmed[writer][block].Load()
				}
			}
			image.Store(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		var writers errgroup.Group
		for writer := range writerCount {
			writers.Go(func() error {
				random := rand.New(rand.NewPCG(round, uint64(writer)))
				for data := make([]byte, blockSize); image.Load() == nil; {
					block := random.Uint64N(blockCount)
					version := lastVersion.Add(1)
					binary.LittleEndian.PutUint64(data, version)
					if err := store.Write(getID(writer), makeWriteAccess(1), block*blockSize, data[:8+random.IntN(blockSize-7)], false); err != nil {
						return err
					}
					if version == crashVersion {
						cutPower()
					}
					if err := store.Sync(); err != nil {
						return err
					}
					confirmed[writer][block].Store(version)
				}
				return nil
			})
		}
		require.NoError(t, writers.Wait())
		freedSegmentCount += store.space.getTotals().freedSegmentCount
		require.NoError(t, store.Close())
		disk = image.Load()
	}
}
