package checker_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// The run ends before the random faults. With the default timeouts no lease and no grace period
// expires, so each staged test case reaches its state.
func TestPromisesHoldInStagedRestart(t *testing.T) {
	t.Parallel()
	report, err := checker.Run(t.Context(), checker.Config{
		Cluster: clustertest.Start(t, clustertest.Options{MDSMemberCount: 3}).Cluster,
		Prefix:  "check", Seed: 1, Duration: time.Second, Timeout: 2 * time.Minute, Progress: t.Output(),
		ExpectedViolation: *expectedViolation,
	})
	require.NoError(t, err)
	report.PrintSummary(t.Output())
	require.NoError(t, report.Check())
	require.Positive(t, report.RepairExpectationCount)
}
