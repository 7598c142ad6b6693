package client_test

import (
	"context"
	"math"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
)

func TestEntryCachedWithCapabilitiesIsNotServedWithoutThem(t *testing.T) {
	h := startCachingHost(t)
	directory, err := h.MkdirAt(t.Context(), h.Root(), "private", 0o700)
	require.NoError(t, err)
	require.NoError(t, createAt(t, h.Client, directory.Handle, "file"))
	user := client.Credentials{UID: 5001, GID: 5001}
	allIDs := []client.IDRange{{Count: math.MaxUint32}}
	lookUpWithCapabilities := func(ctx context.Context) {
		_, err = h.Lookup(h.WithCapabilities(client.WithCredentials(ctx, user), math.MaxUint64, allIDs, allIDs), directory.Handle, "file")
	}
	h.repeatUntilCached(func() { lookUpWithCapabilities(t.Context()) }, lookUpWithCapabilities)
	require.NoError(t, err)
	_, err = h.Lookup(client.WithCredentials(t.Context(), user), directory.Handle, "file")
	require.ErrorIs(t, err, syscall.EACCES)
}
