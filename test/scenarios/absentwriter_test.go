package scenarios

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestCutOffWriterKeepsOverwriteThatConflictsWithNothing(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		otherOffsets    []int64
		restartsMDS     bool
		expectedContent string
		expectedError   error
	}{
		"adjacent bytes": {otherOffsets: []int64{0, 3}, expectedContent: "BAAB"},
		"MDS restart":    {otherOffsets: []int64{3}, restartsMDS: true, expectedContent: ".AAB"},
		"first byte":     {otherOffsets: []int64{1}, restartsMDS: true, expectedContent: ".B..", expectedError: client.ErrDataLost},
		"last byte":      {otherOffsets: []int64{2, 0}, expectedContent: "B.B.", expectedError: client.ErrDataLost},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			writer := newLogWriter(t, c, "writer", os.O_WRONLY|os.O_CREATE)
			writer.saveString("....")
			writer.Block(c.MDSAddresses()...)
			for _, offset := range test.otherOffsets {
				c.overwriteLog(c.client, "B", offset)
			}
			_, err := writer.WriteAt([]byte("AA"), 1)
			require.NoError(t, err)
			if test.restartsMDS {
				c.WaitUntilVerified()
				c.applyToNodes(c.KillNode, "mds0")
				c.startNodes("mds0")
			}
			writer.Restore(c.MDSAddresses()...)
			require.ErrorIs(t, writer.Close(), test.expectedError)
			require.Equal(t, test.expectedContent, readLogFile(t, c))
		})
	}
}
