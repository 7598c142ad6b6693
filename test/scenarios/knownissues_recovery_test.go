package scenarios

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// These expected failures need the loss of several servers. Each requires its symptom, and then skips.

// See journal/lagging-peer-blocks-two-members.md.
func TestTwoMembersServeAfterCommitWithoutSpareWitness(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
	c.WaitUntilVerified()
	c.applyToNodes(c.KillNode, "ds2")
	harness.WaitUntil(t, "ds2 is offline", func() bool { return !c.GetStatus().DataServers[2].IsOnline })
	c.applyToNodes(c.KillNode, "mds1")
	require.NoError(t, c.client.Mkdir(c.newContext(), "saved", 0o755))
	// The leader drops the bound only after a write to ds2 has failed.
	for index := range 20 {
		require.NoError(t, c.client.Mkdir(c.newContext(), fmt.Sprint("saved/", index), 0o755))
	}
	c.applyToNodes(c.KillNode, "mds2", "mds0")
	c.applyToNodes(c.StartNode, "ds2", "mds0", "mds1")

	ctx, cancel := context.WithTimeout(c.newContext(), 10*observationPeriod)
	defer cancel()
	require.ErrorIs(t, c.client.Mkdir(ctx, "saved/first", 0o755), context.DeadlineExceeded, changedIssueMessage)
	c.startNodes("mds2")
	require.NoError(t, c.client.Mkdir(c.newContext(), "saved/second", 0o755))
	t.Skip("known issue: two members wait for the third after a commit without a spare witness")
}
