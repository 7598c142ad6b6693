package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// This test is expected to fail; see journal/linux-kernel-limits.md. Linux confirms no read with the MDS.
func TestLinuxReadReturnsNoWriteOfARevokedWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	listenerByAddress := map[string]*partitionedListener{}
	for _, server := range []string{"ds0", "ds1"} {
		listener := c.runPartitionableServer(server)
		listenerByAddress[c.getServerStatus(server).NFSAddress] = listener
	}
	writer := c.NewScriptedClient("writer").CreateFile("file", []byte("saved"))
	reader := c.NewScriptedLinuxClient("reader").OpenFile("file")
	reader.GetReadLayout()
	require.Equal(t, writer.Mirrors[0].Address, reader.Mirrors[0].Address)

	listenerByAddress[reader.Mirrors[0].Address].setPartition(true, true)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	harness.WaitUntil(t, "the writer is revoked", func() bool { return c.ExplainFile("file").IntentHolder == "" })
	c.WriteMirrors(writer.Mirrors[:1], 0, []byte("later"))
	require.Equal(t, "later", string(c.ReadMirror(reader.Mirrors[0])), "the known issue no longer shows, so require the saved content instead")
	t.Skip("known issue: a Linux host that is cut off from the MDS reads a revoked writer's data from an unfenced mirror")
}
