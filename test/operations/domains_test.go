package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestSpellingsOfOneRackAreOneFailureDomain(t *testing.T) {
	t.Parallel()
	const fileCount = 30
	cluster := startCluster(t, clustertest.Options{DataServerCount: 4, FailureDomainCount: 4})
	for index, domain := range []string{"rack1", "rack1 ", "Rack-01"} {
		name := fmt.Sprint("ds", index)
		cluster.OverrideFlag(name, "failure-domain", domain)
		cluster.RestartNode(name)
		cluster.waitForStatus(name+" in rack1", func(status admin.Status) bool {
			server := findServer(status, name)
			return server.IsOnline && server.FailureDomain != fmt.Sprint("domain", index)
		})
	}
	for index := range fileCount {
		path := fmt.Sprint("/file", index)
		require.NoError(t, cluster.getClient().WriteFile(harness.NewContext(t), path, []byte(path), 0o644))
		require.Contains(t, cluster.runCommand("explain", "--json", path), `"ds3"`, "%s has no mirror outside rack1", path)
	}
	nodes, err := cluster.WaitUntilVerified().SelectNodes(t.Context(), []string{"RACK 1"})
	require.NoError(t, err)
	require.Len(t, nodes.DataServers, 3)
}
