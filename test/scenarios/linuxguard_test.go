package scenarios

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// startKilledWrite returns a write-only log whose host has had a recovery, in which a process can have been killed in a write.
func startKilledWrite(t *testing.T) (*harness.Cluster, *harness.ScriptedClient, *harness.ScriptedFile) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	host := c.NewScriptedLinuxClient("killed")
	log := host.CreateFile("log", []byte("one"))
	log.DowngradeToWriteOnly()
	log.ReturnLayoutWithStatistics(3, 3)
	host.BindConnection()
	return c, host, log
}

func TestAppendFollowsKilledLinuxWriteWithoutWaitAndSurvivesIt(t *testing.T) {
	c, host, log := startKilledWrite(t)
	file, err := c.NewClient(client.Options{}).OpenFile(harness.NewContext(t), "/log", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(t, err)
	_, err = file.Write([]byte("new"))
	require.NoError(t, errors.Join(err, file.Close()))
	_, err = log.TryGetFlushLayout()
	require.NoError(t, err)
	require.Empty(t, c.ExplainFile("log").IntentHolder, "a direct layout would bypass the guard")
	require.ErrorIs(t, log.TryWriteThroughMDS(3, []byte("two")), nfs4.ErrIO)

	c.RestartNode("mds0")
	host.Connect()
	log.ReclaimOpen()
	host.CompleteReclaim()
	require.ErrorIs(t, writeUntilAnswered(t, log, 3, "two"), nfs4.ErrIO, "the guard is durable")
	require.NoError(t, writeUntilAnswered(t, log, 0, "ONEnew+"), "this write changes no appended byte")
	require.Equal(t, "ONEnew+", string(log.ReadThroughMDS(100)))
}

func TestRewriteWaitsForKilledLinuxWrite(t *testing.T) {
	c, _, log := startKilledWrite(t)
	other := c.NewScriptedClient("other").OpenFile("log")
	require.ErrorIs(t, other.TryWriteThroughMDS(0, []byte("new")), nfs4.ErrDelay)
	require.ErrorIs(t, other.TrySetSize(0), nfs4.ErrDelay)
	require.NoError(t, writeUntilAnswered(t, log, 0, "two"))
	log.Close()
	require.NoError(t, writeUntilAnswered(t, other, 0, "new"))
}

func TestWriteAtTheEndNeedsNoWaitForKilledLinuxWrite(t *testing.T) {
	c, _, log := startKilledWrite(t)
	require.NoError(t, writeUntilAnswered(t, c.NewScriptedLinuxClient("other").OpenFile("log"), 3, "new"))
	require.ErrorIs(t, writeUntilAnswered(t, log, 3, "two"), nfs4.ErrIO)
}

func TestKilledLinuxWriteUndoesNoChangeUnderALock(t *testing.T) {
	c, _, log := startKilledWrite(t)
	other := c.NewScriptedClient("other").OpenFile("log")
	require.NoError(t, other.TryLock())
	require.NoError(t, writeUntilAnswered(t, other, 0, "n"))
	harness.WaitUntil(t, "the truncate succeeds", func() bool { return other.TrySetSize(1) == nil })
	require.ErrorIs(t, writeUntilAnswered(t, log, 0, "two"), nfs4.ErrIO)
	require.ErrorIs(t, writeUntilAnswered(t, log, 3, "two"), nfs4.ErrIO)
	require.NoError(t, writeUntilAnswered(t, log, 1, "ew"), "an append undoes nothing")
}

func TestKilledWriteOfWithdrawnHostUndoesNoAppend(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	host, other := c.NewScriptedLinuxClient("killed"), c.NewScriptedClient("other")
	log, otherLog := host.OpenFile("log"), other.OpenFile("log")
	log.DowngradeToWriteOnly()
	require.NoError(t, writeUntilAnswered(t, otherLog, 0, "one"))
	refreshed := host.OpenFile("refreshed")
	require.NoError(t, writeUntilAnswered(t, other.OpenFile("refreshed"), 0, "longer"))
	withdrawLinuxSync(t, c, log)
	otherLog.Reconnect()
	require.ErrorIs(t, refreshed.TryLock(), nfs4.ErrBadStateID)

	require.NoError(t, writeUntilAnswered(t, otherLog, 3, "new"))
	require.ErrorIs(t, writeUntilAnswered(t, log, 3, "two"), nfs4.ErrIO)
}

func writeUntilAnswered(t *testing.T, file *harness.ScriptedFile, offset uint64, text string) (err error) {
	harness.WaitUntil(t, "the WRITE has a result", func() bool {
		err = file.TryWriteThroughMDS(offset, []byte(text))
		return !errors.Is(err, nfs4.ErrDelay)
	})
	return err
}
