package client_test

import (
	"fmt"
	"io/fs"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestConcurrentRemovalsOfOneTreeAllSucceed(t *testing.T) {
	t.Parallel()
	cluster, ctx := clustertest.Start(t, clustertest.Options{}), t.Context()
	hosts := []*client.Client{cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{}), cluster.NewClient(client.Options{})}
	for range 5 {
		for index := range 10 {
			require.NoError(t, hosts[0].MkdirAll(ctx, fmt.Sprintf("tree/%d/a/b", index), 0o755))
		}
		var removals errgroup.Group
		for _, host := range hosts {
			removals.Go(func() error { return host.RemoveAll(ctx, "tree") })
		}
		require.NoError(t, removals.Wait())
		_, err := hosts[0].Stat(ctx, "tree")
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
}
