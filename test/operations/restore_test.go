package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *testCluster) createBackup() string {
	path := filepath.Join(c.t.TempDir(), "metadata.backup")
	c.runCommand("backup", path)
	return path
}

// destroyMetadata loses every MDS member with its disk, and the client.
func (c *testCluster) destroyMetadata() {
	for _, member := range c.NodesOfKind(localcluster.KindMDS) {
		c.destroyNode(member.Name)
	}
	if c.files != nil {
		c.files.Abort()
		c.files = nil
	}
}

// restoreMetadata restores a backup, starts the members, and returns the reported outcome of each path.
func (c *testCluster) restoreMetadata(arguments ...string) map[string]string {
	c.t.Helper()
	type result struct {
		Files []struct{ Path, Outcome string }
	}
	outcomes := map[string]string{}
	for _, file := range runJSONCommand[result](c, append([]string{"restore"}, arguments...)...).Files {
		outcomes[file.Path] = file.Outcome
	}
	for _, member := range c.NodesOfKind(localcluster.KindMDS) {
		require.NoError(c.t, c.StartNode(member.Name))
	}
	require.NoError(c.t, c.WaitUntilReady(harness.NewContext(c.t)))
	return outcomes
}

// extractOrphans returns the content of every orphan object.
func (c *testCluster) extractOrphans() (contents []string) {
	directory := c.t.TempDir()
	c.runCommand("orphans", "extract", directory)
	entries, err := os.ReadDir(directory)
	require.NoError(c.t, err)
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(directory, entry.Name()))
		require.NoError(c.t, err)
		contents = append(contents, string(content))
	}
	return contents
}

func (c *testCluster) waitForDeletions() {
	c.waitForStatus("no pending work", func(status admin.Status) bool { return status.IsVerified() && status.PendingDeletionCount == 0 })
}

func TestRestoreKeepsEverythingNewerThanBackup(t *testing.T) {
	for name, memberCount := range map[string]int{"one member": 1, "three members": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{DataServerCount: 4, MDSMemberCount: memberCount})
			ctx, old, newer := harness.NewContext(t), harness.GenerateData(1, 20000), harness.GenerateData(2, 3000)
			for _, path := range []string{"/unchanged", "/appended", "/patched", "/truncated", "/rewritten", "/moved", "/deleted"} {
				c.writeFile(path, 0, old)
			}
			c.writeFile("/empty", 0, nil)
			c.WaitUntilVerified()
			openFile := c.createSavedFile("/open", old)
			unlinkedFile := c.createSavedFile("/unlinked", []byte("before "))
			require.NoError(t, c.files.Remove(ctx, "/unlinked"))
			backup := c.createBackup()

			c.writeFile("/appended", os.O_APPEND, newer)
			c.writeFile("/patched", 0, newer)
			require.NoError(t, c.files.Truncate(ctx, "/truncated", 5000))
			c.writeFile("/rewritten", os.O_TRUNC, newer)
			c.writeFile("/empty", 0, newer)
			c.writeFile("/created", 0, []byte("created"))
			require.NoError(t, c.files.Remove(ctx, "/deleted"))
			c.runCommand("move-mirror", "/moved", c.listMirrorServers("/moved")[0])
			c.appendAndSync(openFile, newer)
			c.appendAndSync(unlinkedFile, []byte("after"))
			c.waitForDeletions()
			c.destroyMetadata()

			require.Equal(t, map[string]string{
				"/appended": "updated", "/patched": "updated", "/truncated": "updated", "/rewritten": "updated",
				"/empty": "updated", "/open": "updated", "/deleted": "lost",
			}, c.restoreMetadata(backup))
			for path, expected := range map[string][]byte{
				"/unchanged": old, "/moved": old, "/appended": slices.Concat(old, newer), "/open": slices.Concat(old, newer),
				"/patched": slices.Concat(newer, old[len(newer):]), "/truncated": old[:5000], "/rewritten": newer, "/empty": newer,
			} {
				c.requireContent(path, expected)
			}
			status := c.waitForStatus("one blocked repair", func(status admin.Status) bool { return len(status.BlockedRepairs) == 1 })
			require.Equal(t, "/deleted", status.BlockedRepairs[0].Path)
			require.False(t, status.Grace.IsActive)
			c.runCommand("rm", "/deleted")
			c.writeFile("/appended", os.O_APPEND, old)
			c.waitForDeletions()
			c.runCommand("verify", "/")
			require.ElementsMatch(t, []string{"created", "created", "before after", "before after"}, c.extractOrphans())

			c.requireFailure("either --all or", "orphans", "delete")
			liveObject := runJSONCommand[admin.Explanation](c, "explain", "/unchanged").Mirrors[0].Object
			c.requireFailure("only 0 of the 1", "orphans", "delete", liveObject.String())
			require.Equal(t, "Deleted 4 objects.\n", c.runCommand("orphans", "delete", "--all"))
			require.Empty(t, runJSONCommand[[]admin.Orphan](c, "orphans", "list"))
			c.waitForDeletions()
			c.runCommand("verify", "/")
		})
	}
}

func TestRestoreRefusesUnsafeInputAndLeavesClusterIntact(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.writeFile("/file", 0, []byte("content"))
	backup, directory := c.createBackup(), t.TempDir()
	c.requireFailure("expected an absent or empty directory", "restore", backup)
	c.requireFailure("a metadata server is running", "restore", "--directory", directory, backup)

	c.runCommand("node", "kill", "mds0")
	c.runCommand("node", "kill", "ds1")
	c.requireFailure(`data server "ds1" does not answer`, "restore", "--directory", directory, backup)
	c.requireFailure("belongs to cluster", "restore", "--directory", directory, startCluster(t, clustertest.Options{}).createBackup())
	content, err := os.ReadFile(backup)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(backup, content[:len(content)-1], 0o600))
	c.requireFailure("restore metadata into", "restore", "--directory", directory, "--skip-server", "ds1", backup)

	require.NoError(t, c.Start(harness.NewContext(t)))
	c.requireContent("/file", []byte("content"))
}

func TestServerSkippedByRestoreReturnsWithItsNewerData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.writeFile("/file", 0, []byte("old"))
	c.WaitUntilVerified()
	backup, servers := c.createBackup(), c.listMirrorServers("/file")
	c.stopServer(servers[0])
	c.writeFile("/file", os.O_APPEND, []byte(" and new"))
	c.WaitUntilVerified()
	currentServers := c.listMirrorServers("/file")
	c.destroyMetadata()
	require.NoError(t, c.StartNode(servers[0]))
	for _, name := range currentServers {
		c.runCommand("node", "kill", name)
	}

	require.Empty(t, c.restoreMetadata("--skip-server", currentServers[0], "--skip-server", currentServers[1], backup))
	require.NoError(t, c.Start(harness.NewContext(t)))
	c.waitForDeletions()
	c.requireContent("/file", []byte("old"))
	c.runCommand("verify", "/")
	require.Equal(t, []string{"old and new", "old and new"}, c.extractOrphans())
}

func TestRestoredDirectoryIsAcceptedOnlyOnce(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.writeFile("/file", 0, []byte("content"))
	backup, member, savedDirectory := c.createBackup(), c.getNode("mds0"), filepath.Join(t.TempDir(), "saved")
	c.destroyMetadata()
	c.runCommand("restore", "--directory", savedDirectory, backup)
	c.restoreMetadata(backup)
	c.requireContent("/file", []byte("content"))

	c.destroyMetadata()
	require.NoError(t, os.CopyFS(member.Directory, os.DirFS(savedDirectory)))
	_ = c.StartNode(member.Name) // The member can exit before or after it listens.
	harness.WaitUntil(t, "the outdated member to stop", func() bool {
		status, err := c.GetNodeStatus(member.Name)
		return err == nil && status.State == localcluster.NodeStopped
	})
	require.Contains(t, member.ReadLogTail(5), "older than the data servers")
}

// copyDisk stops a data server, copies its disk and starts it again.
func (c *testCluster) copyDisk(name string) string {
	directory := c.t.TempDir()
	c.stopServer(name)
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(c.getNode(name).Directory)))
	require.NoError(c.t, c.Start(harness.NewContext(c.t)))
	return directory
}

func TestOldDiskLosesOnlyOrphansYoungerThanRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	backup := c.createBackup()
	c.writeFile("/created", 0, []byte("created"))
	c.destroyMetadata()
	c.restoreMetadata(backup)
	c.writeFile("/deleted", 0, []byte("deleted"))
	c.WaitUntilVerified()
	oldDisk := c.copyDisk("ds0")
	c.runCommand("rm", "/deleted")
	c.writeFile("/kept", 0, []byte("kept"))
	c.waitForDeletions()

	c.destroyNode("ds0")
	require.NoError(t, os.CopyFS(c.getNode("ds0").Directory, os.DirFS(oldDisk)))
	require.NoError(t, c.Start(harness.NewContext(t)))
	harness.WaitUntil(t, "the collection of the deleted file's object", func() bool {
		return len(runJSONCommand[[]admin.Orphan](c, "orphans", "list")) <= 2
	})
	c.waitForDeletions()
	require.Equal(t, []string{"created", "created"}, c.extractOrphans())
	c.runCommand("verify", "/")
}

func TestUnavailableFileIsRepairedWhenSkippedServerReturns(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.writeFile("/file", 0, []byte("old"))
	c.WaitUntilVerified()
	backup, servers := c.createBackup(), c.listMirrorServers("/file")
	c.writeFile("/file", os.O_APPEND, []byte(" and new"))
	c.destroyMetadata()
	for _, name := range servers {
		c.runCommand("node", "kill", name)
	}

	outcomes := c.restoreMetadata("--skip-server", servers[0], "--skip-server", servers[1], backup)
	require.Equal(t, map[string]string{"/file": "unavailable"}, outcomes)
	type listedFile struct {
		Size        int
		Provisional bool
	}
	require.Contains(t, c.runCommand("ls", "-l", "/"), " ? ????-??-?? ??:??:?? file\n")
	require.True(t, runJSONCommand[[]listedFile](c, "ls", "/")[0].Provisional)
	require.NoError(t, c.Start(harness.NewContext(t)))
	c.waitForDeletions()
	c.requireContent("/file", []byte("old and new"))
	require.Equal(t, []listedFile{{Size: len("old and new")}}, runJSONCommand[[]listedFile](c, "ls", "/"))
	c.runCommand("verify", "/")
}

func TestUnavailableFileIsRepairedFromEitherSkippedServer(t *testing.T) {
	t.Parallel()
	for returningIndex := range 2 {
		t.Run(fmt.Sprint("server ", returningIndex), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			c.writeFile("/file", 0, []byte("content"))
			c.WaitUntilVerified()
			backup, servers := c.createBackup(), c.listMirrorServers("/file")
			c.destroyMetadata()
			for _, name := range servers {
				c.runCommand("node", "kill", name)
			}
			c.restoreMetadata("--skip-server", servers[0], "--skip-server", servers[1], backup)
			c.runCommand("node", "start", servers[returningIndex])
			c.requireContent("/file", []byte("content"))

			c.runCommand("node", "start", servers[1-returningIndex])
			require.NoError(t, c.WaitUntilReady(harness.NewContext(t)))
			c.waitForDeletions()
			c.runCommand("verify", "/")
			require.Contains(t, c.runCommand("orphans", "list"), servers[1-returningIndex])
		})
	}
}

func TestRestoreKeepsDataOfFileThatLeftTheTrashAfterBackup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.runCommand("trash", "enable", "/")
	for _, path := range []string{"/file", "/retained", "/purged"} {
		c.writeFile(path, 0, []byte("content of "+path))
		c.runCommand("rm", path)
	}
	c.waitForObjectCount(6)
	backup := c.createBackup()
	c.runCommand("trash", "restore", "/file")
	c.runCommand("trash", "purge", "/purged")
	c.waitForObjectCount(4)
	c.destroyMetadata()
	require.Empty(t, c.restoreMetadata(backup))
	c.runCommand("trash", "restore", "/retained")
	c.requireContent("/retained", []byte("content of /retained"))
	c.runCommand("rm", "/retained")

	require.Equal(t, "Purged 2 deleted files.\n", c.runCommand("trash", "purge", "/"))
	c.waitForObjectCount(2)
	c.waitForDeletions()
	require.Equal(t, []string{"content of /file", "content of /file"}, c.extractOrphans())
}

func (c *testCluster) waitForObjectCount(expected uint64) {
	c.waitForStatus(fmt.Sprint(expected, " objects"), func(status admin.Status) bool {
		var count uint64
		for _, server := range status.DataServers {
			count += server.ObjectCount
		}
		return count == expected
	})
}
