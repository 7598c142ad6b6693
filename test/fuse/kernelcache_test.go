package fuse_test

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var renameCount = flag.Int("rename-count", 12, "number of renames beside busy walkers")

// describePaths returns the result of a stat of each path that the changes below can affect.
func describePaths(root string) (descriptions []string) {
	for _, path := range []string{"a", "a/b", "a/b/file", "a/b/other", "a/b/new", "a/c", "a/c/file", "a/empty"} {
		if info, err := os.Lstat(filepath.Join(root, path)); err == nil {
			descriptions = append(descriptions, fmt.Sprintln(path, info.Mode(), info.Size(), info.ModTime()))
		} else {
			descriptions = append(descriptions, strings.ReplaceAll(err.Error(), root, ""))
		}
	}
	return descriptions
}

// Each change follows a listing and a walk so closely that the kernel still has their entries and attributes.
func TestPathsInKernelCacheShowEachChange(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const observerIndex, otherIndex = 1, 0
	type change func(root, otherRoot string) error
	renamePath := func(oldPath, newPath string) change {
		return func(root, _ string) error { return os.Rename(root+oldPath, root+newPath) }
	}
	changeByName := map[string]change{
		"rename a directory":  renamePath("/a/b", "/a/c"),
		"replace a directory": func(root, _ string) error { return syscall.Rename(root+"/a/b", root+"/a/empty") },
		"rename a file":       renamePath("/a/b/file", "/a/b/new"),
		"replace a file":      renamePath("/a/b/file", "/a/b/other"),
		"remove a directory":  func(root, _ string) error { return os.Remove(root + "/a/empty") },
		"remove a hard link":  func(root, _ string) error { return os.Remove(root + "/a/b/file") },
		"change a mode":       func(root, _ string) error { return os.Chmod(root+"/link", 0o600) },
		"rename on both hosts": func(root, otherRoot string) error {
			return errors.Join(syscall.Rename(root+"/a/b", root+"/a/c"), syscall.Rename(otherRoot+"/a/c", otherRoot+"/a/d"))
		},
	}
	for name, applyChange := range changeByName {
		for runIndex := range 4 {
			directory := fmt.Sprint(name, runIndex)
			observedRoot := cluster.getPath(observerIndex, directory)
			otherRoot := cluster.getPath(otherIndex, directory)
			require.NoError(t, errors.Join(os.MkdirAll(otherRoot+"/a/b", 0o755), os.Mkdir(otherRoot+"/a/empty", 0o755)))
			writeFile(t, otherRoot+"/a/b/file", "content")
			writeFile(t, otherRoot+"/a/b/other", "")
			require.NoError(t, os.Link(otherRoot+"/a/b/file", otherRoot+"/link"))

			before := describePaths(observedRoot)
			_, err := os.ReadDir(observedRoot + "/a/b")
			require.NoError(t, err)
			changerIndex := runIndex % 2
			require.NoError(t, applyChange(cluster.getPath(changerIndex, directory), otherRoot), name)
			after := describePaths(observedRoot)
			require.NotEqual(t, before, after, "%s on mount %d", name, changerIndex)
			require.Equal(t, describePaths(otherRoot), after, "%s on mount %d", name, changerIndex)
		}
	}
}

// Each directory is renamed from "old" to "new" while threads of another host walk through it.
func TestBusyWalkersSeeRenameThroughPausesOfTheirMount(t *testing.T) {
	const walkerCount = 4
	// A child process of another test would wait for the paused mount to flush an inherited descriptor.
	cluster := startSerialCluster(t, clustertest.Options{})
	for index := range *renameCount {
		parent := fmt.Sprint(index)
		require.NoError(t, os.MkdirAll(cluster.getPath(0, parent, "old", "child"), 0o755))
		var isRenamed atomic.Bool
		var walkers errgroup.Group
		walks := make(chan struct{})
		for range walkerCount {
			walkers.Go(func() error {
				for {
					wasRenamed := isRenamed.Load()
					_, err := os.Stat(cluster.getPath(1, parent, "old", "child"))
					if wasRenamed && errors.Is(err, os.ErrNotExist) {
						return nil
					} else if wasRenamed {
						return fmt.Errorf("stat after rename %d returned %v, expected ENOENT", index, fmt.Sprint(err))
					}
					select {
					case walks <- struct{}{}:
					default:
					}
				}
			})
		}
		for range 10 * walkerCount {
			<-walks
		}
		var pauseErr error
		if index%2 == 0 {
			pauseErr = cluster.PauseNode("mount1")
		}
		err := os.Rename(cluster.getPath(0, parent, "old"), cluster.getPath(0, parent, "new"))
		isRenamed.Store(true)
		require.NoError(t, errors.Join(pauseErr, err, cluster.ResumeNode("mount1"), walkers.Wait()))
	}
}
