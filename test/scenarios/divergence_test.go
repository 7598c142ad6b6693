package scenarios

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *cluster) findWitnessFile(name string) string {
	paths, err := filepath.Glob(filepath.Join(c.getNode(name).Directory, "witness-*.tail"))
	require.NoError(c.t, err)
	require.Len(c.t, paths, 1)
	return paths[0]
}

// revertDisk is restoreDisk as a snapshot of the volume does it: the files of a witness keep their inodes, and their ctimes equal their mtimes.
func (c *cluster) revertDisk(name, imageDirectory string) {
	path, keptPath := c.findWitnessFile(name), c.getNode(name).Directory+".tail"
	require.NoError(c.t, os.Rename(path, keptPath))
	c.restoreDisk(name, imageDirectory)
	content, err := os.ReadFile(path)
	require.NoError(c.t, err)
	require.NoError(c.t, os.Rename(keptPath, path))
	require.NoError(c.t, os.WriteFile(path, content, 0))
}

// startWithOldMajority has three hosts with one member and one data server each. Host 2 is down while the
// returned files are saved. Host 1 then returns from an earlier image, beside host 2 and without host 0.
func startWithOldMajority(t *testing.T, restoreWitness func(c *cluster, name, imageDirectory string)) (*cluster, contentByPath) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
	_, err := c.Admin().WaitUntilSafe(c.newContext())
	require.NoError(t, err)
	metadataImage, dataImage := c.copyDisk("mds1"), c.copyDisk("ds1")
	// The witness goes first, or it could see the entry by which the leader records the absence of its host's member.
	c.applyToNodes(c.KillNode, "ds2", "mds2")
	saved := generateFiles("file", 1, 5, kibibyte)
	c.saveFiles(saved)
	c.applyToNodes(c.KillNode, "mds0", "mds1", "ds0", "ds1")
	c.client.Abort()
	c.restoreDisk("mds1", metadataImage)
	restoreWitness(c, "ds1", dataImage)
	c.applyToNodes(c.StartNode, "ds1", "ds2", "mds1", "mds2")
	return c, saved
}

func TestHostFromFileCopyDoesNotOutvoteCurrentMember(t *testing.T) {
	requireNoServiceByOldMajority(t, (*cluster).restoreDisk)
}

func TestWitnessFromInPlaceCopyDoesNotOutvoteCurrentMember(t *testing.T) {
	requireNoServiceByOldMajority(t, func(c *cluster, name, imageDirectory string) {
		c.revertDisk(name, imageDirectory)
		require.NoError(t, os.Chtimes(c.findWitnessFile(name), time.Time{}, time.Now().Add(-time.Minute))) // As cp -a does.
	})
}

func requireNoServiceByOldMajority(t *testing.T, restoreWitness func(c *cluster, name, imageDirectory string)) {
	c, saved := startWithOldMajority(t, restoreWitness)
	require.NotEmpty(t, c.GetDiagnosticStatus().WaitReason)
	c.startNodes("mds0", "ds0")
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "observer"))
	c.client = c.NewClient(client.Options{})
	c.requireIntact(saved)
}

// This follows "Members have diverged" in docs/troubleshooting.md.
func TestChangesOfOutvotedMemberAreRecovered(t *testing.T) {
	c, saved := startWithOldMajority(t, (*cluster).revertDisk)
	laterClient := c.NewClient(client.Options{})
	require.NoError(t, laterClient.WriteFile(c.newContext(), "/later", []byte("saved by the old majority"), 0o644))
	laterClient.Abort()
	c.applyToNodes(c.StartNode, "mds0")
	harness.WaitUntil(t, "the old metadata is no longer served", func() bool {
		output, err := c.RunCommand("status", "--connect-timeout=1s")
		return strings.Contains(fmt.Sprint(output, err), "have committed different metadata")
	})

	members := []string{"mds0", "mds1", "mds2"}
	c.applyToNodes(c.KillNode, members...)
	c.applyToNodes(c.StartNode, "ds0")
	backupPath, orphanDirectory := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	_, err := c.RunCommand("backup", "--from-directory", c.getNode("mds0").Directory, backupPath)
	require.NoError(t, err)
	for _, name := range members {
		require.NoError(t, os.RemoveAll(c.getNode(name).Directory))
	}
	harness.WaitUntil(t, "ds0 runs", func() bool { return strings.Count(c.getNode("ds0").ReadLogTail(1000), "data server started") == 2 })
	_, err = c.RunCommand("restore", backupPath)
	require.NoError(t, err)
	c.startNodes(members...)
	c.client = c.NewClient(client.Options{})
	c.requireIntact(saved)

	_, err = c.RunCommand("orphans", "extract", orphanDirectory)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(orphanDirectory, "*"))
	require.NoError(t, err)
	var contents []string
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		contents = append(contents, string(content))
	}
	require.Contains(t, contents, "saved by the old majority")
}
