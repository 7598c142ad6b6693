package scenarios

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// startWriterBeyondGrace returns a cut-off writer that has saved "....", has accepted "A" at offset 3, and has missed its grace period.
func startWriterBeyondGrace(t *testing.T) (*cluster, *logWriter) {
	c := startCluster(t, clustertest.Options{DataServerCount: 2, LeasePeriod: shortLeasePeriod, GracePeriod: shortLeasePeriod})
	writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
	writer.saveString("....")
	c.applyToNodes(c.KillNode, "mds0")
	writer.Block(c.MDSAddresses()...)
	writer.Delay(c.listDataAddresses()...)
	_, err := writer.WriteAt([]byte("A"), 3)
	require.NoError(t, err)
	c.startNodes("mds0")
	harness.WaitUntil(t, "the grace period has ended", func() bool { return !c.GetStatus().Grace.IsActive })
	c.WaitUntilVerified()
	return c, writer
}

func TestOverwriteSurvivesGraceExpiryAndLinuxWriter(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		linuxOffset     uint64
		expectedContent string
		expectedError   error
	}{
		"other bytes": {linuxOffset: 0, expectedContent: "B..A"},
		"same byte":   {linuxOffset: 3, expectedContent: "...B", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, writer := startWriterBeyondGrace(t)
			other := c.NewScriptedLinuxClient("other").OpenFile("log")
			_, err := other.TryGetFlushLayout()
			require.ErrorIs(t, err, nfs4.ErrLayoutUnavailable)
			harness.WaitUntil(t, "the Linux host has written", func() bool { return other.TryWriteThroughMDS(test.linuxOffset, []byte("B")) == nil })
			other.CommitThroughMDS()
			other.Close()
			writer.Restore(append(c.listDataAddresses(), c.MDSAddresses()...)...)
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}
