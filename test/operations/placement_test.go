package operations

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *testCluster) addDataServer() {
	config := c.Config()
	config.DataServerCount++
	require.NoError(c.t, c.Reconfigure(config))
	require.NoError(c.t, c.Start(harness.NewContext(c.t)))
}

func TestDrainSurvivesRestartAndEndsWithRemovableServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.writeFiles("/data", 1500, 1000)
	c.waitForFailure("no data server can take another mirror", "drain", "ds0", "--timeout", "2s")
	c.requireFailure("drain it first", "remove-server", "ds0")
	c.requireFailure("unknown data server", "drain", "ds9")

	c.addDataServer()
	c.RestartNode("mds0")
	require.Equal(t, "ds0 is empty and can be stopped.\n", c.runCommand("drain", "ds0", "--timeout", "60s"))
	c.requireFailure("stop it first", "remove-server", "ds0")
	c.stopServer("ds0")
	c.runCommand("remove-server", "ds0")
	c.RestartNode("mds0")
	require.Len(t, c.WaitUntilVerified().DataServers, 2)
	c.runCommand("verify", "/")
}

func TestRemovedServerThatReturnsLosesItsObjects(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.writeFiles("/data", 20, 1000)
	c.addDataServer()
	c.WaitUntilVerified()
	c.stopServer("ds0")
	c.runCommand("set-server-state", "ds0", "dead")
	c.WaitUntilVerified()
	c.runCommand("remove-server", "ds0")
	c.RestartNode("mds0")
	c.WaitUntilVerified()

	require.NoError(t, c.StartNode("ds0"))
	c.waitForStatus("ds0 is online without objects", func(status admin.Status) bool {
		return slices.ContainsFunc(status.DataServers, func(server admin.DataServer) bool {
			return server.Name == "ds0" && server.IsOnline && server.ObjectCount == 0
		})
	})
	c.runCommand("verify", "/")
}

func TestStatusShowsBacklogAndFilesAtRiskAcrossRestart(t *testing.T) {
	t.Parallel()
	const fileCount, size = 20, 8192
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.writeFiles("/data", fileCount, size)
	c.stopServer("ds1")
	c.runCommand("set-server-state", "ds1", "dead")
	hasBacklog := func(status admin.Status) bool {
		return status.PendingRepairCount == fileCount && len(status.BlockedRepairs) == fileCount &&
			status.Repair == admin.RepairProgress{BacklogBytes: fileCount * size, AtRiskFileCount: fileCount, OfflineMirrorFileCount: fileCount}
	}
	c.waitForStatus("the backlog", hasBacklog)
	require.Contains(t, c.runCommand("status"), "20 files, 160 KiB, no recent progress")
	c.RestartNode("mds0")
	c.waitForStatus("the backlog after a restart", hasBacklog)
	require.Zero(t, runJSONCommand[admin.RebalanceStatus](c, "rebalance").MovedCount, "a rebalance ends despite blocked repairs")

	config := c.Config()
	config.DataServerCount++
	require.NoError(t, c.Reconfigure(config))
	require.NoError(t, c.StartNode("ds2"))
	status := c.WaitUntilVerified()
	require.Zero(t, status.Repair.BacklogBytes)
	require.Zero(t, status.Repair.AtRiskFileCount)
	c.runCommand("remove-server", "ds1")
}

func TestBacklogIncludesSizeOfOpenFile(t *testing.T) {
	t.Parallel()
	const size = 8192
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	file := c.createSavedFile("/open", make([]byte, size))
	c.stopServer("ds1")
	c.runCommand("set-server-state", "ds1", "dead")
	hasBacklog := func(status admin.Status) bool {
		return status.PendingRepairCount == 1 && status.Repair.BacklogBytes == size
	}
	c.waitForStatus("the backlog", hasBacklog)
	c.RestartNode("mds0")
	c.waitForStatus("the backlog after a restart", hasBacklog)

	config := c.Config()
	config.DataServerCount++
	require.NoError(t, c.Reconfigure(config))
	require.NoError(t, c.StartNode("ds2"))
	require.NoError(t, file.Close())
	require.Zero(t, c.WaitUntilVerified().Repair.BacklogBytes)
}

func TestRebalanceFillsNewServersAndConverges(t *testing.T) {
	t.Parallel()
	const fileCount = 200
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.writeFiles("/data", fileCount, 16384)
	c.addDataServer()
	c.addDataServer()

	require.InDelta(t, fileCount, runJSONCommand[admin.RebalanceStatus](c, "rebalance").MovedCount, 0.05*fileCount)
	for _, server := range c.WaitUntilVerified().DataServers {
		require.InEpsilon(t, fileCount/2, server.ObjectCount, 0.1, server.Name)
	}
	require.Zero(t, runJSONCommand[admin.RebalanceStatus](c, "rebalance").MovedCount)
	c.runCommand("verify", "/")
}

func TestRecursiveMirrorCountReachesEveryFileBelowPath(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.writeFiles("/tree", 1100, 100)
	c.writeFiles("/tree/nested", 2, 100)
	c.writeFile("/outside", 0, []byte("content"))
	require.NoError(t, c.files.Symlink(t.Context(), "/outside", "/tree/link"))

	require.Contains(t, c.runCommand("set-mirrors", "--recursive", "/tree", "3"), "1102 files")
	c.writeFile("/tree/nested/new", 0, []byte("content"))
	c.WaitUntilVerified()
	for path, expectedCount := range map[string]int{"/tree/1099": 3, "/tree/nested/1": 3, "/tree/nested/new": 3, "/outside": 2} {
		require.Len(t, c.listMirrorServers(path), expectedCount, path)
	}
	c.runCommand("set-mirrors", "--recursive", "/tree/nested", "2")
	c.WaitUntilVerified()
	require.Len(t, c.listMirrorServers("/tree/nested/1"), 2)
	c.runCommand("verify", "/")
}

func TestEmptyDiskUnderOldNameIsRefilled(t *testing.T) {
	t.Parallel()
	const fileCount = 20
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.writeFiles("/data", fileCount, 8192)
	c.destroyNode("ds0")
	require.NoError(t, c.Start(harness.NewContext(t)))
	c.runCommand("wait", "--timeout", "60s")
	c.runCommand("verify", "/")
	require.Len(t, c.WaitUntilVerified().DataServers, 2)
}
