package scenarios

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const flushBytes = 4096

// openBesideLinuxWriter returns one file as a Linux host with a write layout has it open, and as another client has.
func openBesideLinuxWriter(c *harness.Cluster, linuxHost, otherHost *harness.ScriptedClient, name string) (writer, other *harness.ScriptedFile) {
	writer = linuxHost.OpenFile(name)
	other = otherHost.OpenFile(name)
	writer.GetLayout()
	for _, mirror := range writer.Mirrors {
		c.WriteAsLinux(mirror, 0, generateData(1, flushBytes))
	}
	return writer, other
}

// startLinuxFlush returns a file whose Linux writer has sent its WRITEs, but no COMMIT.
func startLinuxFlush(t *testing.T) (c *harness.Cluster, writer, other *harness.ScriptedFile) {
	t.Parallel()
	c = harness.Start(t, clustertest.Options{})
	writer, other = openBesideLinuxWriter(c, c.NewScriptedLinuxClient("writer"), c.NewScriptedClient("other"), "output")
	return c, writer, other
}

func finishLinuxFlush(c *harness.Cluster, writer *harness.ScriptedFile) {
	for _, mirror := range writer.Mirrors {
		c.CommitAsLinux(mirror)
	}
}

func TestCompleteLinuxFlushDelaysNobody(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	require.NoError(t, other.TryGetSize())
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	require.Empty(t, c.GetStatus().InterruptedFlushes)
	require.NoError(t, writer.TrySetSize(1))
}

func TestCanceledLinuxFlushDelaysOthersUntilClose(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	writer.ReturnLayoutWithStatistics(flushBytes, 0)
	require.Equal(t, []admin.InterruptedFlush{{File: writer.ID, Path: "/output"}}, c.GetStatus().InterruptedFlushes)
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
	require.ErrorIs(t, other.TryGetLayout(), nfs4.ErrLayoutTryLater)
	require.ErrorIs(t, writer.TrySetSize(1), nfs4.ErrDelay)

	require.NoError(t, writer.TryGetSize())
	writer.GetLayout()
	writer.SaveData(0, generateData(1, flushBytes))
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	writer.Close()
	require.NoError(t, other.TryGetSize())
	require.Empty(t, c.GetStatus().InterruptedFlushes)
}

func TestGetAttrDoesNotOvertakeLinuxErrorReport(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	require.Equal(t, nfs3.ErrFBig, c.WriteAsLinux(writer.Mirrors[1], 1<<62, []byte("x")).Status)
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
	writer.ReturnLayout(writer.Devices[1])
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
}

func TestRestartDelaysOnlyFilesWithInterruptedLinuxFlush(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	linuxHost := c.NewScriptedLinuxClient("writer")
	otherHost := c.NewScriptedClient("other")
	marked, markedReader := openBesideLinuxWriter(c, linuxHost, otherHost, "marked")
	marked.ReturnLayoutWithStatistics(flushBytes, 0)
	flushing, flushingReader := openBesideLinuxWriter(c, linuxHost, otherHost, "flushing")
	flushed, flushedReader := openBesideLinuxWriter(c, linuxHost, otherHost, "flushed")
	finishLinuxFlush(c, flushed)

	c.RestartMDS()
	linuxHost.Connect()
	otherHost.Connect()
	otherHost.CompleteReclaim()
	require.NoError(t, flushedReader.TryGetSize())
	for _, file := range []*harness.ScriptedFile{marked, flushing, flushed} {
		file.ReclaimOpen()
	}
	linuxHost.CompleteReclaim()
	require.NoError(t, flushedReader.TryGetSize())
	require.ErrorIs(t, markedReader.TryGetSize(), nfs4.ErrDelay)
	require.ErrorIs(t, flushingReader.TryGetSize(), nfs4.ErrDelay)
	require.Equal(t, 2, c.GetStatus().InterruptedFlushCount)
}

func TestRestartOfAllServersDoesNotHideLinuxFlush(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{DataServerCount: 2})
	otherHost := c.NewScriptedClient("other")
	_, other := openBesideLinuxWriter(c, c.NewScriptedLinuxClient("writer"), otherHost, "output")
	for _, node := range c.Nodes() {
		require.NoError(t, c.KillNode(node.Name))
	}
	for _, node := range c.Nodes() {
		require.NoError(t, c.StartNode(node.Name))
	}
	require.NoError(t, c.WaitUntilReady(t.Context()))
	otherHost.Connect()
	otherHost.CompleteReclaim()
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
}

func TestLostLinuxFlushIsListedUntilTheFileIsRewritten(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{LeasePeriod: 4 * time.Second})
	linuxHost := c.NewScriptedLinuxClient("writer")
	otherHost := c.NewScriptedClient("other")
	flushing, other := openBesideLinuxWriter(c, linuxHost, otherHost, "flushing")
	flushed, flushedReader := openBesideLinuxWriter(c, linuxHost, otherHost, "flushed")
	finishLinuxFlush(c, flushed)
	linuxHost.Disconnect()
	harness.WaitUntil(t, "a flush is lost, and no file waits", func() bool {
		return c.GetStatus().LostFlushCount > 0 && other.TryGetSize() == nil && flushedReader.TryGetSize() == nil
	})

	c.RestartMDS()
	otherHost.Connect()
	other.ReclaimOpen()
	otherHost.CompleteReclaim()
	require.Equal(t, []admin.InterruptedFlush{{File: flushing.ID, Path: "/flushing", IsLost: true}}, c.GetStatus().InterruptedFlushes)
	harness.WaitUntil(t, "the file is truncated", func() bool { return other.TrySetSize(0) == nil })
	require.Empty(t, c.GetStatus().InterruptedFlushes)
}

func TestQuotaFailsLinuxWritesWithCountZero(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	requireCountZeroAtQuota(t, c, writer)
}

func TestQuotaFailsWritesOfWithdrawnHostWithCountZero(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	withdrawLinuxSync(t, c, writer)
	requireCountZeroAtQuota(t, c, writer)
}

func requireCountZeroAtQuota(t *testing.T, c *harness.Cluster, writer *harness.ScriptedFile) {
	offset := uint64(flushBytes)
	_, err := c.RunCommand("quota", "set", "/", "--bytes", "1KiB")
	require.NoError(t, err)
	harness.WaitUntil(t, "a WRITE gets a count of 0", func() bool {
		result := c.WriteAsLinux(writer.Mirrors[0], offset, []byte("x"))
		offset++ // An overwrite needs no quota.
		require.Equal(t, nfs3.OK, result.Status)
		require.Equal(t, result.Count == 0, result.Stability == nfs3.FileSync, "only the first failure is a stable reply")
		return result.Count == 0
	})
}

func TestQuotaAdmitsRepetitionOfInterruptedLinuxFlush(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	interruptFlushAndFillQuota(t, c, writer)
	writer.GetLayout()
	writer.SaveData(flushBytes, generateData(2, flushBytes))
	require.EqualValues(t, 1, c.WriteAsLinux(writer.Mirrors[0], 0, []byte("x")).Count)
}

func TestQuotaAdmitsRepetitionOfWithdrawnHost(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	withdrawLinuxSync(t, c, writer)
	interruptFlushAndFillQuota(t, c, writer)
	require.NoError(t, writer.TryWriteThroughMDS(flushBytes, generateData(2, flushBytes)))
	require.NoError(t, writer.TryWriteThroughMDS(0, []byte("x")))
}

func interruptFlushAndFillQuota(t *testing.T, c *harness.Cluster, writer *harness.ScriptedFile) {
	require.NoError(t, writer.TryCommitLayout(harness.NewContext(t), flushBytes))
	writer.ReturnLayoutWithStatistics(2*flushBytes, flushBytes)
	_, err := c.RunCommand("quota", "set", "/", "--bytes", "1KiB")
	require.NoError(t, err)
	unmarked := c.NewScriptedClient("unmarked").OpenFile("more")
	size := uint64(0)
	harness.WaitUntil(t, "the quota is reached", func() bool {
		size++
		return nfs4.ToStatus(unmarked.TrySetSize(size)) == nfs4.ErrDQuot
	})
}

// If the mark delayed the writer's reserved grant, the Linux host would get the file first,
// and the writer would have to discard its write.
func TestInterruptedLinuxFlushLetsCurrentWriterFinish(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{RecallTimeout: time.Second})
	revoked := c.NewScriptedLinuxClient("revoked").OpenFile("log")
	revoked.GetLayout()
	revoked.SaveData(0, []byte("..."))
	c.WriteAsLinux(revoked.Mirrors[0], 0, []byte("."))
	c.WriteAsLinux(revoked.Mirrors[1], 0, []byte("."))
	finishLinuxFlush(c.Cluster, revoked)
	writer := newLogWriter(t, c, "writer", os.O_WRONLY)
	writer.saveString("a")
	mirrorAddress := revoked.Mirrors[0].Address
	writer.Delay(mirrorAddress)
	writer.writeString("b")
	// The late report marks the file, and its repair recalls the writer, whose write cannot finish.
	revoked.ReturnLayout(revoked.Devices[0])
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
	time.Sleep(observationPeriod)
	result, err := revoked.TryGetFlushLayout()
	require.True(t, err != nil || len(result.Layouts[0].FlexFiles.Mirrors) == 1, "the Linux host got the mirrors before the writer had finished")
	writer.Restore(mirrorAddress)

	harness.WaitUntil(t, "the Linux host has written", func() bool { return revoked.TryWriteThroughMDS(2, []byte("c")) == nil })
	revoked.Close()
	require.NoError(t, writer.Close())
	require.Equal(t, "abc", readLogFile(t, c))
}

func TestFileWithInterruptedLinuxFlushIsNotCalledSafe(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	writer.ReturnLayoutWithStatistics(flushBytes, 0)
	c.WaitUntilVerified()
	require.Equal(t, "awaiting flush", c.ExplainFile("/output").State)
	_, err := c.RunCommand("wait", "--timeout=1s")
	require.ErrorContains(t, err, "1 files wait for the write-back of a Linux host")

	_, err = c.RunCommand("evict", "Linux NFSv4.2 writer")
	require.NoError(t, err)
	harness.WaitUntil(t, "the flush is lost", func() bool { return c.GetStatus().LostFlushCount == 1 })
	require.Equal(t, "incomplete", c.ExplainFile("/output").State)
}
