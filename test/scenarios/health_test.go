package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestHealthCountsIdleFilesOfOfflineServers(t *testing.T) {
	t.Parallel()
	const fileCount = 20
	c := startCluster(t, clustertest.Options{MirrorCount: 3})
	c.saveFiles(generateFiles("file", 1, fileCount, kibibyte))
	c.WaitUntilVerified()
	for _, step := range []struct {
		server, expectedState string
		expectedAtRiskCount   int
	}{{"ds0", "degraded", 0}, {"ds1", "degraded", fileCount}, {"ds2", "unavailable", fileCount}} {
		c.applyToNodes(c.KillNode, step.server)
		harness.WaitUntil(t, step.server+" is offline", func() bool { return !c.getServerStatus(step.server).IsOnline })
		require.False(t, c.GetStatus().IsVerified())
		harness.WaitUntil(t, "each file is counted once", func() bool {
			repair := c.GetStatus().Repair
			return repair.OfflineMirrorFileCount == fileCount && repair.AtRiskFileCount == step.expectedAtRiskCount
		})
		require.Equal(t, step.expectedState, c.ExplainFile("file00000").State)
		_, err := c.RunCommand("wait", "--timeout=200ms")
		require.Error(t, err)
	}
	c.RestartMDS()
	require.Positive(t, c.GetDiagnosticStatus().Repair.AtRiskFileCount)

	c.startNodes("ds0", "ds1", "ds2")
	require.Zero(t, c.WaitUntilVerified().Repair.AtRiskFileCount)
	require.Equal(t, "clean", c.ExplainFile("file00000").State)
}
