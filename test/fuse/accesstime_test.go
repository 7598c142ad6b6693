package fuse_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/fuse/mountpoint"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// startMount runs a further mount of cluster. prefix is a command that runs its arguments.
func startMount(t *testing.T, cluster *mountedCluster, prefix []string, flags ...string) (mountPoint string) {
	mountPoint = t.TempDir()
	command := slices.Concat(prefix, []string{clustertest.GetExecutable(t), "mount", "--mds-address", strings.Join(cluster.MDSAddresses(), ","), mountPoint}, flags)
	startProgram(t, command[0], command[1:]...)
	waitUntil(t, "the mount is ready", func() bool { return mountpoint.IsMounted(mountPoint) })
	t.Cleanup(func() { require.NoError(t, mountpoint.Detach(mountPoint)) })
	return mountPoint
}

func readAccessTime(t *testing.T, path string) time.Time {
	var status syscall.Stat_t
	require.NoError(t, syscall.Lstat(path, &status))
	return time.Unix(status.Atim.Unix())
}

var oldAccessTime = time.Unix(1_500_000_000, 123)

func TestOnlyOrdinaryReadChangesAccessTime(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for name, test := range map[string]struct {
		mountPoint string
		flag       int
		isChanged  bool
	}{
		"ordinary":              {cluster.getPath(1), os.O_RDONLY, true},
		"O_NOATIME":             {cluster.getPath(1), os.O_RDONLY | syscall.O_NOATIME, false},
		"O_NOATIME with O_RDWR": {cluster.getPath(1), os.O_RDWR | syscall.O_NOATIME, false},
		"read-only mount":       {startMount(t, cluster, nil, "--read-only"), os.O_RDONLY, false},
		"noatime mount":         {startMount(t, cluster, nil, "--noatime"), os.O_RDONLY, false},
	} {
		path := cluster.getPath(0, name)
		writeFile(t, path, "content")
		require.NoError(t, os.Chtimes(path, oldAccessTime, time.Time{}))
		file := openFile(t, filepath.Join(test.mountPoint, name), test.flag)
		content, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		require.Equal(t, "content", string(content))
		require.Equal(t, test.isChanged, !readAccessTime(t, path).Equal(oldAccessTime), name)
	}
	cluster.WaitUntilVerified()
	output, err := cluster.RunCommand("verify", "/")
	require.NoError(t, err, output)
	path := cluster.getPath(1, "O_NOATIME")
	require.Equal(t, oldAccessTime, readAccessTime(t, path), "verify")
	readFile(t, path)
	require.NotEqual(t, oldAccessTime, readAccessTime(t, path), "an ordinary read after one with O_NOATIME")
}

func TestArchiveCopyKeepsAccessTimes(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	runCopy := func(source, target string) {
		output, err := cluster.RunCommand("cp", "-a", "-u", source, target)
		require.NoError(t, err, output)
	}
	source, exported := filepath.Join(t.TempDir(), "tree"), t.TempDir()
	require.NoError(t, os.Mkdir(source, 0o755))
	writeFile(t, source+"/file", "content")
	require.NoError(t, os.Chtimes(source+"/file", oldAccessTime, time.Time{}))
	imported := cluster.getPath(0, "tree/file")
	runCopy(source, "mirrorfs:/")
	require.Equal(t, oldAccessTime, readAccessTime(t, source+"/file"))
	require.Equal(t, oldAccessTime, readAccessTime(t, imported))
	runCopy("mirrorfs:/tree", exported)
	require.Equal(t, oldAccessTime, readAccessTime(t, exported+"/tree/file"))

	require.NoError(t, os.Chmod(source+"/file", 0o600))
	runCopy(source, "mirrorfs:/")
	require.NotEqual(t, oldAccessTime, readAccessTime(t, imported), "an update must not hide the read of a current file")
}
