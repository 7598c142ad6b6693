package fuse_test

import (
	"fmt"
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// A listing caches the attributes of its entries.
func TestPrefetchedAttributesNeverFollowNewerState(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const fileCount, statCount, content = 40, 20, "complete"
	// Each step runs between the prefetch and a stat of name.
	steps := map[string]func(directory, name string){
		"exit code": func(directory, name string) {
			writeFile(t, cluster.getPath(0, directory, name), content)
			writeFile(t, cluster.getPath(0, directory, ".exitcode"), "0")
			statFile(t, cluster.getPath(1, directory, ".exitcode"))
		},
		"exit code seen by another process": func(directory, name string) {
			writeFile(t, cluster.getPath(0, directory, name), content)
			writeFile(t, cluster.getPath(0, directory+".exitcode"), "0")
			runProgram(t, "stat", cluster.getPath(1, directory+".exitcode"))
		},
		"write by another process": func(directory, name string) {
			runProgram(t, "sh", "-c", `printf "$0" >"$1"`, content, cluster.getPath(1, directory, name))
		},
		"open of a replaced name": func(directory, name string) {
			writeFile(t, cluster.getPath(0, "temporary"), content)
			require.NoError(t, os.Link(cluster.getPath(0, directory, name), cluster.getPath(0, directory+".old")))
			require.NoError(t, os.Rename(cluster.getPath(0, "temporary"), cluster.getPath(0, directory, name)))
			require.Equal(t, content, readFile(t, cluster.getPath(1, directory, name)))
		},
		"write by another host": func(directory, name string) {
			writeFile(t, cluster.getPath(0, directory, name), content)
		},
	}
	for directory, runStep := range steps {
		require.NoError(t, os.Mkdir(cluster.getPath(0, directory), 0o755))
		runConcurrently(t, fileCount, 8, func(index int) error {
			return os.WriteFile(cluster.getPath(0, directory, fmt.Sprint(index)), nil, 0o644)
		})
		// A new thread has no repeated path walk, which would turn the prefetch off.
		runOnNewThread(func() {
			names, err := openFile(t, cluster.getPath(1, directory), os.O_RDONLY).Readdirnames(0)
			require.NoError(t, err)
			for _, name := range names[:statCount] {
				require.Zero(t, statFile(t, cluster.getPath(1, directory, name)).Size)
			}
			runStep(directory, names[statCount])
			require.EqualValues(t, len(content), statFile(t, cluster.getPath(1, directory, names[statCount])).Size, directory)
		})
	}
}

// runOnNewThread runs function on a thread that ends with it.
func runOnNewThread(function func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		runtime.LockOSThread()
		function()
	}()
	<-done
}
