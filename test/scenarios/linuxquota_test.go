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
	withdrawLinuxSync(t, c, first)
	follower.Reconnect()
	writeByte := func(file *harness.ScriptedFile, offset uint64) (result nfs3.WriteResult) {
		for _, mirror := range file.Mirrors {
			harness.WaitUntil(t, "the WRITE has a result", func() bool {
				result = c.WriteAsLinuxInQuota(mirror, offset, []byte("x"))
				return result.Status == nfs3.OK
			})
		}
		return result
	}
	require.EqualValues(t, 1, writeByte(first, 4<<20).Count)
	require.EqualValues(t, 1, writeByte(second, 4<<20).Count)
	require.Zero(t, writeByte(first, 7<<20).Count)
	harness.WaitUntil(t, "the follower gets a size", func() bool { return follower.TryGetSize() == nil })
	size, _ := follower.GetContentAttributes()
	require.Zero(t, size, "the second flush has no COMMIT")
	require.EqualValues(t, 1, writeByte(second, 5<<20).Count)
}

// withdrawLinuxSync makes the host of file one that has layouts, but may lack the option sync.
func withdrawLinuxSync(t *testing.T, c *harness.Cluster, file *harness.ScriptedFile) {
	_, err := c.RunCommand("export", "add", "127.0.0.0/8,no-root-squash,insecure")
	require.NoError(t, err)
	file.Reconnect()
	harness.WaitUntil(t, "the host is relayed", func() bool { return file.TryGetSize() == nil && len(c.GetStatus().RelayedHosts) == 1 })
}

func TestQuotaRecallsLayoutOfSyncHostAndRefusesOnlyGrowth(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	_, err := c.RunCommand("quota", "set", "/", "--bytes", "4KiB")
	require.NoError(t, err)
	writer := c.NewScriptedLinuxClient("writer").CreateFile("output", generateData(1, flushBytes))
	require.Equal(t, nfs3.ErrJukebox, c.WriteAsLinuxInQuota(writer.Mirrors[0], flushBytes, []byte("x")).Status)
	require.True(t, writer.IsLayoutRecalled())
	writer.ReturnLayoutWithStatistics(flushBytes+1, flushBytes)
	require.ErrorIs(t, writer.TryWriteThroughMDS(flushBytes, []byte("x")), nfs4.ErrDQuot)
	harness.WaitUntil(t, "the mark ends", func() bool { return c.GetStatus().InterruptedFlushCount == 0 })
	require.Zero(t, c.GetStatus().LostFlushCount)
	require.NoError(t, writer.TryWriteThroughMDS(0, []byte("x")))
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
