package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func flushAsLinux(t *testing.T, c *harness.Cluster, writer *harness.ScriptedFile, offset uint64, text string) {
	t.Helper()
	for _, mirror := range writer.Mirrors {
		harness.WaitUntil(t, "the WRITE is not delayed", func() bool {
			result := c.WriteAsLinux(mirror, offset, []byte(text))
			if result.Status == nfs3.ErrJukebox {
				return false
			}
			require.Equal(t, nfs3.OK, result.Status)
			require.EqualValues(t, len(text), result.Count)
			return true
		})
	}
	finishLinuxFlush(c, writer)
}

// displaceLinuxWriter returns a file that starts with "other", which a second client has saved beside an idle Linux writer.
func displaceLinuxWriter(t *testing.T) (c *harness.Cluster, writer, other *harness.ScriptedFile) {
	c, writer, other = startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	other.GetLayout()
	other.SaveData(0, []byte("other"))
	other.ReturnLayout()
	require.Zero(t, c.GetStatus().InterruptedFlushCount)
	return c, writer, other
}

func TestDisplacedLinuxWriterKeepsUsingItsLayout(t *testing.T) {
	c, writer, other := displaceLinuxWriter(t)
	harness.WaitUntil(t, "the file is truncated", func() bool { return other.TrySetSize(3) == nil })
	flushAsLinux(t, c, writer, 3, "linux")
	requireSize(t, 8, other)
	requireSize(t, 8, writer)
	for _, mirror := range writer.Mirrors {
		require.Equal(t, "othlinux", string(c.ReadAsLinux(mirror, 0, flushBytes).Data))
	}
	require.Zero(t, c.GetStatus().InterruptedFlushCount)

	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	require.Equal(t, nfs3.ErrAccess, c.WriteAsLinux(writer.Mirrors[0], 0, []byte("late")).Status)
	require.Equal(t, "othlinux", string(other.ReadThroughMDS(flushBytes)))
}

func TestRetransmittedIndirectWriteDoesNotOverwriteANewerOne(t *testing.T) {
	c, writer, other := displaceLinuxWriter(t)
	epoch, _, err := filehandle.DecodeGrant(writer.Mirrors[0].Handle)
	require.NoError(t, err)
	call := object.IndirectCall{Procedure: object.IndirectWrite, File: writer.ID, Epoch: epoch, Data: []byte("older")}
	isDone := func() bool {
		result, err := c.Admin().ExecuteIndirectCall(t.Context(), call)
		require.NoError(t, err)
		return result.Outcome == object.IndirectDone
	}
	harness.WaitUntil(t, "the first write is done", func() bool {
		call.ID.XID++
		return isDone()
	})
	flushAsLinux(t, c, writer, 0, "newer")
	require.True(t, isDone())
	require.Equal(t, "newer", string(other.ReadThroughMDS(5)))
}

func TestRestartMarksFileWithIndirectLayout(t *testing.T) {
	c, writer, _ := displaceLinuxWriter(t)
	c.RestartMDS()
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
	flushAsLinux(t, c, writer, 0, "before the reclaim")
	_, err := c.RunCommand("evict", "Linux NFSv4.2 writer")
	require.NoError(t, err)
	require.Equal(t, nfs3.ErrAccess, c.WriteAsLinux(writer.Mirrors[0], 0, []byte("late")).Status)
}

func TestWriteDoesNotOvertakeReportOfIndirectLayout(t *testing.T) {
	c, _, other := displaceLinuxWriter(t)
	require.NoError(t, c.KillNode(c.ExplainFile("/output").Mirrors[0].ServerName))
	require.ErrorIs(t, other.TryGetLayout(), nfs4.ErrLayoutTryLater)
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
}

func TestReconnectOfLinuxWriterDelaysChanges(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	linuxHost := c.NewScriptedLinuxClient("writer")
	writer, other := openBesideLinuxWriter(c, linuxHost, c.NewScriptedClient("other"), "output")
	finishLinuxFlush(c, writer)
	linuxHost.BindConnection()
	require.ErrorIs(t, other.TrySetSize(1), nfs4.ErrDelay)
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	writer.Close()
	require.NoError(t, other.TrySetSize(1))
}
