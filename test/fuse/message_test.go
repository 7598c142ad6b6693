package fuse_test

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// The connection sizes the buffer of each reply by its opcode.
func TestLargestMessagesArriveWhole(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const maxXattrBufferSize, transferSize = 64 << 10, 3<<20 + 1
	data := generateData(1, transferSize)
	require.NoError(t, os.WriteFile(cluster.getPath(0, "file"), data, 0o644))
	buffer := make([]byte, transferSize)
	_, err := openFile(t, cluster.getPath(1, "file"), os.O_RDONLY|syscall.O_DIRECT).ReadAt(buffer, 0)
	require.NoError(t, err)
	require.True(t, string(data) == string(buffer), "the direct read differs from the write")

	target := strings.Repeat("t", unix.PathMax-1)
	require.NoError(t, os.Symlink(target, cluster.getPath(0, "link")))
	actualTarget, err := os.Readlink(cluster.getPath(1, "link"))
	require.NoError(t, err)
	require.Equal(t, target, actualTarget)

	const nameCount, nameSize, valueSize = 20, 255, 8 << 10
	makeName := func(index int) string { return fmt.Sprintf("user.%0*d", nameSize-len("user."), index) }
	for index := range nameCount {
		require.NoError(t, unix.Setxattr(cluster.getPath(0, "file"), makeName(index), nil, 0))
	}
	require.NoError(t, unix.Setxattr(cluster.getPath(0, "file"), makeName(0), data[:valueSize], 0))
	size, err := unix.Getxattr(cluster.getPath(1, "file"), makeName(0), buffer[:maxXattrBufferSize])
	require.NoError(t, err)
	require.Equal(t, data[:valueSize], buffer[:size])
	size, err = unix.Listxattr(cluster.getPath(1, "file"), buffer[:maxXattrBufferSize])
	require.NoError(t, err)
	require.Equal(t, nameCount*(nameSize+1), size)
}
