package fuse_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestCopyFileRangeSharesTheBlocksOfAWholeFile(t *testing.T) {
	const size, partLength = 4 << 20, 2 << 20
	cluster := startCluster(t, clustertest.Options{})
	content := strings.Repeat("0123456789abcdef", size/16)
	source, err := os.Create(cluster.getPath(0, "source"))
	require.NoError(t, err)
	defer source.Close()
	_, err = source.WriteString(content)
	require.NoError(t, err)

	for name, length := range map[string]int{"whole": size, "part": partLength} {
		target, err := os.Create(cluster.getPath(0, name))
		require.NoError(t, err)
		count, err := unix.CopyFileRange(int(source.Fd()), new(int64), int(target.Fd()), nil, length, 0)
		require.NoError(t, err)
		require.Equal(t, length, count)
		_, err = target.WriteString("appended")
		require.NoError(t, err)
		require.NoError(t, target.Close())
		for mountIndex := range 2 {
			actual, err := os.ReadFile(cluster.getPath(mountIndex, name))
			require.NoError(t, err)
			require.True(t, string(actual) == content[:length]+"appended", "%s differs on mount %d", name, mountIndex)
		}
	}
	require.NoError(t, source.Sync())
	harness.WaitUntil(t, "only the part and the appended blocks take space", func() bool {
		status, err := cluster.Admin().GetStatus(t.Context())
		require.NoError(t, err)
		var liveBytes uint64
		for _, server := range status.DataServers {
			liveBytes += server.LiveBytes
		}
		return liveBytes == 2*(size+partLength+2*4096)
	})
}
