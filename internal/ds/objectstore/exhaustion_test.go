package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeletionEndsExhaustionBeforeRoundFinishes(t *testing.T) {
	const liveBytes = 1000 << 20
	b := newBackpressure()
	b.finishRound(true, liveBytes)
	require.True(t, b.isExhaustedAt(spaceTotals{liveBytes: liveBytes - 5<<20}), "the cleaner ignores a deletion of under 1%")
	afterDeletion := spaceTotals{liveBytes: liveBytes - 20<<20}
	require.False(t, b.isExhaustedAt(afterDeletion))
	b.finishRound(true, afterDeletion.liveBytes)
	require.True(t, b.isExhaustedAt(afterDeletion), "a round has examined the deletion")
	b.finishRound(true, 0)
	require.True(t, b.isExhaustedAt(spaceTotals{}), "reclamation has ended")
}
