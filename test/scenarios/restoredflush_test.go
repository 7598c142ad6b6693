package scenarios

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// This is the present result of an open issue: the flush has been repeated, so no alert would be right.
func TestRestoreReportsRepeatedLinuxFlushAsLost(t *testing.T) {
	c, writer, _ := startLinuxFlush(t)
	writer.ReturnLayoutWithStatistics(flushBytes, 0)
	require.Equal(t, 1, c.GetStatus().InterruptedFlushCount)
	backupPath := filepath.Join(t.TempDir(), "backup")
	_, err := c.RunCommand("backup", backupPath)
	require.NoError(t, err)

	content := generateData(1, flushBytes)
	writer.GetLayout()
	writer.SaveData(0, content)
	writer.ReturnLayoutWithStatistics(flushBytes, flushBytes)
	writer.Close()
	require.Empty(t, c.GetStatus().InterruptedFlushes)

	require.NoError(t, c.KillNode("mds0"))
	for _, node := range c.Nodes() {
		if node.Name == "mds0" {
			require.NoError(t, os.RemoveAll(node.Directory))
		}
	}
	_, err = c.RunCommand("restore", backupPath)
	require.NoError(t, err)
	require.NoError(t, c.StartNode("mds0"))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	harness.WaitUntil(t, "the flush counts as lost", func() bool { return c.GetStatus().LostFlushCount == 1 })
	restored, err := c.NewClient(client.Options{}).ReadFile(t.Context(), "/output")
	require.NoError(t, err)
	require.Equal(t, content, restored)
}
