package rangelock

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// TestLockSetMatchesPerByteModel works at both ends of the offset range, where
// the arithmetic could wrap.
func TestLockSetMatchesPerByteModel(t *testing.T) {
	const byteCount = 12
	rapid.Check(t, func(t *rapid.T) {
		base := rapid.SampledFrom([]uint64{0, math.MaxUint64 - byteCount + 1}).Draw(t, "base")
		var locks Set
		isExclusiveByIndex := map[uint64]bool{}
		for range 20 {
			first := rapid.Uint64Range(0, byteCount-1).Draw(t, "first")
			last := rapid.Uint64Range(first, byteCount-1).Draw(t, "last")
			lock := Lock{Range: Range{First: base + first, Last: base + last}, IsExclusive: rapid.Bool().Draw(t, "isExclusive")}
			isUnlock := rapid.Bool().Draw(t, "isUnlock")
			for index := first; index <= last; index++ {
				if isExclusiveByIndex[index] = lock.IsExclusive; isUnlock {
					delete(isExclusiveByIndex, index)
				}
			}
			if isUnlock {
				locks = locks.ReplaceRange(lock.Range)
			} else {
				locks = locks.ReplaceRange(lock.Range, lock)
			}

			expected := Set{}
			for index := range uint64(byteCount) {
				isExclusive, isLocked := isExclusiveByIndex[index]
				wasExclusive, wasLocked := isExclusiveByIndex[index-1]
				if isLocked && wasLocked && isExclusive == wasExclusive {
					expected[len(expected)-1].Last++
				} else if isLocked {
					expected = append(expected, Lock{Range: Range{First: base + index, Last: base + index}, IsExclusive: isExclusive})
				}
			}
			require.Equal(t, expected, locks)
		}
	})
}
