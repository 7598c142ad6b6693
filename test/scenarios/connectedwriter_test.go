package scenarios

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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
