package scenarios

import (
	"encoding/binary"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *cluster) createSnapshot(name string) admin.Snapshot {
	c.t.Helper()
	snapshot, err := admin.CreateSnapshot(c.newContext(), c.Admin(), "/", name)
	require.NoError(c.t, err)
	return snapshot
}

func TestSnapshotOfDifferingMirrorsReadsTheSameFromEach(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	saved, unsaved := generateData(1, 8192), generateData(2, 12288)
	file := c.NewScriptedNativeClient("writer").CreateFile("file", saved)
	c.WriteMirrors(file.Mirrors[1:], 4096, unsaved[4096:])
	c.createSnapshot("first")
	c.WriteMirrors(file.Mirrors, 0, unsaved)

	const path = "/.snapshot/first/file"
	content := c.ReadIdenticalMirrors(c.getFileID(path))
	require.True(t, slices.Equal(content, saved) || slices.Equal(content, slices.Concat(saved[:4096], unsaved[4096:8192])))
	c.requireReadable(contentByPath{path: content})
	require.Zero(t, c.GetStatus().CompletedRepairCount)
}

func TestSnapshotOmitsTheHolesOfAFlushThroughTheMetadataServer(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	content := generateData(1, 3*4096)
	file := c.NewScriptedLinuxClient("host").OpenFile("file")
	require.NoError(t, file.TryWriteThroughMDS(0, content[:4096]))
	file.CommitThroughMDS()
	require.NoError(t, file.TryWriteThroughMDS(8192, content[8192:]))
	c.createSnapshot("during")
	require.NoError(t, file.TryWriteThroughMDS(4096, content[4096:8192]))
	file.CommitThroughMDS()
	c.createSnapshot("after")
	c.requireReadable(contentByPath{"/.snapshot/during/file": content[:4096], "/.snapshot/after/file": content})
}

// The host saves a record, and only then counts it in the header. Neither flush needs a commit.
func TestSnapshotHasEachLinuxFlushThatPrecedesItsLastWrite(t *testing.T) {
	t.Parallel()
	const recordLength, snapshotCount = 4096, 30
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	file := c.NewScriptedLinuxClient("host").CreateFile("file", make([]byte, recordLength))
	flush := func(offset uint64, data []byte) {
		for _, mirror := range file.Mirrors {
			c.WriteAsLinux(mirror, offset, data)
		}
		finishLinuxFlush(c.Cluster, file)
	}
	results := make(chan error, 1)
	go func() {
		var err error
		for index := 0; index < snapshotCount && err == nil; index++ {
			_, err = admin.CreateSnapshot(c.newContext(), c.Admin(), "/", strconv.Itoa(index))
		}
		results <- err
	}()
	for recordCount := uint64(1); len(results) == 0; recordCount++ {
		flush(recordCount*recordLength, generateData(1, recordLength))
		flush(0, binary.BigEndian.AppendUint64(nil, recordCount))
	}
	require.NoError(t, <-results)
	for index := range snapshotCount {
		content, err := c.client.ReadFile(c.newContext(), "/.snapshot/"+strconv.Itoa(index)+"/file")
		require.NoError(t, err)
		require.Zero(t, len(content)%recordLength)
		require.Less(t, binary.BigEndian.Uint64(content), uint64(len(content)/recordLength), "snapshot %d lacks a record that its header counts", index)
	}
}

func TestInterruptedSnapshotCreationLeavesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5})
	content := generateData(1, 8192)
	writer := c.NewScriptedNativeClient("writer")
	writer.CreateFile("file", content)
	servers := c.listMirrorServers("/file")
	c.applyToNodes(c.PauseNode, servers...)
	creation := admin.SnapshotCreation{Path: []byte("/"), Name: []byte("first"), RequestID: 1}
	pending, err := c.Admin().StartSnapshot(c.newContext(), creation)
	require.NoError(t, err)
	require.Zero(t, pending.ID)
	c.applyToNodes(c.KillNode, "mds0")
	c.applyToNodes(c.ResumeNode, servers...)
	c.startNodes("mds0")

	snapshots, err := c.Admin().ListSnapshots(c.newContext(), admin.SnapshotSelection{})
	require.NoError(t, err)
	require.Empty(t, snapshots)
	// The writer has not reclaimed its file.
	snapshot := c.createSnapshot("first")
	c.requireReadable(contentByPath{"/.snapshot/first/file": content})
	require.NoError(t, c.Admin().DeleteSnapshot(c.newContext(), snapshot.ID))
	harness.WaitUntil(t, "only the root directory and the file are left", func() bool {
		status, err := c.client.StatFS(c.newContext())
		return err == nil && status.TotalFiles-status.FreeFiles == 2
	})
}

// The reader's layout names the objects of the live file, and nothing recalls it.
func TestSnapshotReaderMissesALaterOverwriteOfTheSharedObjects(t *testing.T) {
	t.Parallel()
	const offset = 4 * mebibyte
	c := startCluster(t, clustertest.Options{})
	content, actual := generateData(1, 2*offset), make([]byte, 4096)
	c.saveFiles(contentByPath{"/file": content})
	c.WaitUntilVerified()
	c.createSnapshot("first")
	reader, err := c.NewClient(client.Options{}).Open(c.newContext(), "/.snapshot/first/file")
	require.NoError(t, err)
	_, err = reader.ReadAt(actual, 2*offset-8192)
	require.NoError(t, err)

	writer := c.NewScriptedNativeClient("writer").OpenFile("file")
	writer.GetLayout()
	writer.SaveData(offset, generateData(2, len(actual)))
	_, err = reader.ReadAt(actual, offset)
	require.NoError(t, err)
	harness.RequireEqualBytes(t, content[offset:offset+len(actual)], actual, "a read under the earlier layout")
}

func TestSnapshotKeepsABlockThatOnlyAnOfflineMirrorHasIntact(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	content := generateData(1, 16*object.BlockSize)
	c.saveFiles(contentByPath{"/file": content})
	c.WaitUntilVerified()
	c.createSnapshot("first")
	servers := c.listMirrorServers("/file")
	c.applyToNodes(c.KillNode, servers[1])
	c.corruptBlock(servers[0], content[object.BlockSize:][:object.BlockSize])

	ctx, truncated := c.newContext(), make(chan error, 1)
	go func() { truncated <- c.client.Truncate(ctx, "/file", 0) }()
	require.Never(t, func() bool { return len(truncated) > 0 }, observationPeriod, observationPeriod/10, "the truncate must wait for the intact mirror")
	c.startNodes(servers[1])
	require.NoError(t, <-truncated)
	c.requireIntact(contentByPath{"/.snapshot/first/file": content})
}

func TestSnapshotOfIdenticalMirrorsIsReadableDuringTheirRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3, MirrorCount: 3})
	content := generateData(1, 8192)
	file := c.NewScriptedNativeClient("writer").CreateFile("file", content[:4096])
	c.applyToNodes(c.KillNode, "ds0")
	file.ReturnLayout()
	harness.WaitUntil(t, "the layout omits ds0", func() bool {
		if file.GetLayout(); len(file.Mirrors) == 2 {
			return true
		}
		file.ReturnLayout()
		return false
	})
	file.SaveData(4096, content[4096:])
	file.ReturnLayout()
	file.Close()
	c.createSnapshot("first")
	require.NoError(t, c.client.Remove(c.newContext(), "/file"))
	expected := contentByPath{"/.snapshot/first/file": content}
	c.requireReadable(expected)

	c.applyToNodes(c.KillNode, "ds1")
	c.requireReadable(expected)
}

func TestExplicitModifyTimeNeedsNoCloneForASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5})
	content := generateData(1, 8192)
	c.saveFiles(contentByPath{"/file": content})
	c.WaitUntilVerified()
	getModifyTime := func(path string) int64 {
		info, err := c.client.Stat(c.newContext(), path)
		require.NoError(t, err)
		return info.ModTime().UnixNano()
	}
	savedTime, explicitTime := getModifyTime("/file"), time.Unix(1e9, 0)
	c.createSnapshot("first")
	servers := c.listMirrorServers("/file")
	c.applyToNodes(c.KillNode, servers...)
	require.NoError(t, c.client.Chtimes(c.newContext(), "/file", explicitTime, explicitTime))
	require.Equal(t, explicitTime.UnixNano(), getModifyTime("/file"))

	c.startNodes(servers...)
	require.NoError(t, c.client.Truncate(c.newContext(), "/file", 1))
	require.Equal(t, savedTime, getModifyTime("/.snapshot/first/file"))
	c.requireReadable(contentByPath{"/.snapshot/first/file": content})
}
