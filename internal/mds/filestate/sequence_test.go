package filestate

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLayoutSequenceWraps(t *testing.T) {
	layout := Layout{Sequence: math.MaxUint32}
	layout.AdvanceSequence()
	layout.GrantSequence = layout.Sequence
	require.EqualValues(t, 1, layout.Sequence)
	for sequence, isIssued := range map[uint32]bool{math.MaxUint32: true, 0: false, 1: true, 2: false} {
		require.Equal(t, isIssued, layout.HasIssued(sequence), sequence)
	}
	require.True(t, layout.PrecedesGrant(math.MaxUint32))
	require.False(t, layout.PrecedesGrant(1))
}
