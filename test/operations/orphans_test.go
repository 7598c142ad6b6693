package operations

import (
	"testing"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestExtractionOfAllOrphansFailsWithOfflineServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.stopServer("ds0")
	c.requireFailure("none from 1 offline data server", "orphans", "extract", t.TempDir())
}
