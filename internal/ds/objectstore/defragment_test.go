package objectstore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestQuietStoreDefragmentsInactiveObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 2
		disk := vfs.NewCrashableMem()
		fileSystem := &readCountingFS{FS: disk}
		store := openStore(t, makeConfig(fileSystem))
		data := generateData(1, pageCount*pageBytes)
		// The larger appends to objectB keep the segments too dense for the cleaner.
		for block := range uint64(pageCount * pageBlocks) {
			require.NoError(t, store.Write(objectB, makeWriteAccess(1), block*4*blockSize, data[:4*blockSize], false))
			writeStable(t, store, objectA, block*blockSize, getBlockAt(data, int(block)))
		}
		countReads := func() int {
			synctest.Wait()
			fileSystem.readCount.Store(0)
			requireContent(t, store, objectA, 0, data)
			return int(fileSystem.readCount.Load())
		}
		time.Sleep(defragmentationDelay / 2)
		require.Equal(t, pageCount*pageBlocks, countReads(), "the object was written recently")

		fileSystem = &readCountingFS{FS: disk.CrashClone(vfs.CrashCloneCfg{})}
		require.NoError(t, store.Close())
		store = openStore(t, makeConfig(fileSystem))
		for name, operate := range map[string]func(){
			"reads":  func() { requireContent(t, store, objectA, 0, data[:blockSize]) },
			"writes": func() { writeStable(t, store, objectB, 0, nil) },
		} {
			for start := time.Now(); time.Since(start) < defragmentationDelay*2/3; {
				operate()
				time.Sleep(maintenanceInterval / (2 * maxQuietOperationCount))
			}
			require.Greater(t, countReads(), pageBlocks, "the store is busy with %s", name)
		}

		time.Sleep(10 * maintenanceInterval)
		require.Equal(t, pageCount, countReads())
		time.Sleep(2 * defragmentationDelay)
		expected := store.GetSequence()
		time.Sleep(defragmentationDelay)
		require.Equal(t, expected, store.GetSequence(), "the rewriting must end")
		requireConsistentSpaceMap(t, store)
	})
}
