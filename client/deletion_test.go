package client_test

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// A close that overtakes a reply makes the client fetch the attributes again, by the file's
// handle. These tests delete the file at that moment.

const deletionRoundCount = 100

func TestStatFindsReplacedNameWhileClientClosesTheFile(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	files, peer := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	require.NoError(t, peer.WriteFile(ctx, "name", nil, 0o644))
	for range deletionRoundCount {
		require.NoError(t, peer.WriteFile(ctx, "next", nil, 0o644))
		file := openFile(t, files, "name", os.O_WRONLY)
		var calls errgroup.Group
		calls.Go(func() error { return peer.Rename(ctx, "next", "name") })
		for range 4 {
			calls.Go(func() error {
				_, err := files.Stat(ctx, "name")
				return err
			})
		}
		calls.Go(file.Close)
		require.NoError(t, calls.Wait())
	}
}

func TestLinkThatTookEffectSucceedsIfFileIsThenDeleted(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	files, peer := cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})
	for round := range deletionRoundCount {
		file, name := createFile(t, files, "original"), strconv.Itoa(round)
		original := file.AttributesAtOpen()
		var calls errgroup.Group
		var removeErr error
		calls.Go(func() error {
			removeErr = peer.RemoveAt(ctx, peer.Root(), name)
			return nil
		})
		calls.Go(func() error { return peer.RemoveAt(ctx, peer.Root(), "original") })
		calls.Go(file.Close)
		linked, linkErr := files.LinkAt(ctx, original.Handle, files.Root(), name)
		require.NoError(t, calls.Wait())
		if removeErr == nil {
			require.NoError(t, linkErr, "round %d removed the link", round)
			require.Equal(t, original.FileID, linked.FileID)
		}
	}
}
