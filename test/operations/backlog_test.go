package operations

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// With two servers no repair has a target, so every file stays pending from the moment that one is dead.
func TestStatusCountsRepairsThatAreNotYetQueued(t *testing.T) {
	t.Parallel()
	const fileCount, writerCount = 3000, 64
	cluster := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := cluster.getClient()
	var tasks errgroup.Group
	tasks.SetLimit(writerCount)
	for index := range fileCount {
		tasks.Go(func() error { return files.WriteFile(t.Context(), fmt.Sprint("/file", index), []byte("data"), 0o644) })
	}
	require.NoError(t, tasks.Wait())
	cluster.WaitUntilVerified()
	cluster.stopServer("ds0")

	tasks.Go(func() error {
		_, err := cluster.RunCommand("set-server-state", "ds0", "dead")
		return err
	})
	for ctx := harness.NewContext(t); ; {
		status, err := cluster.Admin().GetStatus(ctx)
		require.NoError(t, err)
		if status.PendingRepairCount > 0 && !status.Repair.IsLowerBound {
			require.Equal(t, admin.ServerDead, findServer(status, "ds0").State)
			require.Equal(t, fileCount, status.PendingRepairCount)
			require.EqualValues(t, fileCount*len("data"), status.Repair.BacklogBytes)
			break
		}
	}
	require.NoError(t, tasks.Wait())
}
