package scenarios

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestWriteSavedDuringRepairSurvivesLossOfCompleteMirror(t *testing.T) {
	t.Parallel()
	const size = 64 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.saveFiles(contentByPath{"log": generateData(1, size)})
	c.WaitUntilVerified()
	disk := c.attachFaultyDisk(c.addDataServer())
	disk.limitWriteRate(slowCopyBytesPerSecond)
	c.destroyDataServer("ds0")
	file, err := c.NewClient(client.Options{}).OpenFile(c.newContext(), "log", os.O_WRONLY, 0)
	require.NoError(t, err)
	const offset = size - 100
	expected := append(generateData(2, 5000), make([]byte, 9000)...)
	_, err = file.WriteAt(expected, offset)
	require.NoError(t, errors.Join(err, file.Close()))
	c.destroyDataServer("ds1")
	disk.removeLimits()
	c.addDataServer()

	reader, err := c.client.Open(c.newContext(), "log")
	require.NoError(t, err)
	actual := make([]byte, len(expected))
	_, err = reader.ReadAtContext(c.newContext(), actual, offset)
	require.NoError(t, err)
	harness.RequireEqualBytes(t, expected, actual, "the saved write")
	_, err = reader.ReadAtContext(c.newContext(), actual, offset-1)
	require.ErrorIs(t, err, syscall.EIO)
}

func TestFileWithoutRemainingMirrorGivesEIOAndCanBeReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	file, err := c.NewClient(client.Options{}).Create(c.newContext(), "file")
	require.NoError(t, err)
	_, err = file.Write([]byte("lost"))
	require.NoError(t, errors.Join(err, file.Sync()))
	servers := c.listMirrorServers("file")
	c.applyToNodes(c.PauseNode, servers...)
	for _, server := range servers {
		c.destroyDataServer(server)
	}

	_, err = c.client.ReadFile(c.newContext(), "file")
	require.ErrorIs(t, err, syscall.EIO)
	_, err = file.WriteContext(c.newContext(), []byte("more"))
	require.ErrorIs(t, errors.Join(err, file.CloseContext(c.newContext())), syscall.EIO)
	files := contentByPath{"file": []byte("recomputed")}
	c.saveFiles(files)
	c.requireIntact(files)
}
