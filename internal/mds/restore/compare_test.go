package restore

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/auth/clusterkey"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestComparisonFindsDifferentBlocksAndHoles(t *testing.T) {
	cluster, ctx := clustertest.Start(t, clustertest.Options{DataServerCount: 2}), t.Context()
	files := cluster.NewClient(client.Options{})
	// The files have one length, and differ only in a middle chunk.
	middles := []string{"first", "other", ""}
	for index, middle := range middles {
		file, err := files.OpenFile(ctx, "/"+strconv.Itoa(index), os.O_WRONLY|os.O_CREATE, 0o644)
		require.NoError(t, err)
		for partIndex, part := range []string{"start", middle, "end"} {
			_, err = file.WriteAt([]byte(part), int64(partIndex)*3*control.ChunkSize)
			require.NoError(t, err)
		}
		require.NoError(t, file.Close())
	}
	require.NoError(t, files.Shutdown(ctx))
	cluster.WaitUntilVerified()
	require.NoError(t, cluster.KillNode("mds0"))
	key, err := clusterkey.Load(cluster.KeyPath())
	require.NoError(t, err)
	var pages [][]foundObject
	for _, node := range cluster.NodesOfKind(localcluster.KindDS) {
		server, err := connectServer(ctx, node.ControlAddress, key.ClientTLSConfig())
		require.NoError(t, err)
		defer server.client.Close()
		require.NoError(t, server.admit(ctx, server.identity.ClusterID, server.identity.History.Term+termMargin))
		require.NoError(t, server.fillPage(ctx))
		require.Len(t, server.page, len(middles))
		pages = append(pages, server.page)
	}
	for firstIndex, first := range pages[0] {
		for secondIndex, second := range pages[1] {
			isEqual, err := objectPair{first, second}.hasEqualIntactBlocks(ctx)
			require.NoError(t, err)
			require.Equal(t, firstIndex == secondIndex, isEqual, "%q and %q", middles[firstIndex], middles[secondIndex])
		}
	}
}
