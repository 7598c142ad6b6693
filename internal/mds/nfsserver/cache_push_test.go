package nfsserver

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

func TestPushOfTruncateCoversItsBytesAfterAnotherChangeOfTheSize(t *testing.T) {
	const requestedSize = 1000
	truncate := &nfs4.SetAttrArgs{Attributes: nfs4.Attributes{Size: requestedSize}}
	for laterSize, expectedStart := range map[uint64]uint64{requestedSize: requestedSize, 20000: requestedSize, 10: 10} {
		start, end := findChangedRange(truncate, laterSize)
		require.Equal(t, []uint64{expectedStart, math.MaxInt64}, []uint64{start, end}, "later size %d", laterSize)
	}
}
