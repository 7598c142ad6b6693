package scenarios

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// A member without a leader accepts that ds0 is dead, and is paused while the others elect one.
func TestPausedMemberForwardsOnlyCurrentDeclaration(t *testing.T) {
	t.Parallel()
	for name, expected := range map[string]admin.ServerState{"later command": admin.ServerActive, "no later command": admin.ServerDead} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
			_, err := c.Admin().WaitUntilSafe(c.newContext())
			require.NoError(t, err)
			members, servers := []string{"mds0", "mds1", "mds2"}, []string{"ds0", "ds1", "ds2"}
			c.applyToNodes(c.KillNode, append(members, servers...)...)
			c.applyToNodes(c.StartNode, members...)
			c.waitUntilElectionIsBlocked()
			c.setServerState("ds0", admin.ServerDead)
			acceptors := slices.DeleteFunc(members, func(member string) bool {
				return !strings.Contains(c.getNode(member).ReadLogTail(1000), "declared dead before the election")
			})
			if len(acceptors) > 1 {
				t.Skipf("the command has timed out and was repeated, so the members %v have accepted it, and two cannot be paused", acceptors)
			}
			require.NotEmpty(t, acceptors, "no member has logged the declaration")
			acceptor := acceptors[0]
			c.applyToNodes(c.PauseNode, acceptor)
			c.applyToNodes(c.StartNode, servers...)
			harness.WaitUntil(t, "another member leads", func() bool { return c.GetDiagnosticStatus().LeaderID != 0 })
			if expected == admin.ServerActive {
				c.setServerState("ds0", admin.ServerActive)
			}
			c.applyToNodes(c.ResumeNode, acceptor)
			harness.WaitUntil(t, "the declaration is forwarded or refused", func() bool {
				return c.getServerStatus("ds0").State == admin.ServerDead || strings.Contains(c.getNode(acceptor).ReadLogTail(1000), "a later command has set")
			})
			require.Equal(t, expected, c.getServerStatus("ds0").State)
		})
	}
}
