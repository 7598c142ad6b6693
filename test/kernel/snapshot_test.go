package kernel

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// Under a layout, fdatasync saves the open file without a LAYOUTCOMMIT.
func TestSnapshotHoldsSyncedDataOfAnOpenFile(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{})
		m.runScript("mkdir project && echo old >project/closed && ln -s closed project/link")
		file := m.openFile("project/open", unix.O_WRONLY|unix.O_CREAT)
		require.NoError(t, file.Write(0, []byte("saved")))
		require.NoError(t, file.SyncData())
		_, err := m.cluster.RunCommand("snapshot", "create", "/project", "first")
		require.NoError(t, err)
		require.NoError(t, file.Write(0, []byte("overwritten")))
		require.NoError(t, file.Close())
		m.runScript("echo new >project/closed && rm project/link")

		require.Equal(t, "old\nsaved", m.runScript("cd project/.snapshot/* && cat link open"))
		require.Equal(t, "closed\nopen", m.runScript("ls -A project"))
		require.Contains(t, m.runScript("(echo new >project/.snapshot/first/closed) 2>&1 || true"), "Read-only file system")
		require.Equal(t, "old", m.runScript("cd project && cp .snapshot/first/closed closed && cat closed"))
		require.Zero(t, m.cluster.WaitUntilVerified().CompletedRepairCount)
		m.verifyAllFiles()
	})
}
