package fuse_test

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestDirectoryInUseFollowsRenameByOtherHost(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for name, useOldName := range map[string]func(t *testing.T, local, remote string){
		"Missing": func(t *testing.T, local, _ string) { require.NoDirExists(t, local) },
		"Created": func(t *testing.T, local, _ string) { require.NoError(t, os.Mkdir(local, 0o755)) },
		"Replaced": func(t *testing.T, local, remote string) {
			require.NoError(t, os.Mkdir(remote, 0o755))
			require.DirExists(t, local)
		},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, os.MkdirAll(cluster.getPath(0, name, "first", "task"), 0o755))
			directory := openFile(t, cluster.getPath(0, name, "first", "task"), os.O_RDONLY)
			require.NoError(t, os.Rename(cluster.getPath(0, name, "first"), cluster.getPath(0, name, "old")))
			require.NoError(t, os.Mkdir(cluster.getPath(1, name, "archive"), 0o755))
			require.NoError(t, os.Rename(cluster.getPath(1, name, "old"), cluster.getPath(1, name, "archive", "new")))
			useOldName(t, cluster.getPath(0, name, "old"), cluster.getPath(1, name, "old"))
			// The kernel builds this path as it does the result of getcwd.
			waitUntil(t, "the directory has its new path", func() bool {
				path, err := os.Readlink(fmt.Sprint("/proc/self/fd/", directory.Fd()))
				require.NoError(t, err)
				return path == cluster.getPath(0, name, "archive", "new", "task")
			})
		})
	}
}

func TestRemovedDirectoryBehavesAsOnLocalDisk(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for removerIndex := range 2 {
		require.NoError(t, os.Mkdir(cluster.getPath(0, "directory"), 0o755))
		descriptor := int(openFile(t, cluster.getPath(0, "directory"), os.O_RDONLY).Fd())
		require.NoError(t, os.Remove(cluster.getPath(removerIndex, "directory")))
		var status unix.Statx_t
		require.NoError(t, unix.Statx(descriptor, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_NLINK, &status))
		require.Zero(t, status.Nlink)
		_, err := unix.Getdents(descriptor, make([]byte, 4096))
		require.ErrorIs(t, err, syscall.ENOENT)
		require.ErrorIs(t, unix.Mkdirat(descriptor, "child", 0o755), syscall.ENOENT)
	}
}

func TestRacesBetweenHostsGiveOnlyLocalErrors(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	openAndClose := func(path string, flags int) error {
		descriptor, err := unix.Open(path, flags|unix.O_CLOEXEC, 0o644)
		if err != nil {
			return err
		}
		return unix.Close(descriptor)
	}
	calls := []func(directory string) error{
		func(directory string) error { return unix.Mkdir(directory, 0o755) },
		unix.Rmdir,
		func(directory string) error { return unix.Chmod(directory, 0o755) },
		func(directory string) error {
			return openAndClose(directory+"/a", unix.O_CREAT|unix.O_TRUNC|unix.O_WRONLY)
		},
		func(directory string) error { return openAndClose(directory+"/b", unix.O_RDONLY) },
		func(directory string) error { return unix.Rename(directory+"/a", directory+"/b") },
		func(directory string) error { return unix.Link(directory+"/a", directory+"/b") },
		func(directory string) error { return unix.Unlink(directory + "/a") },
		func(directory string) error { return unix.Unlink(directory + "/b") },
		func(directory string) error { return unix.Truncate(directory+"/a", 1) },
		func(directory string) error { return unix.Chmod(directory+"/b", 0o600) },
		func(directory string) error { return unix.Setxattr(directory+"/a", "user.name", nil, 0) },
		func(directory string) error { return unix.Stat(directory+"/b", new(unix.Stat_t)) },
	}
	localResults := []error{nil, unix.ENOENT, unix.EEXIST, unix.ENOTEMPTY}
	choices := generateData(1, 6000)
	runConcurrently(t, len(choices), 8, func(index int) error {
		callIndex := int(choices[index]) % len(calls)
		if err := calls[callIndex](cluster.getPath(index%2, "directory")); !slices.Contains(localResults, err) {
			return fmt.Errorf("call %d: %w", callIndex, err)
		}
		return nil
	})
}
