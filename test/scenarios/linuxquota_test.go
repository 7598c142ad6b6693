package scenarios

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestFlushesThatCompeteForAQuotaRevealNoHoles(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	_, err := c.RunCommand("quota", "set", "/", "--bytes", "10MiB")
	require.NoError(t, err)
	linuxHost, otherHost := c.NewScriptedLinuxClient("writer"), c.NewScriptedClient("other")
	first, _ := openBesideLinuxWriter(c, linuxHost, otherHost, "first")
	second, follower := openBesideLinuxWriter(c, linuxHost, otherHost, "second")
	require.EqualValues(t, 1, writeByteInQuota(t, c, first, 4<<20))
	require.EqualValues(t, 1, writeByteInQuota(t, c, second, 4<<20))
	require.Zero(t, writeByteInQuota(t, c, first, 7<<20))
	harness.WaitUntil(t, "the follower gets a size", func() bool { return follower.TryGetSize() == nil })
	size, _ := follower.GetContentAttributes()
	require.Zero(t, size, "the second flush has no COMMIT")
	require.EqualValues(t, 1, writeByteInQuota(t, c, second, 5<<20))
}

// withdrawLinuxSync makes the host of file one that has layouts, but may lack the option sync.
func withdrawLinuxSync(t *testing.T, c *harness.Cluster, file *harness.ScriptedFile) {
	_, err := c.RunCommand("export", "add", "127.0.0.0/8,no-root-squash,insecure")
	require.NoError(t, err)
	file.Reconnect()
	harness.WaitUntil(t, "the host is relayed", func() bool { return file.TryGetSize() == nil && len(c.GetStatus().RelayedHosts) == 1 })
}

// A recall before the error would let a close on a mount without sync succeed.
func TestQuotaFailsWriteOfSyncHostBeforeRecallAndRefusesOnlyGrowth(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	_, err := c.RunCommand("quota", "set", "/", "--bytes", strconv.Itoa(flushBytes+1))
	require.NoError(t, err)
	writer := c.NewScriptedLinuxClient("writer").CreateFile("output", generateData(1, flushBytes))
	writer.DowngradeToWriteOnly()
	require.Zero(t, writeByteInQuota(t, c, writer, flushBytes+1))
	writer.ReturnLayoutWithStatistics(flushBytes+1, flushBytes)
	require.ErrorIs(t, writer.TryWriteThroughMDS(flushBytes+1, []byte("x")), nfs4.ErrDQuot)
	harness.WaitUntil(t, "the mark ends", func() bool { return c.GetStatus().InterruptedFlushCount == 0 })
	require.Zero(t, c.GetStatus().LostFlushCount)
	require.NoError(t, writer.TryWriteThroughMDS(0, []byte("x")))
}

// A data server could give the next write only EIO.
func TestWriterThatFillsItsQuotaContinuesThroughMDS(t *testing.T) {
	fillQuota := func(t *testing.T) (*harness.Cluster, *harness.ScriptedFile) {
		t.Parallel()
		c := harness.Start(t, clustertest.Options{})
		_, err := c.RunCommand("quota", "set", "/", "--bytes", strconv.Itoa(flushBytes))
		require.NoError(t, err)
		writer := c.NewScriptedLinuxClient("writer").OpenFile("output")
		writer.DowngradeToWriteOnly()
		writer.GetLayout()
		require.EqualValues(t, 1, writeByteInQuota(t, c, writer, flushBytes-1))
		finishLinuxFlush(c, writer)
		harness.WaitUntil(t, "the layout is recalled", writer.IsLayoutRecalled)
		return c, writer
	}
	t.Run("the next flush follows the recall", func(t *testing.T) {
		_, writer := fillQuota(t)
		writer.ReturnLayoutWithStatistics(1, 1)
		require.ErrorIs(t, writeUntilAnswered(t, writer, flushBytes, "x"), nfs4.ErrDQuot)
		require.NoError(t, writeUntilAnswered(t, writer, 0, "x"))
	})
	t.Run("the recall cancels the flush of a close", func(t *testing.T) {
		c, writer := fillQuota(t)
		require.Equal(t, nfs3.ErrJukebox, c.WriteAsLinuxInQuota(writer.Mirrors[0], flushBytes, []byte("x")).Status)
		writer.ReturnLayoutWithStatistics(2, 1)
		require.NoError(t, writeUntilAnswered(t, writer, flushBytes, "x"))
	})
}

func TestOverwriteOfWithdrawnHostNeedsNoQuota(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	_, err := c.RunCommand("quota", "set", "/", "--bytes", "4KiB")
	require.NoError(t, err)
	writer := c.NewScriptedLinuxClient("writer").OpenFile("output")
	writer.WriteThroughMDS(generateData(1, flushBytes))
	withdrawLinuxSync(t, c, writer)
	require.ErrorIs(t, writeUntilAnswered(t, writer, flushBytes, "x"), nfs4.ErrDQuot)
	require.NoError(t, writeUntilAnswered(t, writer, 0, "x"))
}

// writeByteInQuota sends a WRITE to each mirror of file until one has a count of 0, and returns the last count.
func writeByteInQuota(t *testing.T, c *harness.Cluster, file *harness.ScriptedFile, offset uint64) uint32 {
	var result nfs3.WriteResult
	for _, mirror := range file.Mirrors {
		harness.WaitUntil(t, "the WRITE has a result", func() bool {
			result = c.WriteAsLinuxInQuota(mirror, offset, []byte("x"))
			return result.Status == nfs3.OK
		})
		if result.Count == 0 {
			break
		}
	}
	return result.Count
}

func TestQuotaOfSyncHostAppliesAgainAfterTheRepetition(t *testing.T) {
	t.Run("layout", func(t *testing.T) {
		c, writer, _ := startLinuxFlush(t)
		interruptFlushAndFillQuota(t, c, writer)
		writer.GetLayout()
		require.EqualValues(t, 1, writeByteInQuota(t, c, writer, flushBytes))
		require.EqualValues(t, 1, writeByteInQuota(t, c, writer, flushBytes+1))
		finishLinuxFlush(c, writer)
		require.Zero(t, writeByteInQuota(t, c, writer, flushBytes+2))
	})
	t.Run("metadata server", func(t *testing.T) {
		c, writer, _ := startLinuxFlush(t)
		interruptFlushAndFillQuota(t, c, writer)
		require.NoError(t, writer.TryWriteThroughMDS(0, []byte("header")))
		require.NoError(t, writer.TryWriteThroughMDS(flushBytes, []byte("x")))
		writer.CommitThroughMDS()
		require.ErrorIs(t, writer.TryWriteThroughMDS(flushBytes+1, []byte("x")), nfs4.ErrDQuot)
	})
}

func TestMarkOfWriteOnlyFileEndsWhenTheFlushIsRepeated(t *testing.T) {
	_, writer, other := startLinuxFlush(t)
	writer.DowngradeToWriteOnly()
	writer.ReturnLayoutWithStatistics(flushBytes, 0)
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay, "a killed process leaves its pages dirty")
	writer.WriteThroughMDS(generateData(1, flushBytes/2))
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay, "half of the flush is missing")
	writer.WriteThroughMDS(generateData(1, flushBytes))
	harness.WaitUntil(t, "the mark ends before its timer", func() bool { return other.TryGetSize() == nil })
}

func TestMarkOfWriteOnlyFileLastsUntilTheWriteBackIsSaved(t *testing.T) {
	c, writer, other := startLinuxFlush(t)
	writer.DowngradeToWriteOnly()
	writer.ReturnLayoutWithStatistics(flushBytes, 0)
	writer.GetFlushLayout()
	for _, mirror := range writer.Mirrors {
		c.WriteAsLinux(mirror, 0, generateData(1, flushBytes))
	}
	require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount, "the write-back has no COMMIT")
	finishLinuxFlush(c, writer)
	harness.WaitUntil(t, "the mark ends before its timer", func() bool { return other.TryGetSize() == nil })
}

// A repair can take the size from the longer mirror.
func TestRefusedFlushHoldsTheQuotaOfItsLongestMirror(t *testing.T) {
	t.Parallel()
	for longerIndex := range 2 {
		c := harness.Start(t, clustertest.Options{})
		_, err := c.RunCommand("quota", "set", "/", "--bytes", "1MiB")
		require.NoError(t, err)
		writer, other := c.NewScriptedLinuxClient("writer").OpenFile("output"), c.NewScriptedClient("other").OpenFile("other")
		writer.GetLayout()
		require.EqualValues(t, 1, writeByteInQuota(t, c, writer, 0))
		require.EqualValues(t, 1, c.WriteAsLinuxInQuota(writer.Mirrors[longerIndex], flushBytes, []byte("x")).Count)
		require.Zero(t, writeByteInQuota(t, c, writer, mebibyte))
		writer.ReturnLayoutWithUnsavedWrites()
		writer.Close()
		harness.WaitUntil(t, "the extension has a result", func() bool { return !harness.IsTemporary(other.TrySetSize(mebibyte - 1)) })
		c.WaitUntilVerified()
		writerSize, _ := writer.GetContentAttributes()
		otherSize, _ := other.GetContentAttributes()
		require.LessOrEqual(t, writerSize+otherSize, uint64(mebibyte))
	}
}

func TestInterruptedFlushHoldsExactlyItsStoredBytesOfTheQuota(t *testing.T) {
	t.Parallel()
	const limitBytes = mebibyte
	for name, finishFlush := range map[string]func(*harness.Cluster, *harness.ScriptedFile){
		"the host repeats it and keeps the layout": func(c *harness.Cluster, writer *harness.ScriptedFile) {
			writer.GetLayout()
			writer.SaveData(0, generateData(1, flushBytes))
		},
		"a mirror stops before the size is recovered": func(c *harness.Cluster, writer *harness.ScriptedFile) {
			require.NoError(t, c.KillNode(c.ExplainFile("output").Mirrors[0].ServerName))
			writer.Close()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := harness.Start(t, clustertest.Options{})
			_, err := c.RunCommand("quota", "set", "/", "--bytes", strconv.Itoa(limitBytes))
			require.NoError(t, err)
			writer, other := c.NewScriptedLinuxClient("writer").OpenFile("output"), c.NewScriptedClient("other").OpenFile("other")
			writer.GetLayout()
			for _, mirror := range writer.Mirrors {
				harness.WaitUntil(t, "the WRITE succeeds", func() bool { return c.WriteAsLinuxInQuota(mirror, 0, generateData(1, flushBytes)).Status == nfs3.OK })
			}
			writer.ReturnLayoutWithStatistics(flushBytes, 0)
			finishFlush(c, writer)
			require.Error(t, other.TrySetSize(limitBytes-flushBytes+1))
			harness.WaitUntil(t, "another file gets the rest", func() bool { return other.TrySetSize(limitBytes-flushBytes) == nil })
		})
	}
}
