package fuse_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// The checker has a process of its own, because this one starts servers.
func TestCheckerPassesThroughMounts(t *testing.T) {
	const duration = 4 * time.Second
	var options clustertest.Options
	faults.SetDefaultTimeouts(&options)
	cluster := startCluster(t, options)
	var output string
	finished := make(chan error, 1)
	go func() {
		var err error
		output, err = cluster.RunCommand("bench", "nightly", "--faults", "external", "--json", "--clients", "21", "--duration", duration.String(),
			"--lease-period", options.LeasePeriod.String(), "--recall-timeout", options.RecallTimeout.String(),
			"--through-mount", cluster.getPath(0), "--through-mount", cluster.getPath(1))
		finished <- err
	}()
	waitUntil(t, "the checker writes", func() bool {
		status, err := cluster.Admin().GetStatus(t.Context())
		return len(finished) > 0 || (err == nil && status.WriteIntentCount > 0)
	})
	serverNames := []string{"mds0", "ds0", "ds1", "mds0", "ds0", "ds1"}
	for _, name := range serverNames {
		time.Sleep(duration / time.Duration(len(serverNames)+1))
		cluster.RestartNode(name)
	}
	require.NoError(t, <-finished, output)
	var report checker.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report), output)
	report.PrintSummary(t.Output())
	require.Positive(t, report.MountCallCount)
	require.Positive(t, report.MirrorCheckCount)
}
