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

// These tests check the limits for unsaved writes and deleted files in docs/known-issues.md:
// the client gets the documented error, no byte is wrong, and every saved write stays.

// expireLeaseWithUnsavedWrite cuts writer off from every server, and lets it accept one byte at offset.
func (c *cluster) expireLeaseWithUnsavedWrite(writer *logWriter, offset int64) (restore func()) {
	addresses := append(c.MDSAddresses(), c.listDataAddresses()...)
	writer.Block(addresses...)
	_, err := writer.WriteAt([]byte("A"), offset)
	require.NoError(c.t, err)
	c.expireLease(writer)
	return func() { writer.Restore(addresses...) }
}

// See journal/short-cutoff-discards-writes.md.
func TestUnsavedOverwriteFailsAfterGraceExpiryAndLinuxWriteLayout(t *testing.T) {
	t.Parallel()
	c, writer := startWriterBeyondGrace(t)
	c.RestartMDS()
	other := c.NewScriptedLinuxClient("other").OpenFile("log")
	other.GetLayout()
	c.WriteMirrors(other.Mirrors, 0, []byte("B"))
	other.ReturnLayout()
	other.Close()
	writer.Restore(append(c.listDataAddresses(), c.MDSAddresses()...)...)
	require.ErrorIs(t, writer.Close(), syscall.EIO)
	require.Equal(t, "B...", readLogFile(t, c))
	c.requireIntact(contentByPath{"log": []byte("B...")})
}

// See journal/cutoff-loses-quota-reservation.md.
func TestUnsavedWriteLosesItsQuotaAfterLeaseExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("saved")
	restore := c.expireLeaseWithUnsavedWrite(writer, int64(len("saved")))
	other := generateData(1, kibibyte-len("saved"))
	c.saveFiles(contentByPath{"other": other})
	restore()
	require.ErrorIs(t, writer.Close(), syscall.EDQUOT)
	c.requireIntact(contentByPath{"log": []byte("saved"), "other": other})
}

// See journal/unsaved-overwrite-is-undone.md.
func TestLossOfMirrorUndoesOnlyUnsavedOverwrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := c.NewScriptedClient("writer").CreateFile("log", []byte("old"))
	reader := c.NewScriptedClient("reader").OpenFile("log")
	reader.GetReadLayout()
	require.Equal(t, writer.Mirrors[0].Address, reader.Mirrors[0].Address)
	c.WriteMirrors(writer.Mirrors[:1], 0, []byte("new"))
	require.Equal(t, "new", string(c.ReadMirror(reader.Mirrors[0])))

	c.destroyDataServer(c.FindDataServer(writer.Mirrors[0].Address).Name)
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	require.Equal(t, "old", readLogFile(t, c))
	c.addDataServer()
	c.requireIntact(contentByPath{"log": []byte("old")})
}

// See journal/expired-lease-loses-deleted-file.md.
func TestDeletedFileIsStaleAfterLeaseExpiryAndSpaceShortage(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, DataServerCapacityBytes: 64 * mebibyte})
	reader := c.removeFileOfExpiredReader(t, generateData(1, 40*mebibyte))
	c.RestartMDS()
	files := contentByPath{"other": generateData(2, 40*mebibyte)}
	c.saveFiles(files)
	reader.Restore(c.MDSAddresses()...)
	_, err := reader.ReadAtContext(c.newContext(), make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.ESTALE)
	c.requireIntact(files)
}

// See journal/expired-lease-loses-deleted-file.md.
func TestDeletedFileIsStaleAfterGraceExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, GracePeriod: shortLeasePeriod})
	c.saveFiles(contentByPath{"log": []byte("saved")})
	reader := newLogWriter(t, c, "reader", os.O_RDONLY)
	c.applyToNodes(c.KillNode, "mds0")
	reader.Block(c.MDSAddresses()...)
	c.startNodes("mds0")
	c.waitBeyondGrace()
	require.NoError(t, c.client.Remove(c.newContext(), "log"))
	c.waitForObjectCount("ds0", 0)
	reader.Restore(c.MDSAddresses()...)
	_, err := reader.ReadAtContext(c.newContext(), make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.ESTALE)
}

// See journal/restart-deletes-kept-file.md.
func TestDeletedFileIsStaleAfterLeaseExpiryAndReturnOfDeadServers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 6, LeasePeriod: shortLeasePeriod})
	c.saveFiles(contentByPath{"log": []byte("saved")})
	servers := c.listMirrorServers("log")
	reader := newLogWriter(t, c, "reader", os.O_RDONLY)
	c.expireLease(reader)
	c.applyToNodes(c.KillNode, servers...)
	for _, server := range servers {
		c.setServerState(server, admin.ServerDead)
	}
	require.NoError(t, c.client.Remove(c.newContext(), "log"))
	harness.WaitUntil(t, "the file is deleted", func() bool { return c.getServerStatus(servers[0]).IsEmpty })
	c.startNodes(servers...)
	reader.Restore(c.MDSAddresses()...)
	_, err := reader.ReadAtContext(c.newContext(), make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.ESTALE)
}
