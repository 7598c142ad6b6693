package fuse_test

import (
	"errors"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// transferFile returns the start of a file through sendfile, which sends no request for a cached page.
func transferFile(t *testing.T, file *os.File) (string, error) {
	output, input, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	defer input.Close()
	content := make([]byte, os.Getpagesize())
	count, err := unix.Sendfile(int(input.Fd()), int(file.Fd()), new(int64), len(content))
	if count > 0 {
		count, err = output.Read(content)
	}
	return string(content[:max(count, 0)]), err
}

func TestIdleDescriptorRegainsItsSizeAfterOutage(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const content = "unchanged content"
	writeFile(t, cluster.getPath(1, "file"), content)
	descriptor := int(openFile(t, cluster.getPath(0, "file"), os.O_RDONLY).Fd())
	hasRealSize := func() bool {
		count, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // That is FIONREAD.
		require.NoError(t, err)
		require.Equal(t, len(content), count)
		var status unix.Statx_t
		require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status))
		return status.Size == uint64(len(content))
	}

	require.NoError(t, cluster.PauseNode("mds0"))
	resumeServer := sync.OnceFunc(func() { require.NoError(t, cluster.ResumeNode("mds0")) })
	defer resumeServer()
	waitUntil(t, "the guard has revoked the file", func() bool { return !hasRealSize() })
	require.False(t, hasRealSize())
	resumeServer()
	waitUntil(t, "the kernel has the real size", hasRealSize)
}

func TestTransferReportsLostLock(t *testing.T) {
	// A child process of another test would wait for the paused mount to flush an inherited descriptor.
	cluster := startSerialCluster(t, clustertest.Options{LeasePeriod: 3 * time.Second})
	writeFile(t, cluster.getPath(0, "file"), "---")
	lost, successor := cluster.openOnBothHosts("file")
	require.NoError(t, lockKinds[0].tryLock(lost))
	// After a store, a push must read the file to find the changed pages.
	copy(mapFile(t, lost, 3, readWriteProtection), "old")
	require.NoError(t, lost.Sync())
	requireTransfer := func(file *os.File, expected string) {
		t.Helper()
		content, err := transferFile(t, file)
		require.NoError(t, err)
		require.Equal(t, expected, content)
	}
	overwriteFile := func(content string) {
		_, err := successor.WriteAt([]byte(content), 0)
		require.NoError(t, errors.Join(err, successor.Sync()))
	}
	isLossReported := func() bool {
		_, err := transferFile(t, lost)
		return errors.Is(err, syscall.EIO)
	}
	requireTransfer(lost, "old")

	require.NoError(t, cluster.PauseNode("mount0"))
	lockErr := lockKinds[0].lock(successor)
	require.NoError(t, cluster.ResumeNode("mount0"))
	require.NoError(t, lockErr)
	overwriteFile("one")
	waitUntil(t, "sendfile gives EIO", isLossReported)

	later := openFile(t, cluster.getPath(0, "file"), os.O_RDONLY)
	requireTransfer(later, "one")
	overwriteFile("two")
	requireTransfer(later, "two")
	_ = later.Close() // It reports the loss of the process's lock.
	waitUntil(t, "sendfile gives EIO after the last valid descriptor is closed", isLossReported)
}
