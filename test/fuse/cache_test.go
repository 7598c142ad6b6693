package fuse_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestResumedMountSeesChangesMadeDuringItsPause(t *testing.T) {
	// A child process of another test would wait for the paused mount to flush an inherited descriptor.
	cluster := startSerialCluster(t, clustertest.Options{})
	require.NoError(t, os.Mkdir(cluster.getPath(0, "current"), 0o755))
	for version := range 6 {
		content := strings.Repeat("x", version)
		marker := fmt.Sprint("marker", version)
		require.NoFileExists(t, cluster.getPath(1, "current", marker))

		require.NoError(t, cluster.PauseNode("mount1"))
		if version%3 == 2 {
			cluster.RestartNode("mds0")
		}
		if version%2 == 1 {
			require.NoError(t, os.Rename(cluster.getPath(0, "current"), cluster.getPath(0, fmt.Sprint(version))))
			require.NoError(t, os.Mkdir(cluster.getPath(0, "current"), 0o755))
		}
		writeFile(t, cluster.getPath(0, "current", "file"), content)
		writeFile(t, cluster.getPath(0, "current", marker), "")
		require.NoError(t, cluster.ResumeNode("mount1"))

		require.Equal(t, content, readFile(t, cluster.getPath(1, "current", "file")))
		require.FileExists(t, cluster.getPath(1, "current", marker))
		listDirectory := func(mountIndex int) string {
			return runProgram(t, "ls", "-li", "--full-time", cluster.getPath(mountIndex, "current"))
		}
		require.Equal(t, listDirectory(0), listDirectory(1))
	}
}

// These calls reach their node without a lookup, so only the kernel's own attributes can be stale.
func TestStatWithoutLookupSeesChangeOfAnotherHost(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "")
	require.NoError(t, os.Mkdir(cluster.getPath(0, "directory"), 0o755))
	for name, relativePath := range map[string]string{"file": "", "directory": ".", ".": "directory/.."} {
		opened, err := os.Open(cluster.getPath(1, name))
		require.NoError(t, err)
		defer opened.Close()
		for seconds := range int64(50) {
			require.NoError(t, os.Chtimes(cluster.getPath(0, name), time.Time{}, time.Unix(seconds, 0)))
			var status unix.Stat_t
			require.NoError(t, unix.Fstatat(int(opened.Fd()), relativePath, &status, unix.AT_EMPTY_PATH))
			require.Equal(t, seconds, status.Mtim.Sec, "mtime of %q", name)
			// A lookup gives the kernel new attributes just before the next change.
			require.NoError(t, unix.Stat(cluster.getPath(1, name), &status))
		}
	}
}

// The kernel sends no OPEN for these descriptors, only a request whose reply has attributes.
func TestStatAfterCreateOrPathOpenSeesChangeOfAnotherHost(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for index := range 50 {
		name := fmt.Sprint("file", index)
		for seconds, flags := range []int{unix.O_CREAT, unix.O_PATH} {
			opened, err := os.OpenFile(cluster.getPath(1, name), flags, 0o644)
			require.NoError(t, err)
			require.NoError(t, os.Chtimes(cluster.getPath(0, name), time.Time{}, time.Unix(int64(seconds), 0)))
			info, err := opened.Stat()
			require.NoError(t, errors.Join(err, opened.Close()))
			require.EqualValues(t, seconds, info.ModTime().Unix(), "mtime after an open with flags %#x", flags)
		}
	}
}
