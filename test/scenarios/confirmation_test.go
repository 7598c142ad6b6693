package scenarios

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestFailoverNeedsNoConfirmationByMostDataServers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 5})
	c.saveFiles(contentByPath{"/file": generateData(1, 100)})
	require.Eventually(t, func() bool {
		status := c.GetStatus()
		return status.Health.State == "Healthy" && !slices.ContainsFunc(status.DataServers, func(server admin.DataServer) bool { return !server.IsWitnessed })
	}, time.Minute, 10*time.Millisecond)
	c.applyToNodes(c.KillNode, fmt.Sprint("mds", c.GetStatus().LeaderID-1), "ds2", "ds3", "ds4")
	c.saveFiles(contentByPath{"/other": generateData(2, 100)})
}

func TestRestartedMDSWaitsForMostDataServersOrTheOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5})
	c.applyToNodes(c.KillNode, "mds0", "ds2", "ds3", "ds4")
	c.applyToNodes(c.StartNode, "mds0")
	require.True(t, c.GetStatus().IsUnconfirmed)
	c.setServerState("ds4", admin.ServerDead)
	c.saveFiles(contentByPath{"/file": generateData(1, 100)})
}
