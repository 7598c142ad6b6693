package scenarios

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Linux confirms no read with the MDS.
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
	require.ErrorIs(t, c.TryReadMirror(reader.Mirrors[0]), nfs3.ErrStale)
	reader.ReturnLayout()
	reader.GetReadLayout()
	require.Equal(t, "saved", string(c.ReadMirror(reader.Mirrors[0])))
}

// A known issue: a data server whose clocks have all stopped takes its lease for valid, and Linux confirms no read with the MDS.
func TestLinuxReadReturnsRevokedWriteWhileClocksAreStopped(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	listenerByAddress := map[string]*partitionedListener{}
	for _, server := range []string{"ds0", "ds1"} {
		listener := c.runPartitionableServer(server)
		listenerByAddress[c.getServerStatus(server).NFSAddress] = listener
	}
	writer := c.NewScriptedClient("writer").CreateFile("file", []byte("saved"))
	c.grantEndlessLeases("file")
	reader := c.NewScriptedLinuxClient("reader").OpenFile("file")
	reader.GetReadLayout()

	listenerByAddress[reader.Mirrors[0].Address].setPartition(true, true)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	harness.WaitUntil(t, "the writer is revoked", func() bool { return c.ExplainFile("file").IntentHolder == "" })
	c.WriteMirrors(writer.Mirrors[:1], 0, []byte("later"))
	require.Equal(t, "later", string(c.ReadMirror(reader.Mirrors[0])), "the known issue has changed; update this test and the README")
	t.Skip("known issue: a Linux host reads a revoked write from a data server whose clocks have stopped")
}

func TestOnlyReadsOfNewWritesNeedTheMetadataServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := c.NewScriptedClient("writer")
	written := writer.CreateFile("written", []byte("first"))
	writer.CreateFile("idle", []byte("saved"))
	reader := c.NewScriptedLinuxClient("reader")
	writtenReader, idleReader := reader.OpenFile("written"), reader.OpenFile("idle")
	writtenReader.GetReadLayout()
	idleReader.GetReadLayout()

	c.applyToNodes(c.KillNode, "mds0")
	harness.WaitUntil(t, "the lease has ended", func() bool {
		c.WriteMirrors(written.Mirrors, 0, []byte("later"))
		return errors.Is(c.TryReadMirror(writtenReader.Mirrors[0]), nfs3.ErrStale)
	})
	require.Equal(t, "later", string(c.ReadMirror(written.Mirrors[0])))
	require.Equal(t, "saved", string(c.ReadMirror(idleReader.Mirrors[0])))
}
