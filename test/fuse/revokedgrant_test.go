package fuse_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// A mount keeps its pages through the versions under its own write grant, which it can lose during a pause.
func TestLockRefreshesMappingAfterRevokedGrant(t *testing.T) {
	// A child process of another test would wait for the paused mount to flush an inherited descriptor.
	cluster := startSerialCluster(t, clustertest.Options{})
	file := openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_RDWR|os.O_SYNC)
	_, err := file.WriteString("old")
	require.NoError(t, err)
	mapping := mapFile(t, file, 3, readWriteProtection)
	for _, content := range []string{"one", "two"} {
		_, err = file.WriteAt([]byte("own"), 0)
		require.NoError(t, err)
		require.Equal(t, "own", string(mapping))

		require.NoError(t, cluster.PauseNode("mount0"))
		writer := openFile(t, cluster.getPath(1, "file"), os.O_WRONLY)
		_, err = writer.WriteString(content)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		require.NoError(t, cluster.ResumeNode("mount0"))

		if content == "two" {
			_, err = os.ReadDir(cluster.getPath(0))
			require.NoError(t, err)
		}
		require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
		require.Equal(t, content, string(mapping))
		require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_UN))
	}
}
