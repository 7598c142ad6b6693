// Package checker_test runs the checker against real clusters, without and with planted bugs.
package checker_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
			report, err := checker.Run(t.Context(), checker.Config{
				Cluster: clustertest.Start(t, options).Cluster, LosesDisks: true,
				Prefix: "check", Seed: uint64(index + 1), Duration: 20 * time.Second, Timeout: 2 * time.Minute, Progress: t.Output(),
			})
			require.NoError(t, err)
			report.PrintSummary(t.Output())
			require.NoError(t, report.Check())
			require.Positive(t, report.SavedWriteCount)
			require.Positive(t, report.MirrorCheckCount)
		})
	}
}
