package scenarios

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The reader's size from before the truncate covers an append that has no LAYOUTCOMMIT.
func TestReadAfterTruncateReturnsNoUncommittedAppend(t *testing.T) {
	t.Parallel()
	for name, isRecallLost := range map[string]bool{"recall is delivered": false, "recall is lost": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			writer := newLogWriter(t, c, "writer", logAppendFlags)
			writer.saveString("old1old2old3")
			var dialer harness.Dialer
			reader, err := c.NewClient(client.Options{DialContext: dialer.DialContext}).Open(c.newContext(), "log")
			require.NoError(t, err)
			buffer := make([]byte, 12)
			_, err = reader.ReadAt(buffer, 0)
			require.NoError(t, err)

			if isRecallLost {
				dialer.Block(c.MDSAddresses()...)
			}
			require.NoError(t, writer.Truncate(4))
			require.NoError(t, writer.Close())
			appender := newLogWriter(t, c, "appender", logAppendFlags)
			appender.saveString("new2")
			observer := c.NewScriptedClient("mirror observer").OpenFile("log")
			observer.GetReadLayout()
			appender.Delay(c.MDSAddresses()...)
			appender.writeString("new3")
			harness.WaitUntil(t, "the append reaches the mirror", func() bool {
				return string(c.ReadMirror(observer.Mirrors[0])) == "old1new2new3"
			})

			time.AfterFunc(observationPeriod, func() { dialer.Restore(c.MDSAddresses()...) })
			count, err := reader.ReadAtContext(c.newContext(), buffer, 0)
			appender.Restore(c.MDSAddresses()...)
			require.Equal(t, "old1new2", string(buffer[:count]))
			require.ErrorIs(t, err, io.EOF)

			require.NoError(t, appender.Close())
			_, err = reader.ReadAtContext(c.newContext(), buffer, 0)
			require.NoError(t, err)
			require.Equal(t, "old1new2new3", string(buffer))
		})
	}
}
