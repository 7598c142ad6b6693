package fuse_test

import (
	"testing"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestCheckerPassesThroughMounts(t *testing.T) {
	var options clustertest.Options
	faults.SetDefaultTimeouts(&options)
	cluster := startCluster(t, options)
	harness.CheckMountsThroughRestarts(t, cluster.Cluster, []string{cluster.getPath(0), cluster.getPath(1)}, 4*time.Second, cluster.RunCommand)
}
