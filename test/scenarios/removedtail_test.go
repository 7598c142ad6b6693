package scenarios

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Both mirrors acknowledge an append of a client that is cut off, and one of them then stops. The MDS
// cannot tell whether it has the append, which must therefore not be read from the other one alone.
func TestWriterLearnsOfTheRemovalOfItsAcknowledgedAppend(t *testing.T) {
	t.Parallel()
	for name, hasOtherWriter := range map[string]bool{"consecutive grant": false, "another writer": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
			writer.saveString("saved,")
			writer.Block(c.MDSAddresses()...)
			address := c.getNode("ds0").NFSAddress
			writer.Delay(address)
			writer.writeString("unsaved,")
			harness.WaitUntil(t, "the append is sent", func() bool { return writer.CountDelayedBytes(address) > 0 })
			writer.Restore(address)
			time.Sleep(backgroundWriteTimeout) // The results are the same if the replies take longer.
			require.NoError(t, c.KillNode("ds1"))
			require.NoError(t, c.Admin().EvictClient(t.Context(), "writer"))

			// The lock waits until the content is decided.
			reader, err := c.client.Open(t.Context(), "log")
			require.NoError(t, err)
			require.NoError(t, reader.Lock(t.Context(), client.Lock{Owner: 1, Type: client.ReadLock}))
			require.NoError(t, reader.Close())
			require.Equal(t, "saved,", readLogFile(t, c))

			require.NoError(t, c.StartNode("ds1"))
			expected := "saved,unsaved,"
			var expectedErr error
			if hasOtherWriter {
				other := newLogWriter(t, c, "", os.O_WRONLY|os.O_APPEND)
				other.writeString("another writer,")
				require.NoError(t, other.Close())
				expected = "saved,another writer,"
				expectedErr = syscall.EIO
			}
			writer.Restore(c.MDSAddresses()...)
			require.ErrorIs(t, writer.Close(), expectedErr)
			c.requireIntact(contentByPath{"log": []byte(expected)})
		})
	}
}
