package namespace

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestRepeatedMissesAddDirectoryToNameFilter(t *testing.T) {
	const nameCount = 500
	f := newFixture(t, Config{})
	directory := f.createFile(alice, RootID, "directory", TypeDirectory, 0o755).ID
	require.True(t, f.names.Load().isCovered(directory))
	for i := range nameCount {
		f.createFile(alice, directory, fmt.Sprint("present-", i), TypeRegular, 0o644)
	}
	f.restart()
	filter, provenCount := f.names.Load(), 0
	require.False(t, filter.isCovered(directory))
	for i := range nameCount {
		name := fmt.Sprint("absent-", i)
		if filter.isAbsent(directory, f.hashName(name)) {
			provenCount++
		}
		_, err := f.Lookup(alice, directory, name)
		require.ErrorIs(t, err, syscall.ENOENT)
	}
	require.Greater(t, provenCount, nameCount*9/10)
	for i := range nameCount {
		_, err := f.Lookup(alice, directory, fmt.Sprint("present-", i))
		require.NoError(t, err)
	}
}

func TestNameFilterHidesNoNameWhileItIsReplaced(t *testing.T) {
	const writerCount, nameCount = 8, 400
	// The filter is full after 256 names.
	f := newFixture(t, Config{CacheCapacity: 16})
	first := f.names.Load()
	var successCount atomic.Int32
	runInParallel(writerCount, func(writer int) {
		for round := range nameCount / 20 {
			// Pairs of writers compete for the names of one directory.
			name := fmt.Sprint(writer/2, "-", round)
			_, _, _ = f.Create(alice, RootID, name, CreateRequest{Type: TypeDirectory}, nil)
			directory, err := f.Lookup(alice, RootID, name)
			assert.NoError(t, err)
			for i := range 20 {
				if _, _, err := f.Create(alice, directory.ID, fmt.Sprint(i), CreateRequest{Type: TypeRegular}, nil); err == nil {
					successCount.Add(1)
				}
				_, err = f.Lookup(alice, directory.ID, fmt.Sprint(i/2))
				assert.NoError(t, err)
			}
		}
	})
	require.NotSame(t, first, f.names.Load())
	require.EqualValues(t, writerCount/2*nameCount, successCount.Load())
	f.checkConsistency()
}
