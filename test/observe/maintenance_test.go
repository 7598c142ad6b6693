package observe

import (
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestMaintenanceSuspendsRemirroringAcrossRestart(t *testing.T) {
	t.Parallel()
	const deadServerTimeout = 500 * time.Millisecond
	cluster := harness.Start(t, clustertest.Options{DeadServerTimeout: deadServerTimeout})
	files, data := cluster.NewClient(client.Options{}), harness.GenerateData(1, 100_000)
	require.NoError(t, files.WriteFile(t.Context(), "/idle", data, 0o644))
	cluster.WaitUntilVerified()
	before := cluster.ExplainFile("/idle")
	name := before.Mirrors[0].ServerName

	runCommand(t, cluster, "set-server-state", name, "maintenance")
	for range 10 {
		require.NoError(t, files.WriteFile(t.Context(), "/new", data, 0o644))
		for _, mirror := range cluster.ExplainFile("/new").Mirrors {
			require.NotEqual(t, name, mirror.ServerName)
		}
		require.NoError(t, files.Remove(t.Context(), "/new"))
	}
	require.NoError(t, cluster.KillNode(name))
	cluster.RestartMDS()
	time.Sleep(4 * deadServerTimeout)
	require.Equal(t, admin.ServerMaintenance, getServer(t, cluster, name).State)
	harness.WaitUntil(t, "no work is pending", func() bool { return cluster.GetStatus().IsIdle() })
	require.Zero(t, cluster.GetStatus().RepairBytesCopied)
	require.False(t, cluster.GetStatus().IsVerified())
	before.State = "degraded"
	before.Mirrors[0].IsOffline = true
	require.Equal(t, before, cluster.ExplainFile("/idle"))

	runCommand(t, cluster, "set-server-state", name, "active")
	harness.WaitUntil(t, "the offline server is dead", func() bool { return getServer(t, cluster, name).State == admin.ServerDead })
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(before.File, data)
}

// restartGracefully sends SIGTERM as a service manager does, and returns once the node is ready again.
func restartGracefully(t *testing.T, cluster *harness.Cluster, node localcluster.Node, whileStopped func()) {
	runCommand(t, cluster, "ok-to-stop", "--wait", harness.Timeout.String(), node.Name)
	status, err := cluster.GetNodeStatus(node.Name)
	require.NoError(t, err)
	require.NotZero(t, status.PID)
	require.NoError(t, syscall.Kill(status.PID, syscall.SIGTERM))
	harness.WaitUntil(t, node.Name+" exits", func() bool {
		status, err := cluster.GetNodeStatus(node.Name)
		return err == nil && status.PID == 0
	})
	whileStopped()
	require.NoError(t, cluster.StartNode(node.Name))
	waitForReadiness(t, node, http.StatusOK)
}

func TestRollingRestartUnderLoadCausesNoError(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 4})
	load := startLoad(t, cluster, 6)
	load.waitForProgress()
	waitForRepairs := func() {
		harness.WaitUntil(t, "grace has ended and no repair is pending", func() bool {
			status := cluster.GetStatus()
			return !status.Grace.IsActive && status.PendingRepairCount == 0
		})
	}
	for _, node := range cluster.NodesOfKind(localcluster.KindDS) {
		runCommand(t, cluster, "set-server-state", node.Name, "maintenance")
		restartGracefully(t, cluster, node, load.waitForProgress)
		runCommand(t, cluster, "set-server-state", node.Name, "active")
		waitForRepairs()
	}
	firstTerm := cluster.GetStatus().Term
	for _, node := range cluster.NodesOfKind(localcluster.KindMDS) {
		restartGracefully(t, cluster, node, load.waitForProgress)
		waitForRepairs()
	}
	load.waitForProgress()
	load.stop()
	require.Greater(t, cluster.WaitUntilVerified().Term, firstTerm)
	runCommand(t, cluster, "verify", "/")
}
