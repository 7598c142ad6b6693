package object

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRangeSetMatchesABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var bitmap [2000]bool
	set := RangeSet{}
	for range 2000 {
		r, isAdded := Range{random.Uint64N(1990), random.Uint64N(10)}, random.IntN(2) == 0
		if isAdded {
			set = set.AddRange(r)
		} else {
			set = set.RemoveRanges(r)
		}
		for offset := r.Offset; offset < r.GetEnd(); offset++ {
			bitmap[offset] = isAdded
		}
		expected := RangeSet{}
		for offset, isSet := range bitmap {
			if isSet && offset > 0 && bitmap[offset-1] {
				expected[len(expected)-1].Length++
			} else if isSet {
				expected = append(expected, Range{uint64(offset), 1})
			}
		}
		require.Equal(t, expected, set)
	}
	require.Greater(t, len(set), MaxRangeCount)
	superset := slices.Clone(set).GetSuperset()
	require.Len(t, superset, MaxRangeCount)
	require.Empty(t, set.RemoveRanges(superset...))
}

func TestRangeSetIgnoresAnOverflowingRange(t *testing.T) {
	overflowing := Range{math.MaxUint64, 2}
	require.Equal(t, RangeSet{{0, 5}}, RangeSet{{0, 5}}.AddRange(overflowing).RemoveRanges(overflowing))
}
