package objectstore

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSamplesRevealTheBlocksThatAFamilyLacks(t *testing.T) {
	t.Parallel()
	source, target := openStore(t, makeConfig(vfs.NewMem())), openStore(t, makeConfig(vfs.NewMem()))
	data := generateData(1, 8*pageBytes)
	for _, store := range []*Store{source, target} {
		writeStable(t, store, objectA, 3*pageBytes, data)
		cloneObject(t, store, objectA, objectB, noTruncate)
	}
	writeStable(t, source, objectB, 4*pageBytes, generateData(2, 2*pageBytes))
	samples, err := source.SampleBlocks(objectB)
	require.NoError(t, err)
	require.Len(t, samples, object.MaxSampleCount)
	for origin, expectedCount := range map[object.FileID]int{objectA.File: object.MaxSampleCount / 4, 99: object.MaxSampleCount} {
		missing, err := target.FindMissingBlocks(origin, samples)
		require.NoError(t, err)
		require.Len(t, missing, expectedCount)
	}
}
