package checker_test

import (
	"flag"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var clientFaultDuration = flag.Duration("client-fault-duration", 20*time.Second, "duration of the run with client faults")

// No server fails, and no lease expires. So writers are revoked while their leases are valid, as
// with the default timeouts, and no restart interrupts a series of revocations.
func TestPromisesHoldUnderClientFaults(t *testing.T) {
	t.Parallel()
	const recallTimeout = 2 * time.Second
	cluster := clustertest.Start(t, clustertest.Options{RecallTimeout: recallTimeout})
	report, err := checker.Run(t.Context(), checker.Config{
		MDSAddresses: cluster.MDSAddresses(), Operator: cluster.Admin(), HasClientFaults: true, RecallTimeout: recallTimeout,
		Prefix: "check", FaultyWorkerCount: 12, Seed: 1, Duration: *clientFaultDuration, Timeout: 2 * time.Minute, Progress: t.Output(),
		ExpectedViolation: *expectedViolation,
	})
	require.NoError(t, err)
	report.PrintSummary(t.Output())
	require.NoError(t, report.Check())
	require.Positive(t, report.UnsavedChangeCount)
	require.Positive(t, report.TestCaseCountsByKind["retry"])
}
