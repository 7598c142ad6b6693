package nfsserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// isOfferedLayouts sends the query with which a mount decides whether to use pNFS.
func (c *testClient) isOfferedLayouts() bool {
	var result nfs4.GetAttrResult
	c.mustCall(newOperation(&nfs4.PutRootFHArgs{}, nil), newOperation(&nfs4.GetAttrArgs{Mask: nfs4.NewBitmap(nfs4.AttrFSLayoutTypes)}, &result))
	return len(result.Attributes.FSLayoutTypes) > 0
}

func TestOnlyLinuxNeedsADeclarationForLayouts(t *testing.T) {
	server := newTestServer(t)
	require.True(t, server.connect("mount").isOfferedLayouts())
	require.False(t, server.connect("Linux NFSv4.2 undeclared").isOfferedLayouts())
	server.access.DeclaresLinuxSync = true
	require.True(t, server.connect("Linux NFSv4.2 declared").isOfferedLayouts())
}

func TestDataPathFollowsTheRuleAndTheMounts(t *testing.T) {
	server := newTestServer(t)
	client := server.connect("Linux NFSv4.2 host")
	requirePath := func(expected clientstate.DataPath) {
		t.Helper()
		require.Equal(t, expected, server.sessions.ListClients()[0].DataPath)
	}
	previous := clientstate.PathRelayed
	for _, step := range []struct {
		isDeclared              bool
		beforeMount, afterMount clientstate.DataPath
	}{
		{false, clientstate.PathRelayed, clientstate.PathRelayed},
		{true, clientstate.PathRelayed, clientstate.PathDirect},
		{false, clientstate.PathWithdrawn, clientstate.PathWithdrawn},
		{true, clientstate.PathDirect, clientstate.PathDirect},
	} {
		server.access.DeclaresLinuxSync = step.isDeclared
		server.restart()
		requirePath(previous)
		client.reconnect()
		client.completeReclaim()
		requirePath(step.beforeMount)
		require.Equal(t, step.afterMount != clientstate.PathRelayed, client.isOfferedLayouts())
		requirePath(step.afterMount)
		previous = step.afterMount
	}
}
