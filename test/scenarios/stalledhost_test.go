package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// delayedRequestCount requests of a reader outlast both timeouts of a hole, because the MDS holds each for 2 s.
const delayedRequestCount = 3

// startRelayedWriter writes byte 0 of a new file.
func startRelayedWriter(t *testing.T, leasePeriod time.Duration) (c *harness.Cluster, host *harness.ScriptedClient, writer, other *harness.ScriptedFile) {
	t.Parallel()
	c = harness.StartRelayed(t, clustertest.Options{LeasePeriod: leasePeriod})
	host = c.NewScriptedLinuxClient("writer")
	writer, other = host.OpenFile("output"), c.NewScriptedClient("other").OpenFile("output")
	require.NoError(t, writer.TryWriteThroughMDS(0, []byte("x")))
	writer.CommitThroughMDS()
	return c, host, writer, other
}

func TestGrantRevealsNoHoleOfAStalledRelayedHost(t *testing.T) {
	_, host, writer, other := startRelayedWriter(t, 2*harness.Timeout)
	require.NoError(t, writer.TryWriteThroughMDS(2, []byte("x")))
	host.Disconnect()
	for range delayedRequestCount {
		require.ErrorIs(t, other.TryGetLayout(), nfs4.ErrLayoutTryLater)
		require.Equal(t, "x", string(other.ReadThroughMDS(kibibyte)))
	}
	host.Connect()
	require.NoError(t, writer.TryWriteThroughMDS(1, []byte("x")))
	other.GetLayout()
	require.Equal(t, "xxx", string(other.ReadThroughMDS(kibibyte)))
}

func TestHoleOfARelayedHostBlocksNoGrantAfterItsLease(t *testing.T) {
	_, host, writer, other := startRelayedWriter(t, 10*time.Second)
	require.NoError(t, writer.TryWriteThroughMDS(2, []byte("x")))
	host.Disconnect()
	other.GetLayout()
	requireSize(t, 3, other)
}

// Of two concurrent appenders on a mount with sync, the second has saved its write.
func TestSizeCoversNoPendingHoleOfAStalledRelayedHost(t *testing.T) {
	c, host, writer, other := startRelayedWriter(t, 2*harness.Timeout)
	startTime := time.Now()
	writer.SaveThroughMDS(2, []byte("x"))
	host.Disconnect()
	if elapsed := time.Since(startTime); elapsed > coverage.FillTimeout/2 {
		t.Skipf("the host has run for up to %s beside the hole, which can make the file sparse", elapsed)
	}
	for range delayedRequestCount {
		require.ErrorIs(t, other.TryGetSize(), nfs4.ErrDelay)
	}
	for entry, err := range c.NewClient(client.Options{}).ReadDir(t.Context(), "/") {
		require.NoError(t, err)
		require.EqualValues(t, 1, entry.Attributes.Size)
	}
	host.Connect()
	writer.SaveThroughMDS(1, []byte("x"))
	requireSize(t, 3, other)
	require.Equal(t, "xxx", string(other.ReadThroughMDS(kibibyte)))
}
