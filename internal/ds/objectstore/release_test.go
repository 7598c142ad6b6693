package objectstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestReleaseEstimateCountsOnlyBlocksWithoutAnotherHolder(t *testing.T) {
	t.Parallel()
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	changed, unrelated := object.ID{File: 12, Serial: 1}, object.ID{File: 13, Serial: 1}
	writeStable(t, store, objectA, 0, generateData(1, 2*pageBytes))
	cloneObject(t, store, objectA, objectB, noTruncate)
	cloneObject(t, store, objectA, changed, noTruncate)
	writeStable(t, store, changed, 0, generateData(2, blockSize))
	writeStable(t, store, unrelated, 0, append(generateData(3, pageBytes), make([]byte, pageBytes)...))
	estimateRelease := func(pending []object.ID, candidates ...object.ID) object.ReleaseEstimate {
		estimate, err := store.EstimateRelease(t.Context(), pending, candidates)
		require.NoError(t, err)
		return estimate
	}
	held := object.Release{Origin: objectA.File}
	makeRelease := func(byteCount uint64) object.Release {
		return object.Release{Origin: objectA.File, IsNeeded: true, Bytes: byteCount}
	}

	require.Equal(t, []object.Release{held, {}}, estimateRelease(nil, objectA, unrelated).Releases)
	require.Equal(t, []object.Release{held, makeRelease(blockSize)}, estimateRelease(nil, objectA, changed).Releases)
	require.Equal(t, []object.Release{makeRelease(0), makeRelease(blockSize), makeRelease(0)}, estimateRelease(nil, objectA, objectB, objectA).Releases)
	require.Equal(t, []object.Release{makeRelease(blockSize), makeRelease(0), makeRelease(2 * pageBytes)}, estimateRelease(nil, changed, objectA, objectB).Releases)

	// One deletion has reached the store, which has yet to remove its pages.
	deleteObject(t, store, changed)
	estimate := estimateRelease([]object.ID{unrelated, objectA, changed}, objectB)
	require.EqualValues(t, 2*pageBytes+blockSize, estimate.PendingBytes)
	require.Greater(t, estimate.FreeBytes, store.GetStatistics().FreeBytes+pageBytes)
	require.Equal(t, []object.Release{makeRelease(2 * pageBytes)}, estimate.Releases)
}
