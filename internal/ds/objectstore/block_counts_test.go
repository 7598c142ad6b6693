package objectstore

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestManyVersionsKeepExactlyTheirLiveBlocks(t *testing.T) {
	t.Parallel()
	const blockCount = 16
	for _, config := range []Config{makeConfig(vfs.NewMem()), makeHybridConfig(t, vfs.NewMem())} {
		store, random := openStore(t, config), rand.New(rand.NewPCG(1, 1))
		stopBackgroundTasks(store)
		ids, contents := []object.ID{objectA}, [][]byte{generateData(0, blockCount*blockSize)}
		writeStable(t, store, objectA, 0, contents[0])
		// The number of versions crosses minCountedVersionCount in both directions, twice.
		for step := range 4000 {
			index, targetCount := random.IntN(len(ids)), []int{4 * minCountedVersionCount, 4}[step/1000%2]
			switch {
			case step%3 > 0:
				block, data := random.IntN(blockCount), generateData(uint64(1+step), blockSize)
				require.NoError(t, store.Write(ids[index], makeWriteAccess(1), uint64(block)*blockSize, data, false))
				copy(contents[index][block*blockSize:], data)
			case len(ids) < targetCount:
				ids, contents = append(ids, object.ID{File: object.FileID(100 + step), Serial: 1}), append(contents, slices.Clone(contents[index]))
				cloneObject(t, store, ids[index], ids[len(ids)-1], noTruncate)
			default:
				deleteObject(t, store, ids[index])
				ids, contents = slices.Delete(ids, index, index+1), slices.Delete(contents, index, index+1)
			}
			if step%250 == 249 {
				requireConsistentSpaceMap(t, store)
				if store.isHybrid() {
					require.NoError(t, store.destageLog(t.Context()))
				}
				reclaimAll(t, store)
				for index, id := range ids {
					requireContent(t, store, id, 0, contents[index])
				}
			}
		}
		requireConsistentSpaceMap(t, store)
		requireConsistentReferences(t, store)
		requireDeletionFreesEverything(t, store)
	}
}
