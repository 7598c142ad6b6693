package objectstore

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// makeVersionHistory returns the seeds of the blocks of each version of a page, in which one block changes at a time.
func makeVersionHistory(random *rand.Rand, versionCount, blockCount int) (history [][]uint64) {
	seeds := make([]uint64, blockCount)
	for block := range seeds {
		seeds[block] = uint64(block)
	}
	for index := range versionCount {
		history, seeds = append(history, seeds), slices.Clone(seeds)
		seeds[random.IntN(blockCount)] = uint64(blockCount + index)
	}
	return history
}

func makeVersionContent(seeds []uint64) []byte {
	content := make([]byte, len(seeds)*blockSize)
	for block, seed := range seeds {
		appendIntegers(getBlockAt(content, block)[:0], seed+1)
	}
	return content
}

func copyVersion(t testing.TB, store *Store, id object.ID, content []byte) {
	require.NoError(t, store.JoinFamily(id, 0, objectA.File))
	require.NoError(t, store.Write(id, fencing.Access{Mode: fencing.Copy}, 0, content, false))
}

func TestCopyOfManyVersionsSharesEveryBlockAndExaminesFew(t *testing.T) {
	t.Parallel()
	const versionCount, blockCount = 20 * minCountedVersionCount, 8
	random := rand.New(rand.NewPCG(1, 1))
	store, history := openStore(t, makeConfig(vfs.NewMem())), makeVersionHistory(random, versionCount, blockCount)
	stopBackgroundTasks(store)
	contentByID := map[object.ID][]byte{}
	for _, index := range random.Perm(versionCount) {
		id := object.ID{File: object.FileID(100 + index), Serial: 1}
		contentByID[id] = makeVersionContent(history[index])
		copyVersion(t, store, id, contentByID[id])
		// The first holder of some blocks leaves, and the others must still supply them.
		if deleted := (object.ID{File: object.FileID(100 + random.IntN(4*versionCount)), Serial: 1}); contentByID[deleted] != nil {
			deleteObject(t, store, deleted)
			delete(contentByID, deleted)
		}
	}
	isUsed := map[uint64]bool{}
	for id, content := range contentByID {
		requireContent(t, store, id, 0, content)
		for _, seed := range history[id.File-100] {
			isUsed[seed] = true
		}
	}
	require.EqualValues(t, len(isUsed)*blockSize, store.GetStatistics().LiveBytes)
	requireConsistentSpaceMap(t, store)
	requireConsistentReferences(t, store)

	group, err := store.loadPageGroup(pageReference{object.ID{File: objectA.File}, 0})
	require.NoError(t, err)
	content, checksums := makeVersionContent(history[versionCount/2]), []uint64{}
	for block := range blockCount {
		checksums = append(checksums, computeChecksum(getBlockAt(content, block)))
	}
	candidates, err := group.listPossibleHolders(objectB, span{0, blockCount}, checksums)
	require.NoError(t, err)
	require.LessOrEqual(t, len(candidates), blockCount)
}

// Each page that is read from the index is an allocation. The test is not parallel, because that count is global.
func TestDeletionOfVersionsTakesLinearWork(t *testing.T) {
	countAllocationsPerVersion := func(versionCount int) uint64 {
		store := openStore(t, makeConfig(vfs.NewMem()))
		stopBackgroundTasks(store)
		for index, seeds := range makeVersionHistory(rand.New(rand.NewPCG(1, 1)), versionCount, 8) {
			copyVersion(t, store, object.ID{File: object.FileID(100 + index), Serial: 1}, makeVersionContent(seeds))
		}
		require.NoError(t, store.writeCheckpoint())
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		for index := range versionCount {
			deleteObject(t, store, object.ID{File: object.FileID(100 + index), Serial: 1})
		}
		runtime.ReadMemStats(&after)
		require.Zero(t, store.GetStatistics().LiveBytes)
		return (after.Mallocs - before.Mallocs) / uint64(versionCount)
	}
	require.Less(t, countAllocationsPerVersion(1600), 2*countAllocationsPerVersion(200))
}

func TestMoveOfManyVersionsRemovesTheDeletedOnes(t *testing.T) {
	t.Parallel()
	const versionCount, blockCount = 2 * minCountedVersionCount, 8
	store, history := openStore(t, makeConfig(vfs.NewMem())), makeVersionHistory(rand.New(rand.NewPCG(1, 1)), versionCount, blockCount)
	stopBackgroundTasks(store)
	getID := func(index int) object.ID { return object.ID{File: object.FileID(100 + index), Serial: 1} }
	for index, seeds := range history {
		copyVersion(t, store, getID(index), makeVersionContent(seeds))
		// The deletion of an object of several pages leaves them to the reclamation.
		require.NoError(t, store.SetLength(getID(index), 0, 2*pageBytes))
	}
	const keptIndex = versionCount / 2
	for index := range versionCount {
		if index != keptIndex {
			deleteObject(t, store, getID(index))
		}
	}
	require.NoError(t, store.Sync())
	require.Greater(t, store.GetStatistics().LiveBytes, uint64(versionCount*blockSize))

	mover := newBlockMover(store)
	mover.selectLockDuration = func(time.Duration) time.Duration { return -time.Second } // Each hold moves one version.
	require.NoError(t, mover.movePages(t.Context(), pageList{{object.ID{File: objectA.File}, 0}}, func(location) bool { return true }))
	require.EqualValues(t, blockCount*blockSize, store.GetStatistics().LiveBytes)
	requireContent(t, store, getID(keptIndex), 0, append(makeVersionContent(history[keptIndex]), make([]byte, 2*pageBytes-blockCount*blockSize)...))
	requireConsistentSpaceMap(t, store)
	requireConsistentReferences(t, store)
}

// BenchmarkCopyOfVersions copies b.N versions of one page, so its time for each shows whether that is quadratic.
func BenchmarkCopyOfVersions(b *testing.B) {
	store := openStore(b, makeConfig(vfs.NewMem()))
	for index, seeds := range makeVersionHistory(rand.New(rand.NewPCG(1, 1)), b.N, pageBlocks) {
		copyVersion(b, store, object.ID{File: object.FileID(100 + index), Serial: 1}, makeVersionContent(seeds))
	}
}
