package objectstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

type prefetchRecorder struct {
	vfs.File
	offsets []int64
}

func (r *prefetchRecorder) Prefetch(offset, _ int64) error {
	r.offsets = append(r.offsets, offset)
	return nil
}

func TestReadPrefetchesScatteredBlocks(t *testing.T) {
	store := openStore(t, makeConfig(vfs.NewMem()))
	stopBackgroundTasks(store)
	data := generateData(1, minPrefetchBlocks*blockSize)
	writeStable(t, store, objectB, 0, data)
	var expected []int64
	for block := range uint64(minPrefetchBlocks) {
		writeStable(t, store, objectA, block*blockSize, getBlockAt(data, int(block)))
		expected = append(expected, getBlockLocation(t, store, objectA, block).getFileOffset())
	}
	reader, err := store.files.acquireReader(getBlockLocation(t, store, objectA, 0).getSegment())
	require.NoError(t, err)
	defer reader.release()
	recorder := &prefetchRecorder{File: reader.file}
	reader.file = recorder

	requireContent(t, store, objectB, 0, data)
	require.Empty(t, recorder.offsets)
	requireContent(t, store, objectA, 0, data)
	require.Equal(t, expected[1:], recorder.offsets)
}
