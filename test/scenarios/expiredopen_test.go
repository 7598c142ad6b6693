package scenarios

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// expireLease cuts file's client off until its lease has expired. Only c.client may be connected besides.
func (c *cluster) expireLease(file *logWriter) {
	file.Block(c.MDSAddresses()...)
	harness.WaitUntil(c.t, "the lease has expired", func() bool { return c.GetStatus().ClientCount <= 1 })
}

// removeFileOfExpiredReader saves content as "log", and removes it after the lease of its reader has expired.
func (c *cluster) removeFileOfExpiredReader(t *testing.T, content []byte) *logWriter {
	c.saveFiles(contentByPath{"log": content})
	reader := newLogWriter(t, c, "reader", os.O_RDONLY)
	c.expireLease(reader)
	require.NoError(c.t, c.client.Remove(c.newContext(), "log"))
	return reader
}

func TestOpenFileSurvivesDeletionAfterLeaseExpiry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))
	reader := c.removeFileOfExpiredReader(t, []byte("saved"))
	c.saveFiles(contentByPath{"other": generateData(1, kibibyte)})
	reader.Restore(c.MDSAddresses()...)
	content, err := io.ReadAll(reader.File)
	require.NoError(t, err)
	require.Equal(t, "saved", string(content))
	require.NoError(t, reader.Close())
	c.waitForObjectCount("ds0", 1)
}

func TestFileOfExpiredLeaseYieldsItsSpace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, DataServerCapacityBytes: 64 * mebibyte})
	reader := c.removeFileOfExpiredReader(t, generateData(1, 40*mebibyte))
	defer reader.Restore(c.MDSAddresses()...)
	c.saveFiles(contentByPath{"other": generateData(2, 40*mebibyte)})
}

func TestDeletedFileSurvivesLeaseExpiryAndRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(kibibyte))}))
	reader := c.removeFileOfExpiredReader(t, []byte("saved"))
	c.RestartMDS()
	c.saveFiles(contentByPath{"other": generateData(1, kibibyte)})
	harness.WaitUntil(t, "the grace period has ended", func() bool { return !c.GetStatus().Grace.IsActive })
	reader.Restore(c.MDSAddresses()...)
	content, err := io.ReadAll(reader.File)
	require.NoError(t, err)
	require.Equal(t, "saved", string(content))
	require.NoError(t, reader.Close())
	c.waitForObjectCount("ds0", 1)
}

// waitBeyondGrace returns one shortLeasePeriod after the end of grace, which starts the sweep of the unlinked files.
func (c *cluster) waitBeyondGrace() {
	harness.WaitUntil(c.t, "the grace period has ended", func() bool { return !c.GetStatus().Grace.IsActive })
	time.Sleep(shortLeasePeriod)
}

// startReaderBeyondGrace returns a cut-off reader that has missed its grace period. Its file has content, and was removed before the restart.
func startReaderBeyondGrace(t *testing.T, content []byte) (*cluster, *logWriter) {
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, GracePeriod: shortLeasePeriod, DataServerCapacityBytes: 64 * mebibyte})
	c.saveFiles(contentByPath{"log": content})
	reader := newLogWriter(t, c, "reader", os.O_RDONLY)
	require.NoError(t, c.client.Remove(c.newContext(), "log"))
	c.applyToNodes(c.KillNode, "mds0")
	reader.Block(c.MDSAddresses()...)
	c.startNodes("mds0")
	c.waitBeyondGrace()
	return c, reader
}

func TestUnlinkedFileSurvivesMissedGrace(t *testing.T) {
	t.Parallel()
	c, reader := startReaderBeyondGrace(t, []byte("saved"))
	reader.Restore(c.MDSAddresses()...)
	content, err := io.ReadAll(reader.File)
	require.NoError(t, err)
	require.Equal(t, "saved", string(content))
	require.NoError(t, reader.Close())
	c.waitForObjectCount("ds0", 0)
}

func TestFileOfMissedGraceYieldsItsSpace(t *testing.T) {
	t.Parallel()
	c, reader := startReaderBeyondGrace(t, generateData(1, 40*mebibyte))
	defer reader.Restore(c.MDSAddresses()...)
	c.saveFiles(contentByPath{"other": generateData(2, 40*mebibyte)})
}
