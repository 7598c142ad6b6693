package harness

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/localcluster/clustertest"
)

// CheckMountsThroughRestarts lets runCommand run mirrorfs with the arguments of a check through the given mounts.
// For duration it restarts one server of cluster after the other. runCommand returns the standard output.
func CheckMountsThroughRestarts(t *testing.T, cluster *clustertest.Cluster, mountDirectories []string, duration time.Duration, runCommand func(arguments ...string) (string, error)) {
	t.Helper()
	const restartCountPerServer = 2
	arguments := []string{"bench", "nightly", "--faults", "external", "--json", "--clients", "21", "--duration", duration.String()}
	for _, directory := range mountDirectories {
		arguments = append(arguments, "--through-mount", directory)
	}
	var output string
	finished := make(chan error, 1)
	go func() {
		var err error
		output, err = runCommand(arguments...)
		finished <- err
	}()
	WaitUntil(t, "the checker writes", func() bool {
		status, err := cluster.Admin().GetStatus(t.Context())
		return len(finished) > 0 || (err == nil && status.WriteIntentCount > 0)
	})
	serverNames := []string{"mds0", "ds0", "ds1"}
	for index := range restartCountPerServer * len(serverNames) {
		time.Sleep(duration / time.Duration(restartCountPerServer*len(serverNames)+1))
		cluster.RestartNode(serverNames[index%len(serverNames)])
	}
	require.NoError(t, <-finished, output)
	var report checker.Report
	require.NoError(t, json.NewDecoder(strings.NewReader(output)).Decode(&report), output)
	report.PrintSummary(t.Output())
	require.Positive(t, report.MountCallCount)
	require.Positive(t, report.MirrorCheckCount)
}
