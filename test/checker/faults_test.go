// Package checker_test runs the checker against real clusters, without and with planted bugs.
package checker_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for index, options := range []clustertest.Options{{MDSMemberCount: 3, MirrorCount: 2}, {MDSMemberCount: 1, MirrorCount: 3}} {
		t.Run(fmt.Sprintf("members=%d,mirrors=%d", options.MDSMemberCount, options.MirrorCount), func(t *testing.T) {
			t.Parallel()
			options.DataServerCount = options.MirrorCount + 2
			faults.SetDefaultTimeouts(&options)
			runChecker(t, clustertest.Start(t, options), uint64(index+1))
		})
	}
}

// Shared failure domains add the loss of a host, a full server and connection resets.
func TestPromisesHoldOnHostsWithSeveralDisksUnderRootSquash(t *testing.T) {
	t.Parallel()
	options := clustertest.Options{DataServerCount: 4, FailureDomainCount: 2}
	faults.SetDefaultTimeouts(&options)
	cluster := clustertest.Start(t, options)
	root := cluster.NewClient(client.Options{Credentials: &client.Credentials{}})
	require.NoError(t, root.Chmod(t.Context(), "/", 0o777))
	require.NoError(t, root.Close())
	cluster.OverrideFlag("mds0", "export", "127.0.0.0/8,insecure")
	cluster.RestartNode("mds0")
	runChecker(t, cluster, *hostSeed)
}

var (
	hostSeed = flag.Uint64("host-seed", 3, "the seed of the test with shared failure domains")
	duration = flag.Duration("duration", 20*time.Second, "the duration of the random faults")
	// test/mutation sets expectedViolation.
	expectedViolation = flag.String("expected-violation", "", "text that a violation must contain to fail the test")
)

func runChecker(t *testing.T, cluster *clustertest.Cluster, seed uint64) {
	report, err := checker.Run(t.Context(), checker.Config{
		Cluster: cluster.Cluster, LosesDisks: true, Prefix: "check", Seed: seed, Duration: *duration, Timeout: 2 * time.Minute, Progress: t.Output(),
		ExpectedViolation: *expectedViolation,
	})
	require.NoError(t, err)
	report.PrintSummary(t.Output())
	require.NoError(t, report.Check())
	require.Positive(t, report.SavedWriteCount)
	require.Positive(t, report.MirrorCheckCount)
}
