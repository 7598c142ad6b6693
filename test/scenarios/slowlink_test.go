package scenarios

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// replyDelay exceeds the timeouts of a recall and of a reservation in startWriterOfSavedFile's cluster.
const replyDelay = 6 * time.Second

func startWriterOfSavedFile(t *testing.T, leasePeriod time.Duration) (*cluster, *logWriter) {
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: 3 * time.Second, LeasePeriod: leasePeriod})
	require.NoError(t, c.Admin().SetQuota(c.newContext(), "/", &admin.QuotaUpdate{Bytes: new(uint64(1 << 40))}))
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	return c, writer
}

// startConflictingWrite lets writer accept "AA", which reaches no mirror, and starts another client's write of "B" to its first byte.
func (c *cluster) startConflictingWrite(writer *logWriter) *errgroup.Group {
	writer.Delay(c.listDataAddresses()...)
	_, err := writer.WriteAt([]byte("AA"), 0)
	require.NoError(c.t, err)
	file, err := c.client.OpenFile(c.newContext(), "log", os.O_WRONLY, 0)
	require.NoError(c.t, err)
	var calls errgroup.Group
	calls.Go(func() error {
		_, err := file.WriteAt([]byte("B"), 0)
		return errors.Join(err, file.Close())
	})
	return &calls
}

func (c *cluster) listDataAddresses() []string {
	return []string{c.getNode("ds0").NFSAddress, c.getNode("ds1").NFSAddress}
}

func TestWriterSurvivesLateRecall(t *testing.T) {
	t.Parallel()
	c, writer := startWriterOfSavedFile(t, time.Minute)
	writer.DelayReplies(c.MDSAddresses()...)
	calls := c.startConflictingWrite(writer)
	time.Sleep(replyDelay)
	writer.Restore(append(c.listDataAddresses(), c.MDSAddresses()...)...)
	require.NoError(t, errors.Join(writer.Close(), calls.Wait()))
	require.Equal(t, "BA..", readLogFile(t, c))
}

// The request for more quota arrives long after the recall has started.
func TestWriterThatExtendsLayoutSurvivesLateRecall(t *testing.T) {
	t.Parallel()
	c, writer := startWriterOfSavedFile(t, time.Minute)
	writer.DelayReplies(c.MDSAddresses()...)
	calls := c.startConflictingWrite(writer)
	time.Sleep(replyDelay)
	calls.Go(func() error {
		_, err := writer.WriteAt([]byte("A"), 1<<32)
		return errors.Join(err, writer.Close())
	})
	time.Sleep(time.Second)
	writer.Restore(append(c.listDataAddresses(), c.MDSAddresses()...)...)
	require.NoError(t, calls.Wait())
	require.NoError(t, c.client.Truncate(c.newContext(), "log", 4))
	require.Equal(t, "BA..", readLogFile(t, c))
}

// The writer asks for its next grant only after that reply.
func TestWriterSurvivesLateReplyToLayoutReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: 3 * time.Second})
	host := c.NewScriptedClient("writer")
	writer := host.CreateFile("file", []byte("saved"))
	other := c.NewScriptedClient("other").OpenFile("file")
	writer.ReturnLayoutWithUnsavedWrites()
	requireLateGrant(t, host, writer, other)
}

// The writer is slow to ask for its first grant after the restart.
func TestWriterSurvivesLateRequestAfterRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: 3 * time.Second})
	host := c.NewScriptedClient("writer")
	writer := host.CreateFile("file", []byte("saved"))
	c.RestartMDS()
	host.Connect()
	other := c.NewScriptedClient("other").OpenFile("file")
	writer.ReclaimOpen()
	writer.DeclareUnsavedWrites()
	host.CompleteReclaim()
	requireLateGrant(t, host, writer, other)
}

// The commit covers only the writes that had finished at the restart.
func TestWriterSurvivesLateRequestAfterPartialCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: 3 * time.Second})
	host := c.NewScriptedClient("writer")
	writer := host.CreateFile("file", []byte("saved"))
	c.RestartMDS()
	host.Connect()
	writer.DeclareUnsavedWrites()
	host.CompleteReclaim()
	require.NoError(t, writer.TryCommitLayout(c.newContext(), 5))
	requireLateGrant(t, host, writer, c.NewScriptedClient("other").OpenFile("file"))
}

// The writer is between two grants at the restart, so nothing keeps its file in the memory of the MDS after its reclaim.
func TestWriterBetweenGrantsSurvivesLateRequestAfterRestart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: 3 * time.Second})
	host := c.NewScriptedClient("writer")
	writer := host.CreateFile("file", []byte("saved"))
	writer.ReportErrors(writer.Devices[0])
	writer.ReturnLayout()
	c.WaitUntilVerified()
	c.RestartMDS()
	host.Connect()
	writer.DeclareUnsavedWrites()
	host.CompleteReclaim()
	requireLateGrant(t, host, writer, c.NewScriptedClient("other").OpenFile("file"))
}

// requireLateGrant checks that the next grant stays reserved for writer while its host sends heartbeats for replyDelay.
func requireLateGrant(t *testing.T, host *harness.ScriptedClient, writer, other *harness.ScriptedFile) {
	deadline := time.Now().Add(replyDelay)
	var heartbeats errgroup.Group
	heartbeats.Go(func() (err error) {
		for ; err == nil && time.Now().Before(deadline.Add(replyDelay/2)); time.Sleep(100 * time.Millisecond) {
			err = host.Call(t.Context())
		}
		return err
	})
	for ; time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		require.True(t, harness.IsTemporary(other.TryGetLayout()), "the other client has the reserved grant")
	}
	require.NoError(t, heartbeats.Wait())
	writer.GetLayout()
}

// This is a documented limit; see journal/slow-client-loses-writes.md.
func TestUnsavedOverwriteFailsAfterStallLongerThanLease(t *testing.T) {
	t.Parallel()
	for name, stall := range map[string]func(*harness.Dialer, ...string){
		"requests": (*harness.Dialer).Delay,
		"replies":  (*harness.Dialer).DelayReplies,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, writer := startWriterOfSavedFile(t, 4*time.Second)
			stall(&writer.Dialer, c.MDSAddresses()...)
			require.NoError(t, c.startConflictingWrite(writer).Wait())
			harness.WaitUntil(t, "the lease has expired", func() bool { return c.GetStatus().ClientCount <= 1 })
			writer.Restore(append(c.listDataAddresses(), c.MDSAddresses()...)...)
			require.ErrorIs(t, writer.Close(), client.ErrDataLost)
			require.Equal(t, "B...", readLogFile(t, c))
		})
	}
}
