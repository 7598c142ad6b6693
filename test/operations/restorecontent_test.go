package operations

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestRestoreKeepsTruncateThatHadReachedNoMirror(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4}) // The truncate needs two log witnesses.
	c.writeFile("/file", 0, []byte("kept and removed"))
	c.WaitUntilVerified()
	servers := c.listMirrorServers("/file")
	for _, name := range servers {
		c.stopServer(name)
	}
	require.NoError(t, c.files.Truncate(harness.NewContext(t), "/file", int64(len("kept"))))
	backup := c.createBackup()
	c.destroyMetadata()
	for _, name := range servers {
		require.NoError(t, c.StartNode(name))
	}
	require.Empty(t, c.restoreMetadata(backup))
	c.requireContent("/file", []byte("kept"))
	c.waitForDeletions()
	c.requireContent("/file", []byte("kept"))
	c.runCommand("verify", "/")
}

func TestReadOfLostFileFails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.writeFile("/file", 0, []byte("content"))
	c.WaitUntilVerified()
	backup := c.createBackup()
	c.runCommand("rm", "/file")
	c.waitForDeletions()
	c.destroyMetadata()
	require.Equal(t, map[string]string{"/file": "lost"}, c.restoreMetadata(backup))
	_, err := c.getClient().ReadFile(harness.NewContext(t), "/file")
	require.ErrorIs(t, err, syscall.EIO)
	c.requireFailure("not every file has a full set", "verify", "/")
}
