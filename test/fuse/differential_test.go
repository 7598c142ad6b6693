package fuse_test

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/differential"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var (
	firstSeed = flag.Uint64("first-seed", 1, "first seed of compareRandomCalls")
	seedCount = flag.Uint64("seed-count", 4, "number of its seeds")
	stepCount = flag.Int("step-count", 1000, "system calls for each seed")
)

// makeSharedDirectory returns a local directory that every user can reach.
func makeSharedDirectory(t *testing.T) string {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	return directory
}

func TestRandomCallsMatchLocalFileSystem(t *testing.T) { compareRandomCalls(t, differential.FileCalls) }
func TestRandomACLsMatchLocalFileSystem(t *testing.T)  { compareRandomCalls(t, differential.ACLCalls) }

func compareRandomCalls(t *testing.T, workload differential.Workload) {
	// Until its exec, a child process of another test would keep the locks of a closed local descriptor.
	cluster := startSerialCluster(t, clustertest.Options{})
	cluster.admitAllUsers()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		name := fmt.Sprint(seed)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, os.Mkdir(cluster.getPath(0, name), 0o777))
			// require would truncate the list of calls.
			if err := differential.Run(differential.Config{
				Workload: workload, Seed: seed, StepCount: *stepCount, LocalDirectory: makeSharedDirectory(t),
				MountedDirectories: []string{cluster.getPath(0, name), cluster.getPath(1, name)},
			}); err != nil {
				t.Fatal(err)
			}
		})
	}
	t.Run("ReportsMountsThatShareNothing", func(t *testing.T) {
		require.ErrorContains(t, differential.Run(differential.Config{
			Workload: workload, StepCount: 200, LocalDirectory: makeSharedDirectory(t),
			MountedDirectories: []string{makeSharedDirectory(t), makeSharedDirectory(t)},
		}), ", expected ")
	})
}
