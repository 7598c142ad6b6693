package mirrorio

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSeriesCountsTheExtentsThatAnyMirrorMayHave(t *testing.T) {
	extents := []nfs3.Extent{{Offset: 0, Data: []byte("a")}, {Offset: 1, Data: []byte("b")}, {Offset: 2, Data: []byte("c")}}
	// The first mirror refuses every write.
	for expectedCount, second := range []*fakeServer{{status: nfs3.ErrStale}, {status: nfs3.ErrIO}, {delay: 700 * time.Millisecond}, {}} {
		runWithMirrors(t, &fakeServer{status: nfs3.ErrAccess}, second, func(t *testing.T, pool *Pool, mirrors []Mirror) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			reachedCount, err := pool.WriteSeries(ctx, mirrors, extents, make([]object.SignedSequence, len(mirrors)))
			require.ErrorIs(t, err, nfs3.ErrAccess)
			require.Equal(t, expectedCount, reachedCount)
		})
	}
}
