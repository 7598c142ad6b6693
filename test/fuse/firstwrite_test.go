package fuse_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// With the old size, a fill of the last page would wait for the write's inode lock, and the write for that page.
func TestFirstWriteStartsWithTheSizeAfterAnotherHostsTruncate(t *testing.T) {
	const originalSize, truncatedSize = 20000, 5000
	c := startCluster(t, clustertest.Options{})
	writeFile(t, c.getPath(0, "file"), strings.Repeat("h", originalSize))
	other := openFile(t, c.getPath(0, "file"), os.O_WRONLY)
	file := openFile(t, c.getPath(1, "file"), os.O_RDWR)
	_, err := file.ReadAt(make([]byte, originalSize), 0)
	require.NoError(t, err)
	getKernelSize := func() uint64 {
		var status unix.Statx_t
		require.NoError(t, unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
		return status.Size
	}

	require.NoError(t, other.Truncate(truncatedSize))
	_, err = file.WriteAt([]byte("w"), 0)
	require.NoError(t, err)
	require.EqualValues(t, truncatedSize, getKernelSize())
}
