package compatibility

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The deleted tree of every archive that has a trash.
const (
	deletedTreePath    = "/deleted"
	deletedFilePath    = deletedTreePath + "/file"
	deletedSymlinkPath = deletedTreePath + "/link"
)

var (
	archivesWithoutTrash = []string{"v1.tar.gz", "v2.tar.gz"}
	deletedContent       = harness.GenerateData(7, 1000)
	deletedTreeRetention = admin.Retention{Path: []byte(deletedTreePath), Duration: admin.MaxRetention}
)

func writeTrash(t *testing.T, cluster *harness.Cluster) {
	t.Helper()
	ctx := harness.NewContext(t)
	files := newRootClient(cluster, "deleter")
	require.NoError(t, files.Mkdir(ctx, deletedTreePath, 0o755))
	require.NoError(t, cluster.Admin().SetRetention(ctx, deletedTreeRetention))
	require.NoError(t, files.WriteFile(ctx, deletedFilePath, deletedContent, plainMode))
	require.NoError(t, files.Symlink(ctx, deletedFilePath, deletedSymlinkPath))
	// This restore leaves a tombstone.
	require.NoError(t, files.Remove(ctx, deletedFilePath))
	output, err := cluster.RunCommand("trash", "restore", deletedFilePath)
	require.NoError(t, err, output)
	require.NoError(t, files.RemoveAll(ctx, deletedTreePath))
	require.NoError(t, files.Close())
}

// checkTrash does not depend on the archive's age, because nothing expires while its clients are in grace.
func checkTrash(t *testing.T, cluster *harness.Cluster) {
	output, err := cluster.RunCommand("trash", "restore", deletedTreePath)
	require.NoError(t, err, output)
	actual, err := newRootClient(cluster, "reader").ReadFile(harness.NewContext(t), deletedSymlinkPath)
	require.NoError(t, err)
	harness.RequireEqualBytes(t, deletedContent, actual, deletedSymlinkPath)
	retentions, err := cluster.Admin().ListRetentions(harness.NewContext(t))
	require.NoError(t, err)
	require.Equal(t, []admin.Retention{deletedTreeRetention}, retentions)
}
