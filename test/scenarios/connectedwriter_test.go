package scenarios

import (
	"cmp"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The append hangs on one mirror. The writer's fifth drain lasts 1.6 s, which exceeds the recall timeout.
func TestWriterThatAnswersRecallKeepsNextGrantAfterRecallTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: time.Second})
	writer := newLogWriter(t, c, "writer", logAppendFlags)
	address := c.getNode("ds0").NFSAddress
	writer.saveString("saved\n")
	writer.Delay(address)
	writer.writeString("hung\n")
	var writers errgroup.Group
	writers.Go(writer.Close)
	harness.WaitUntil(t, "the append is in flight", func() bool { return writer.CountDelayedBytes(address) > 0 })
	writers.Go(func() error {
		file, err := c.client.OpenFile(t.Context(), "log", logAppendFlags|os.O_SYNC, 0o644)
		if err == nil {
			_, err = file.Write([]byte("other\n"))
		}
		return err
	})
	time.Sleep(4 * time.Second)
	writer.Restore(address)
	require.NoError(t, writers.Wait())
	require.Equal(t, "saved\nhung\nother\n", readLogFile(t, c))
}

// The writer returns its layout with unsaved writes, and is silent for longer than the timeout of an idle writer.
func TestWriterWithUnsavedWritesKeepsNextGrantForRecallTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, RecallTimeout: time.Hour})
	writer := c.NewScriptedClient("writer").CreateFile("file", []byte("saved"))
	other := c.NewScriptedClient("other").OpenFile("file")
	writer.ReturnLayoutWithUnsavedWrites()
	for deadline := time.Now().Add(recovery.DefaultTiming.ReservationTimeout + observationPeriod); time.Now().Before(deadline); {
		err := other.TryGetLayout()
		require.True(t, harness.IsTemporary(err), "the other client's LAYOUTGET has the result %v", err)
		time.Sleep(50 * time.Millisecond)
	}
	writer.GetLayout()
}

// The recall is lost in a follower that has fallen silent, and the writer needs longer than the recall timeout to leave it.
func TestWriterBehindSilentFollowerSurvivesShortRecallTimeout(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, MDSMemberCount: 3, RecallTimeout: 100 * time.Millisecond})
	var followers []string
	var silentName string
	for _, member := range c.GetStatus().Members {
		if member.State != admin.MemberLeader {
			followers, silentName = append(followers, member.NFSAddress), cmp.Or(silentName, member.Name)
		}
	}
	var dialer harness.Dialer
	dialer.Block(followers[1])
	writer, err := client.Dial(c.newContext(), followers, client.Options{DialContext: dialer.DialContext})
	require.NoError(t, err)
	defer writer.Abort()
	file, err := writer.Create(c.newContext(), "log")
	require.NoError(t, err)
	c.writeAndSync(file, "....")
	other, err := client.Dial(c.newContext(), followers[1:], client.Options{})
	require.NoError(t, err)
	defer other.Abort()

	dialer.Restore(followers[1])
	c.applyToNodes(c.PauseNode, silentName)
	_, err = file.WriteAt([]byte("A"), 0)
	require.NoError(t, err)
	c.overwriteLog(other, "B", 3)
	require.NoError(t, file.Close())
	require.Equal(t, "A..B", readLogFile(t, c))
}

func (c *cluster) overwriteLog(writer *client.Client, text string, offset int64) {
	c.t.Helper()
	file, err := writer.OpenFile(c.newContext(), "log", os.O_WRONLY, 0)
	require.NoError(c.t, err)
	_, err = file.WriteAtContext(c.newContext(), []byte(text), offset)
	require.NoError(c.t, errors.Join(err, file.CloseContext(c.newContext())))
}
