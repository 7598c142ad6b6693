package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// recallIdleLinuxWriter returns a file whose Linux writer has answered a recall with statistics that show no interruption.
func recallIdleLinuxWriter(t *testing.T, completedBytes uint64) (c *harness.Cluster, writer, other *harness.ScriptedFile) {
	t.Parallel()
	c = harness.Start(t, clustertest.Options{RecallTimeout: time.Minute})
	writer, other = openBesideLinuxWriter(c, c.NewScriptedLinuxClient("writer"), c.NewScriptedClient("other"), "output")
	finishLinuxFlush(c, writer)
	recordReply, err := writer.OvertakeLayoutReturn() // A repeated grant cannot become indirect.
	require.NoError(t, err)
	recordReply()
	harness.WaitUntil(t, "the layout is recalled", func() bool {
		require.Error(t, other.TryGetLayout())
		return writer.IsLayoutRecalled()
	})
	writer.ReturnLayoutWithStatistics(flushBytes, completedBytes)
	return c, writer, other
}

func TestRecallOfUsedLinuxLayoutDelaysOthersUntilClose(t *testing.T) {
	_, writer, other := recallIdleLinuxWriter(t, flushBytes)
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
	require.ErrorIs(t, other.TryGetLayout(), nfs4.ErrLayoutTryLater)
	writer.Close()
	other.GetLayout()
}

func TestLaterTruncateEndsTheMarkOfARecall(t *testing.T) {
	c, writer, other := recallIdleLinuxWriter(t, flushBytes)
	// This request takes longer than the flush that a recall cancels.
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
	require.NoError(t, writer.TrySetSize(1))
	require.Zero(t, c.GetStatus().InterruptedFlushCount)
}

func TestSizeOmitsHolesOfALinuxFlushThroughTheMDS(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	writer, other := c.NewScriptedLinuxClient("writer").OpenFile("output"), c.NewScriptedClient("other").OpenFile("output")
	for _, offset := range []uint64{2, 0} {
		require.NoError(t, writer.TryWriteThroughMDS(offset, []byte("x")))
	}
	requireSize(t, 1, other)
	requireSize(t, 3, writer)
	writer.CommitThroughMDS()
	requireSize(t, 3, other)
}

// The statistics of a return do not show a flush that has queued its first page.
func TestRecalledLinuxFlushIsRestartedBeforeItIsRefused(t *testing.T) {
	t.Run("complete writes", func(t *testing.T) { requireRestartBeforeRefusal(t, flushBytes) })
	t.Run("unfinished writes", func(t *testing.T) { requireRestartBeforeRefusal(t, 0) })
}

func requireRestartBeforeRefusal(t *testing.T, completedBytes uint64) {
	c, writer, _ := recallIdleLinuxWriter(t, completedBytes)
	writer.GetFlushLayout()
	require.Len(t, writer.Mirrors, 1)
	flushAsLinux(t, c, writer, 0, "x")
	require.Equal(t, "x", string(writer.ReadThroughMDS(1)))
	writer.ReturnLayoutWithStatistics(1, 1)
	_, err := writer.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
	require.NoError(t, writer.TryWriteThroughMDS(0, []byte("x")))
}

func TestSecondLinuxWriterIsSentToTheMDSWithoutAMark(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	_, err := c.NewScriptedLinuxClient("second").OpenFile("output").TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
	require.Zero(t, c.GetStatus().InterruptedFlushCount)
}

func TestDelayedLinuxFlushMarksTheFile(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	writer := c.NewScriptedLinuxClient("writer").OpenFile("output")
	require.NoError(t, c.KillNode("ds1"))
	harness.WaitUntil(t, "the MDS has lost ds1", func() bool { return !c.getServerStatus("ds1").IsOnline })
	_, err := writer.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrDelay)
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
}

func TestLinuxFlushOnLostSessionMarksTheFile(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	linuxHost := c.NewScriptedLinuxClient("writer")
	writer := linuxHost.OpenFile("output")
	c.RestartMDS()
	linuxHost.ReconnectLostSession()
	_, err := writer.TryGetFlushLayout()
	require.ErrorIs(t, err, nfs4.ErrBadSession)
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
}

func TestLinuxReclaimDelaysOnlyChanges(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	linuxHost := c.NewScriptedLinuxClient("writer")
	writer := linuxHost.OpenFile("output")
	c.RestartMDS()
	linuxHost.Connect()
	writer.ReclaimOpen()
	linuxHost.CompleteReclaim()
	other := c.NewScriptedClient("other").OpenFile("output")
	require.NoError(t, other.TryGetSize())
	require.ErrorIs(t, other.TrySetSize(1), nfs4.ErrDelay)
	writer.Close()
	require.NoError(t, other.TrySetSize(1))
}
