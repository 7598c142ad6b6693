package fuse_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// replicateProject returns bytes_copied.
func (c *mountedCluster) replicateProject(arguments ...string) int {
	c.t.Helper()
	var report struct {
		BytesCopied int `json:"bytes_copied"`
	}
	require.NoError(c.t, json.Unmarshal([]byte(c.requireCommand(append([]string{"replicate", "--json", "/project"}, arguments...)...)), &report))
	return report.BytesCopied
}

func (c *mountedCluster) requireReplica(directory string) {
	c.t.Helper()
	require.Equal(c.t, runScriptIn(c.t, c.getPath(0, "project"), describeTreeScript), runScriptIn(c.t, directory, describeTreeScript))
}

func TestReplicateSendsOnlyChangesAndRefusesForeignOnes(t *testing.T) {
	for _, kind := range []string{"directory", "cluster"} {
		t.Run(kind, func(t *testing.T) {
			c := startCluster(t, clustertest.Options{MountCount: 1})
			directory := filepath.Join(t.TempDir(), "replica")
			arguments := []string{directory}
			if kind == "cluster" {
				second := startSerialCluster(t, clustertest.Options{MountCount: 1})
				directory, arguments = second.getPath(0, "replica"), []string{"mirrorfs:/replica", "--destination-cluster", second.Directory()}
			}
			runScriptIn(t, c.getPath(0), createProjectScript)
			require.Positive(t, c.replicateProject(arguments...))
			c.requireReplica(directory)
			require.Zero(t, c.replicateProject(arguments...))

			runScriptIn(t, c.getPath(0), damageProjectScript)
			c.replicateProject(arguments...)
			c.requireReplica(directory)
			runScriptIn(t, c.getPath(0, "project"), "mv run moved; touch sparse; ln sparse moved/sparse; echo new >renamed/new")
			c.WaitUntilVerified() // Only its digest shows that the touched file was not written.
			require.Equal(t, len("new\n"), c.replicateProject(arguments...))
			c.requireReplica(directory)
			require.Equal(t, "1\n", runScriptIn(t, c.getPath(0), "ls project/.snapshot | wc -l"))

			writeFile(t, c.getPath(0, "project/renamed/log"), "changed")
			for _, name := range []string{"foreign", "renamed/log"} {
				writeFile(t, filepath.Join(directory, name), "not a replica")
				_, err := c.RunCommand(append([]string{"replicate", "/project"}, arguments...)...)
				require.ErrorContains(t, err, "replica/"+name)
				require.Equal(t, "not a replica", readFile(t, filepath.Join(directory, name)))
				require.NoError(t, os.Remove(filepath.Join(directory, name)))
			}
			c.replicateProject(arguments...)
			c.requireReplica(directory)
			if kind == "cluster" {
				states, err := filepath.Glob(directory + "/.snapshot/*")
				require.NoError(t, err)
				require.Len(t, states, 1)
				c.requireReplica(states[0])
				writeFile(t, directory+"/moved/kept", "not a replica")
				_, err = c.RunCommand(append([]string{"replicate", "/project"}, arguments...)...)
				require.ErrorContains(t, err, "kept is not the file that it wrote")
			}
		})
	}
}

func TestReplicateResumesAfterKillAndFurtherChanges(t *testing.T) {
	const largeSize = 8 << 20
	c, directory := startCluster(t, clustertest.Options{MountCount: 1}), t.TempDir()
	require.NoError(t, os.Mkdir(c.getPath(0, "project"), 0o755))
	// The first round interrupts the first run, and the second one an update.
	for round := range 2 {
		kept, dropped := fmt.Sprint("kept", round), fmt.Sprint("dropped", round)
		runScriptIn(t, c.getPath(0, "project"), "touch "+kept+" "+dropped)
		writeFile(t, c.getPath(0, "project/large"), string(generateData(uint64(round), largeSize)))
		slow := startProgram(t, clustertest.GetExecutable(t), "replicate", "--cluster", c.Directory(), "--bandwidth-limit", "1KiB", "/project", directory)
		waitUntil(t, "all files but the large one are copied", func() bool {
			temporaries, _ := filepath.Glob(directory + "/.mirrorfs-cp-*")
			finished, _ := filepath.Glob(fmt.Sprint(directory, "/[dk]*", round))
			return len(temporaries) > 0 && len(finished) == 2
		})
		_, err := c.RunCommand("replicate", "/project", directory)
		require.ErrorContains(t, err, "another replicate command")
		slow.kill()

		keptInode := statFile(t, filepath.Join(directory, kept)).Ino
		require.NoError(t, os.Remove(c.getPath(0, "project", dropped)))
		require.Equal(t, largeSize, c.replicateProject(directory))
		c.requireReplica(directory)
		require.Equal(t, keptInode, statFile(t, filepath.Join(directory, kept)).Ino)
	}
}

func TestReplicateRefusesForeignChangesAfterAnInterruptedRun(t *testing.T) {
	c, second := startCluster(t, clustertest.Options{MountCount: 1}), startSerialCluster(t, clustertest.Options{MountCount: 1})
	directory, arguments := second.getPath(0, "replica"), []string{"mirrorfs:/replica", "--destination-cluster", second.Directory()}
	runScriptIn(t, c.getPath(0), "mkdir project; cd project; echo 1 >kept; echo 1 >changed; echo 1 >old")
	c.replicateProject(arguments...)
	runScriptIn(t, c.getPath(0, "project"), "mv old new; touch -d @1 new; head -c 2M /dev/urandom >large")
	c.WaitUntilVerified()
	slow := startProgram(t, clustertest.GetExecutable(t), append([]string{"replicate", "--cluster", c.Directory(), "--bandwidth-limit", "1KiB", "/project"}, arguments...)...)
	waitUntil(t, "the renamed file has both names", func() bool {
		_, err := os.Stat(directory + "/new")
		return err == nil
	})
	slow.kill()

	writeFile(t, c.getPath(0, "project/changed"), "2\n")
	for _, name := range []string{"kept", "changed"} {
		runScriptIn(t, directory, "cp -a "+name+" ../saved; echo 3 >"+name)
		_, err := c.RunCommand(append([]string{"replicate", "/project"}, arguments...)...)
		require.ErrorContains(t, err, name+" is not the file that it wrote")
		require.Equal(t, "3\n", readFile(t, filepath.Join(directory, name)))
		runScriptIn(t, directory, "mv ../saved "+name)
	}
	c.replicateProject(arguments...)
	c.requireReplica(directory)
}

func TestReplicateAndRestoreKeepHardLinksOfSpecialFilesInAMovedDirectory(t *testing.T) {
	const describeLinksScript, expected = `find link fifo moved/* -printf '%n %y\n'; test fifo -ef moved/fifo`, "2 l\n2 p\n2 p\n2 l\n"
	c, directory := startCluster(t, clustertest.Options{MountCount: 1}), t.TempDir()
	runScriptIn(t, c.getPath(0), "mkdir project outside; ln -s target project/link; mkfifo project/fifo; ln -P project/link project/fifo outside")
	c.replicateProject(directory)
	for _, script := range []string{"mv outside project/moved", "mv project/moved project/renamed", "mv project/renamed project/moved"} {
		runScriptIn(t, c.getPath(0), script)
		c.replicateProject(directory)
		c.requireReplica(directory)
	}
	require.Equal(t, expected, runScriptIn(t, directory, describeLinksScript))

	c.requireCommand("snapshot", "create", "/project", "linked")
	runScriptIn(t, c.getPath(0, "project"), "mv moved renamed")
	c.requireCommand("snapshot", "restore", "/project", "linked")
	require.Equal(t, expected, runScriptIn(t, c.getPath(0, "project"), describeLinksScript))
}
