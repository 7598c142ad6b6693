package operations

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

type listedSnapshot struct {
	Name          string
	RetainedBytes uint64 `json:"retained_bytes"`
}

func (c *testCluster) listSnapshots(path string) []listedSnapshot {
	return runJSONCommand[[]listedSnapshot](c, "snapshot", "list", path)
}

func TestSnapshotSurvivesChangesAndServerLossAndThenFreesItsFiles(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 4})
	ctx, old, newer := harness.NewContext(t), harness.GenerateData(1, 5*4096), harness.GenerateData(2, 3000)
	require.NoError(t, c.getClient().Mkdir(ctx, "/tree", 0o755))
	names := []string{"unchanged", "appended", "patched", "truncated", "rewritten", "moved", "deleted", "degraded"}
	for _, name := range names {
		c.writeFile("/tree/"+name, 0, old)
	}
	c.writeFile("/outside", 0, old)
	c.WaitUntilVerified()
	openFile := c.createSavedFile("/tree/open", old)
	c.runCommand("snapshot", "create", "/tree", "first")
	c.requireFailure("already has a snapshot", "snapshot", "create", "/tree", "first")

	// This file stays open through the restart and the deletion of its snapshot.
	reader, err := c.NewClient(client.Options{}).Open(ctx, "/tree/.snapshot/first/patched")
	require.NoError(t, err)
	c.writeFile("/tree/patched", 0, newer)
	c.writeFile("/tree/appended", os.O_APPEND, newer)
	require.NoError(t, c.files.Truncate(ctx, "/tree/truncated", 5000))
	c.writeFile("/tree/rewritten", os.O_TRUNC, newer)
	require.NoError(t, c.files.Rename(ctx, "/tree/moved", "/outside"))
	c.writeFile("/outside", 0, newer)
	require.NoError(t, c.files.Remove(ctx, "/tree/deleted"))
	_, err = openFile.WriteAt(newer, 0)
	require.NoError(t, err)
	c.appendAndSync(openFile, newer)
	require.NoError(t, openFile.Close())
	require.ErrorIs(t, c.tryWriteFile("/tree/.snapshot/first/patched", 0, newer), syscall.EROFS)
	requireSnapshot := func() {
		for _, name := range append(names, "open") {
			c.requireContent("/tree/.snapshot/first/"+name, old)
		}
	}
	requireSnapshot()

	lostServer := c.listMirrorServers("/tree/degraded")[0]
	c.stopServer(lostServer)
	c.writeFile("/tree/degraded", 0, newer)
	c.RestartNode("mds0")
	c.runCommand("set-server-state", lostServer, "dead")
	requireSnapshot()
	c.WaitUntilVerified()
	c.runCommand("verify", "/tree/.snapshot/first")

	c.runCommand("snapshot", "create", "/tree", "second")
	require.Equal(t, []listedSnapshot{{"first", 8 * uint64(len(old))}, {"second", 0}}, c.listSnapshots("/tree"))
	require.Equal(t, "M /tree/appended\nM /tree/degraded\n- /tree/deleted\n- /tree/moved\nM /tree/open\nM /tree/patched\nM /tree/rewritten\nM /tree/truncated\n",
		c.runCommand("snapshot", "diff", "/tree", "first", "second"))
	c.requireFailure("not empty", "rm", "-r", "/tree")
	c.runCommand("snapshot", "delete", "/tree", "second")
	requireSnapshot()
	c.runCommand("snapshot", "delete", "/tree", "first")
	require.NoError(t, reader.Close())
	c.runCommand("rm", "-r", "/tree", "/outside")
	harness.WaitUntil(t, "only the root directory is left", func() bool {
		status, err := c.files.StatFS(ctx)
		return err == nil && status.TotalFiles-status.FreeFiles == 1
	})
	c.waitForDeletions()
}

func TestSnapshotsOfOpenFilesHoldWholeSavedAppendsWithoutRepair(t *testing.T) {
	t.Parallel()
	const writerCount, snapshotCount, recordSize = 4, 10, 5000
	c := startCluster(t, clustertest.Options{})
	ctx, files := harness.NewContext(t), c.getClient()
	var writers errgroup.Group
	var isStopped atomic.Bool
	defer isStopped.Store(true)
	var savedCounts [writerCount]atomic.Int64
	for index := range writerCount {
		file, err := files.OpenFile(ctx, fmt.Sprint("/", index), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		require.NoError(t, err)
		writers.Go(func() (err error) {
			for ; !isStopped.Load() && err == nil; savedCounts[index].Add(1) {
				if _, err = file.Write(harness.GenerateData(uint64(savedCounts[index].Load()), recordSize)); err == nil {
					err = file.Sync()
				}
			}
			if err != nil {
				return err
			}
			return file.Close()
		})
	}
	readCounts := func() (counts [writerCount]int) {
		for index := range counts {
			counts[index] = int(savedCounts[index].Load())
		}
		return counts
	}
	contentByPath := map[string][]byte{}
	var after [writerCount]int
	for snapshotIndex := range snapshotCount {
		harness.WaitUntil(t, "a further saved append", func() bool { return readCounts() != after })
		before := readCounts()
		_, err := admin.CreateSnapshot(ctx, c.Admin(), "/", fmt.Sprint(snapshotIndex))
		require.NoError(t, err)
		after = readCounts()
		for index := range writerCount {
			path := fmt.Sprintf("/.snapshot/%d/%d", snapshotIndex, index)
			contentByPath[path], err = files.ReadFile(ctx, path)
			require.NoError(t, err)
			records := slices.Collect(slices.Chunk(contentByPath[path], recordSize))
			require.GreaterOrEqual(t, len(records), before[index], path)
			require.LessOrEqual(t, len(records), after[index]+1, path)
			for recordIndex, record := range records {
				require.True(t, bytes.Equal(harness.GenerateData(uint64(recordIndex), recordSize), record), "record %d of %s", recordIndex, path)
			}
		}
	}
	isStopped.Store(true)
	require.NoError(t, writers.Wait())
	require.Zero(t, c.WaitUntilVerified().CompletedRepairCount)
	c.runCommand("verify", "/.snapshot")
	for path, expected := range contentByPath {
		c.requireContent(path, expected)
	}
}

func TestSnapshotScheduleContinuesAfterRestartAndKeepsOtherSnapshots(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	c.runCommand("snapshot", "create", "/", "auto-manual")
	c.requireFailure("expected at least 1s", "snapshot", "schedule", "/", "--every", "1ms")
	c.requireFailure("expected 1 to", "snapshot", "schedule", "/", "--every", "1s", "--keep", "0")
	c.runCommand("snapshot", "schedule", "/", "--every", "1s", "--keep", "1")
	var snapshots []listedSnapshot
	waitForOneScheduled := func(excludedName string) {
		harness.WaitUntil(t, "one new scheduled snapshot", func() bool {
			snapshots = c.listSnapshots("/")
			return len(snapshots) == 2 && snapshots[1].Name != excludedName
		})
	}
	waitForOneScheduled("")
	c.RestartNode("mds0")
	waitForOneScheduled("")
	waitForOneScheduled(snapshots[1].Name)
	require.Equal(t, "auto-manual", snapshots[0].Name)
	require.Regexp(t, `/ +1s +1 `, c.runCommand("snapshot", "schedule"))
	c.runCommand("snapshot", "schedule", "/", "--remove")
	require.JSONEq(t, "[]", c.runCommand("snapshot", "schedule", "--json"))
}

func TestRestoredBackupKeepsTheContentOfItsSnapshots(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	ctx, newer := harness.NewContext(t), harness.GenerateData(0, 3000)
	names := []string{"unchanged", "patched-before", "deleted-before", "unlinked", "patched-after", "deleted-after"}
	generateContent := func(name string) []byte { return harness.GenerateData(uint64(slices.Index(names, name)+2), 20000) }
	c.runCommand("mkdir", "/tree", "/expired")
	for _, name := range names {
		c.writeFile("/tree/"+name, 0, generateContent(name))
	}
	c.writeFile("/expired/file", 0, harness.GenerateData(1, 20000))
	c.WaitUntilVerified()
	c.runCommand("snapshot", "create", "/tree", "first")
	c.runCommand("snapshot", "create", "/expired", "first")
	c.writeFile("/tree/patched-before", 0, newer)
	_, err := c.files.Open(ctx, "/tree/unlinked")
	require.NoError(t, err)
	c.runCommand("rm", "/tree/deleted-before", "/tree/unlinked")
	c.WaitUntilVerified()
	backup := c.createBackup()

	c.writeFile("/tree/patched-after", 0, newer)
	c.runCommand("rm", "/tree/deleted-after")
	c.runCommand("snapshot", "delete", "/expired", "first")
	c.writeFile("/expired/file", 0, newer)
	c.waitForDeletions()
	c.destroyMetadata()
	require.Equal(t, map[string]string{"/tree/patched-after": "updated", "/expired/file": "updated", "/expired/.snapshot/first/file": "lost"}, c.restoreMetadata(backup))
	c.WaitUntilVerified()
	for _, name := range names {
		c.requireContent("/tree/.snapshot/first/"+name, generateContent(name))
	}
	c.runCommand("verify", "/tree/.snapshot")
	_, err = c.files.ReadFile(ctx, "/expired/.snapshot/first/file")
	require.ErrorIs(t, err, syscall.EIO)
}
