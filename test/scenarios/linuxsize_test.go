package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func requireSize(t *testing.T, expected int, file *harness.ScriptedFile) {
	t.Helper()
	size, _ := file.GetContentAttributes()
	require.EqualValues(t, expected, size)
}

func TestSizeCoversLinuxWritesAfterReturnWithoutCommit(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	requireSize(t, flushBytes, writer)
	requireSize(t, flushBytes, other)
}

func TestSizeCoversLinuxWritesAfterRestartBeforeVerification(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	server := c.ExplainFile("/output").Mirrors[1].ServerName
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	require.NoError(t, c.KillNode(server))
	writer.Close()
	c.RestartMDS()
	reader := c.NewScriptedClient("reader").OpenFile("output")
	harness.WaitUntil(t, "the size is known", func() bool { return reader.TryGetSize() == nil })
	requireSize(t, flushBytes, reader)
}

func TestChangeAttributeCoversLinuxOverwriteWithoutCommit(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	_, oldChange := other.GetContentAttributes()
	for _, mirror := range writer.Mirrors {
		c.WriteAsLinux(mirror, 0, generateData(2, flushBytes))
	}
	finishLinuxFlush(c, writer)
	writer.ReturnLayoutWithStatistics(2*flushBytes, 2*flushBytes)
	c.WaitUntilVerified()
	_, change := other.GetContentAttributes()
	require.Greater(t, change, oldChange)
}

func TestOnlyTheWriterSeesTheSizeOfAnUnfinishedLinuxFlush(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	for _, mirror := range writer.Mirrors {
		c.WriteAsLinux(mirror, 2*flushBytes, generateData(2, flushBytes))
	}
	requireSize(t, 3*flushBytes, writer)
	harness.WaitUntil(t, "no error report is expected", func() bool { return other.TryGetSize() == nil })
	requireSize(t, flushBytes, other)
	finishLinuxFlush(c, writer)
	requireSize(t, 3*flushBytes, other)
}

func TestLinuxLayoutOutlivesAnOvertakenReturn(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	recordReply, err := writer.OvertakeLayoutReturn()
	require.NoError(t, err)
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	recordReply()
	writer.SaveData(flushBytes, generateData(2, flushBytes))
}

func TestLinuxLayoutOutlivesTheReturnOfASecondMount(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	_, err := writer.TryGetFlushLayout()
	require.NoError(t, err)
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	writer.SaveData(flushBytes, generateData(2, flushBytes))
}

// startFlushWithHole leaves byte 1 of 3 unwritten.
func startFlushWithHole(t *testing.T) (c *harness.Cluster, writer, other *harness.ScriptedFile) {
	t.Parallel()
	c = harness.Start(t, clustertest.Options{})
	writer, other = c.NewScriptedLinuxClient("writer").OpenFile("output"), c.NewScriptedClient("other").OpenFile("output")
	for _, offset := range []uint64{2, 0} {
		require.NoError(t, writer.TryWriteThroughMDS(offset, []byte("x")))
	}
	return c, writer, other
}

func TestGrantWaitsForTheHolesOfALinuxFlush(t *testing.T) {
	_, writer, other := startFlushWithHole(t)
	require.ErrorIs(t, other.TryGetLayout(), nfs4.ErrLayoutTryLater)
	requireSize(t, 1, other)
	require.NoError(t, writer.TryWriteThroughMDS(1, []byte("x")))
	other.GetLayout()
	requireSize(t, 3, other)
}

func TestFlushOfASecondLinuxHostRevealsNoHole(t *testing.T) {
	c, _, other := startFlushWithHole(t)
	second := c.NewScriptedLinuxClient("second").OpenFile("output")
	require.NoError(t, second.TryWriteThroughMDS(0, []byte("y")))
	second.CommitThroughMDS()
	requireSize(t, 1, other)
}

func TestListingOmitsTheHolesOfALinuxFlush(t *testing.T) {
	c, _, _ := startFlushWithHole(t)
	var sizes []uint64
	for entry, err := range c.NewClient(client.Options{}).ReadDir(t.Context(), "/") {
		require.NoError(t, err)
		sizes = append(sizes, entry.Attributes.Size)
	}
	require.Equal(t, []uint64{1}, sizes)
}

func TestRestartRevealsNoHoleOfALinuxFlush(t *testing.T) {
	c, _, _ := startFlushWithHole(t)
	c.RestartMDS()
	requireSize(t, 1, c.NewScriptedClient("reader").OpenFile("output"))
}

func TestLinuxLayoutCommitOmitsWhatOneMirrorHasNotSynced(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	c.CommitAsLinux(writer.Mirrors[0])
	require.NoError(t, writer.TryCommitLayout(t.Context(), flushBytes))
	harness.WaitUntil(t, "no error report is expected", func() bool { return other.TryGetSize() == nil })
	requireSize(t, 0, other)
	finishLinuxFlush(c, writer)
	requireSize(t, flushBytes, other)
}

func TestLinuxLayoutCommitOmitsWhatOneMirrorHasNotReceived(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	finishLinuxFlush(c, writer)
	c.WriteAsLinux(writer.Mirrors[0], flushBytes, generateData(2, flushBytes))
	c.CommitAsLinux(writer.Mirrors[0])
	require.NoError(t, writer.TryCommitLayout(t.Context(), 2*flushBytes))
	harness.WaitUntil(t, "no error report is expected", func() bool { return other.TryGetSize() == nil })
	requireSize(t, flushBytes, other)
}
