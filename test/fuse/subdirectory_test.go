package fuse_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestSubdirectoryMountShowsOnlyItsTree(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for _, name := range []string{"first/work", "second"} {
		require.NoError(t, os.MkdirAll(cluster.getPath(0, "projects/a", name), 0o755))
	}
	mountPoint := startMount(t, cluster, nil, "--subdirectory", "/projects/a")
	writeFile(t, mountPoint+"/second/file", "content")
	require.Equal(t, "content", readFile(t, cluster.getPath(0, "projects/a/second/file")))
	require.NoDirExists(t, mountPoint+"/projects")
	work := openFile(t, mountPoint+"/first/work", os.O_RDONLY)
	defer work.Close()
	checkRelativePath := func(path string) error { return unix.Faccessat(int(work.Fd()), path, unix.F_OK, 0) }

	require.NoError(t, os.Rename(cluster.getPath(0, "projects/a"), cluster.getPath(0, "projects/b")))
	require.NoError(t, os.Rename(cluster.getPath(0, "projects/b/first/work"), cluster.getPath(0, "projects/b/second/work")))
	require.NoError(t, checkRelativePath("../file"), "the parent must follow a move within the mount")
	require.NoError(t, os.Rename(cluster.getPath(0, "projects/b/second/work"), cluster.getPath(0, "work")))
	require.ErrorIs(t, checkRelativePath("../projects"), syscall.ENOENT)

	for path, expectedMessage := range map[string]string{"/missing": "no such file", "/projects/b/second/file": "not a directory", "": "path is empty"} {
		output, err := cluster.RunCommand("mount", "--subdirectory", path, t.TempDir())
		require.Error(t, err)
		require.Contains(t, fmt.Sprint(output, err), expectedMessage)
	}
}
