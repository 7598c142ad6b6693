package objectstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestIndexSizeOmitsInputsOfCompaction(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	fillStore(t, store, 1, generateData(1, 32<<10))
	require.NoError(t, store.writeCheckpoint())
	var database *pebble.DB
	require.NoError(t, store.index.useDatabase(func(used *pebble.DB) error {
		database = used
		return nil
	}))
	// The iterator keeps the inputs of the compaction on disk.
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	for _, key := range [][]byte{{0}, {0xff}} {
		require.NoError(t, database.Delete(key, pebble.NoSync))
	}
	require.NoError(t, database.Compact(t.Context(), []byte{0}, []byte{0xff, 0xff}, false))
	metrics := database.Metrics()
	require.Positive(t, metrics.Table.Local.ZombieSize)
	var emptySnapshot indexSnapshot
	for index := range emptySnapshot {
		emptySnapshot[index] = new(changeTree)
	}
	indexBytes, err := store.index.writeSnapshot(&emptySnapshot, nil)
	require.NoError(t, err)
	require.Less(t, indexBytes, metrics.DiskSpaceUsage()-metrics.Table.Local.ZombieSize/2)
}
