package client_test

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeveralMissesInDirectoryCacheItsOtherEntries(t *testing.T) {
	t.Parallel()
	h := startCachingHost(t)
	require.NoError(t, h.other.WriteFile(t.Context(), "/file", []byte("content"), 0o644))
	_, err := h.GetAttributes(t.Context(), h.Root())
	require.NoError(t, err)
	// Only a complete listing shows that a name is missing which was never looked up.
	for index := 0; ; index++ {
		require.Less(t, index, 1000, "no lookup was answered from the cache")
		if h.isAnsweredFromCache(func(ctx context.Context) { _, err = h.Lookup(ctx, h.Root(), fmt.Sprint(index)) }) {
			break
		}
	}
	require.Error(t, err)
	require.EqualValues(t, len("content"), warmCache(t, h.Client, "file").Size)
}
