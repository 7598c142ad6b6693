package fuse_test

import (
	"fmt"
	"os"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestRenameOfOneNameSucceedsOnOneHost(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	createFile := func(path string) error { return os.WriteFile(path, nil, 0o644) }
	createDirectory := func(path string) error { return os.Mkdir(path, 0o755) }
	for name, test := range map[string]struct {
		create              func(path string) error
		isListed, hasTarget bool
	}{
		"file":              {create: createFile},
		"listed file":       {create: createFile, isListed: true},
		"existing target":   {create: createFile, hasTarget: true},
		"directory":         {create: createDirectory},
		"listed directory":  {create: createDirectory, isListed: true},
		"replaced and seen": {create: createFile, isListed: true, hasTarget: true},
	} {
		t.Run(name, func(t *testing.T) {
			require.NoError(t, createDirectory(cluster.getPath(0, name)))
			var errs [2]error
			var directories [2]*os.File
			for index := range directories {
				directories[index] = openFile(t, cluster.getPath(index, name), os.O_RDONLY)
			}
			for round := range 100 {
				source, target := fmt.Sprint("pending", round), fmt.Sprint("running", round)
				require.NoError(t, test.create(cluster.getPath(0, name, source)))
				if test.hasTarget {
					require.NoError(t, test.create(cluster.getPath(0, name, target)))
				}
				var renames sync.WaitGroup
				for index, directory := range directories {
					renames.Go(func() {
						if test.isListed {
							listWithAttributes(cluster.getPath(index, name))
						}
						errs[index] = unix.Renameat(int(directory.Fd()), source, int(directory.Fd()), target)
					})
				}
				renames.Wait()
				require.ElementsMatch(t, []error{nil, unix.ENOENT}, errs, "round %d", round)
				require.NoError(t, os.Remove(cluster.getPath(0, name, target)))
			}
		})
	}
}

// listWithAttributes ignores errors, because another host renames the entries meanwhile.
func listWithAttributes(path string) {
	entries, _ := os.ReadDir(path)
	for _, entry := range entries {
		_, _ = entry.Info()
	}
}

func TestHostsRotateOneLogInTurn(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	names := []string{"log.3", "log.2", "log.1", "log"}
	for _, name := range names {
		writeFile(t, cluster.getPath(0, name), "")
	}
	for round := range 100 {
		host := round % 2
		listWithAttributes(cluster.getPath(1-host, "."))
		for index, name := range names[1:] {
			require.NoError(t, unix.Rename(cluster.getPath(host, name), cluster.getPath(host, names[index])), "round %d", round)
		}
		writeFile(t, cluster.getPath(host, "log"), fmt.Sprint(round))
	}
	require.Equal(t, "96", readFile(t, cluster.getPath(0, "log.3")))
}

func TestRenameBetweenHardLinksKeepsBoth(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	first, second := cluster.getPath(0, "first"), cluster.getPath(0, "second")
	writeFile(t, first, "content")
	require.NoError(t, os.Link(first, second))
	for range 3 {
		listWithAttributes(cluster.getPath(0, "."))
		require.NoError(t, unix.Rename(first, second))
		require.ErrorIs(t, unix.Renameat2(unix.AT_FDCWD, first, unix.AT_FDCWD, second, unix.RENAME_NOREPLACE), unix.EEXIST)
		for _, path := range []string{first, second} {
			require.Equal(t, "content", readFile(t, path))
			require.EqualValues(t, 2, statFile(t, path).Nlink)
		}
	}
}
