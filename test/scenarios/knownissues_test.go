package scenarios

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Each test in this file is an expected failure. It requires the symptom of a known issue, and then skips.

const changedIssueMessage = "the known issue has changed; update this test and the README"

// See journal/short-cutoff-discards-writes.md.
func TestCutOffWriterKeepsOverwriteAfterLinuxWriter(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	writer.Block(c.MDSAddresses()...)
	other := c.NewScriptedLinuxClient("other").OpenFile("log")
	harness.WaitUntil(t, "the Linux host has written", func() bool { return other.TryWriteThroughMDS(0, []byte("B")) == nil })
	other.CommitThroughMDS()
	other.Close()
	_, err := writer.WriteAt([]byte("A"), 3)
	require.NoError(t, err)
	writer.Restore(c.MDSAddresses()...)
	require.ErrorIs(t, writer.Close(), syscall.EIO, changedIssueMessage)
	require.Equal(t, "B...", readLogFile(t, c))
	t.Skip("known issue: an accepted overwrite is discarded after a Linux host has written other bytes")
}

// See journal/move-into-quota-discards-writes.md.
func TestCutOffWriterKeepsAcceptedWritesInQuota(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("saved")
	writer.Block(c.MDSAddresses()...)
	c.saveFiles(contentByPath{"other": make([]byte, kibibyte-len("saved"))})
	writer.writeString("A")
	writer.Restore(c.MDSAddresses()...)
	require.ErrorIs(t, writer.Close(), syscall.EDQUOT, changedIssueMessage)
	require.Equal(t, "saved", readLogFile(t, c))
	t.Skip("known issue: an accepted write gets EDQUOT after another client has used its reserved bytes")
}

// See journal/unsaved-overwrite-is-undone.md.
func TestOverwriteThatWasReadIsNotUndone(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := c.NewScriptedClient("writer").CreateFile("log", []byte("old"))
	reader := c.NewScriptedClient("reader").OpenFile("log")
	reader.GetReadLayout()
	require.Equal(t, writer.Mirrors[0].Address, reader.Mirrors[0].Address)
	c.WriteMirrors(writer.Mirrors[:1], 0, []byte("new"))
	require.Equal(t, "new", string(c.ReadMirror(reader.Mirrors[0])), changedIssueMessage)

	c.destroyDataServer(c.FindDataServer(writer.Mirrors[0].Address).Name)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	require.Equal(t, "old", readLogFile(t, c), changedIssueMessage)
	t.Skip("known issue: the loss of a mirror undoes an unsaved overwrite that another client has read")
}

// See journal/expired-lease-loses-deleted-file.md.
func TestOpenFileSurvivesDeletionAfterLeaseExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	c.saveFiles(contentByPath{"log": []byte("saved")})
	reader := newLogWriter(t, c, "reader", os.O_RDONLY)
	reader.Block(c.MDSAddresses()...)
	harness.WaitUntil(t, "the reader's lease has expired", func() bool { return c.GetStatus().ClientCount <= 1 })
	require.NoError(t, c.client.Remove(c.newContext(), "log"))
	c.waitForObjectCount("ds0", 0)
	reader.Restore(c.MDSAddresses()...)
	_, err := reader.ReadAtContext(c.newContext(), make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.ESTALE, changedIssueMessage)
	t.Skip("known issue: a deletion destroys a file that a client with an expired lease has open")
}
