package fuse_test

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestDiskFreeShowsQuotaOfDirectory(t *testing.T) {
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, MountCount: 1})
	require.NoError(t, os.MkdirAll(c.getPath(0, "project/run"), 0o755))
	require.NoError(t, os.WriteFile(c.getPath(0, "project/run/reads"), generateData(1, 1<<20), 0o644))
	_, err := c.RunCommand("quota", "set", "/project", "--bytes", "8MiB", "--files", "10")
	require.NoError(t, err)
	var inside, outside unix.Statfs_t
	require.NoError(t, unix.Statfs(c.getPath(0, "project/run"), &inside))
	require.NoError(t, unix.Statfs(c.getPath(0), &outside))
	blockSize := uint64(inside.Frsize)
	require.Equal(t, []uint64{8 << 20, 7 << 20, 10, 7}, []uint64{inside.Blocks * blockSize, inside.Bavail * blockSize, inside.Files, inside.Ffree})
	require.Greater(t, outside.Blocks, inside.Blocks)
}
