package scenarios

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestServersGainAFastDirectoryAndSurviveItsLoss(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	files := contentByPath{}
	saveMore := func(prefix string, size int) {
		added := generateFiles(prefix, uint64(len(files)), 12, size)
		c.saveFiles(added)
		maps.Copy(files, added)
	}
	saveMore("earlier", 100_000)
	config := c.Config()
	config.HasHybridStores = true
	c.applyToNodes(c.KillNode, "ds0", "ds1", "ds2")
	require.NoError(t, c.Reconfigure(config))
	c.startNodes("ds0", "ds1", "ds2")
	saveMore("stream", mebibyte+1)
	saveMore("checkpointed", 5000)
	c.applyToNodes(c.KillNode, "ds0")
	c.startNodes("ds0")
	saveMore("logged", 5000)

	c.applyToNodes(c.KillNode, "ds0")
	fastDirectories, err := filepath.Glob(filepath.Join(c.getNode("ds0").Directory, "store-*"))
	require.NoError(t, err)
	require.Len(t, fastDirectories, 1)
	require.NoError(t, os.RemoveAll(fastDirectories[0]))
	require.NoError(t, os.Mkdir(fastDirectories[0], 0o700))
	c.startNodes("ds0")
	// No read may be needed to find the lost blocks.
	c.WaitUntilVerified()
	c.destroyDataServer("ds1")
	c.requireIntact(files)
}
