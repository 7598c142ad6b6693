package metastore_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
)

func TestGetAndScanMatchAMapAcrossRestarts(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	generateKey := func() string {
		return fmt.Sprintf("d%08d%02d", random.IntN(3), random.IntN(30))[:8+random.IntN(4)]
	}
	directory := t.TempDir()
	expected := map[string]string{}
	var lastID uint64
	for range 3 {
		store, leader := metastoretest.OpenLeader(t, directory)
		require.Greater(t, leader.AllocateID(), lastID)
		for step := range 2000 {
			var batch metastore.Batch
			for range random.IntN(4) {
				if key := generateKey(); random.IntN(3) == 0 {
					batch.Delete([]byte(key))
					delete(expected, key)
				} else {
					expected[key] = fmt.Sprint(step)
					batch.Set([]byte(key), []byte(expected[key]))
				}
			}
			leader.Submit(&batch)

			lower, upper := generateKey(), generateKey()
			value, found, err := leader.Get([]byte(lower))
			require.NoError(t, err)
			require.Equal(t, expected[lower], string(value))
			require.Equal(t, expected[lower] != "", found)

			var expectedPairs, actualPairs []string
			for _, key := range slices.Sorted(maps.Keys(expected)) {
				if lower <= key && key < upper {
					expectedPairs = append(expectedPairs, key+"="+expected[key])
				}
			}
			require.NoError(t, leader.Scan([]byte(lower), []byte(upper), func(key, value []byte) bool {
				actualPairs = append(actualPairs, string(key)+"="+string(value))
				return true
			}))
			require.Equal(t, expectedPairs, actualPairs)
			requireSortedValues(t, leader, expected, lower, upper, generateKey(), generateKey())
		}
		require.NoError(t, leader.WaitDurable(t.Context()))
		lastID = leader.AllocateID()
		require.NoError(t, store.Close())
		require.ErrorIs(t, leader.WaitDurable(t.Context()), metastore.ErrNotLeader)
		_, _, err := leader.Get([]byte("d"))
		require.ErrorIs(t, err, metastore.ErrNotLeader)
	}
}

// requireSortedValues compares GetSorted of names with expected.
func requireSortedValues(t *testing.T, leader *metastore.Leader, expected map[string]string, names ...string) {
	slices.Sort(names)
	keys, expectedValues, actualValues := make([][]byte, len(names)), make([]string, len(names)), make([]string, len(names))
	for index, name := range names {
		keys[index], expectedValues[index] = []byte(name), expected[name]
	}
	require.NoError(t, leader.GetSorted(keys, func(index int, value []byte) error {
		require.NotEmpty(t, value)
		actualValues[index] = string(value)
		return nil
	}))
	require.Equal(t, expectedValues, actualValues)
}

func TestGetSortedRefusesDescendingKeys(t *testing.T) {
	err := metastoretest.NewLeader(t).GetSorted([][]byte{[]byte("b"), []byte("a")}, nil)
	require.ErrorContains(t, err, "do not ascend")
}
