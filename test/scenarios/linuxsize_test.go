package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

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
