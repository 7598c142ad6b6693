package scenarios

import (
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// slowCopyBytesPerSecond keeps a repair running for long enough to interrupt it.
const slowCopyBytesPerSecond = 12 * mebibyte

// waitForWrittenBytes returns once the disk has written byteCount more bytes.
func (d *faultyDisk) waitForWrittenBytes(byteCount int64) {
	d.t.Helper()
	expectedCount := d.writtenByteCount.Load() + byteCount
	harness.WaitUntil(d.t, fmt.Sprintf("the disk writes %d bytes", byteCount), func() bool { return d.writtenByteCount.Load() >= expectedCount })
}

// Scenario 2: a repair dies halfway, its source stops, and the MDS restarts.
func TestHalfCopiedTargetIsNeverReadOrUsedAsSource(t *testing.T) {
	t.Parallel()
	const size = 64 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2, DeadServerTimeout: time.Second})
	files := contentByPath{"large": generateData(1, size)}
	c.saveFiles(files)
	c.WaitUntilVerified()
	disk := c.attachFaultyDisk(c.addDataServer())
	disk.limitWriteRate(slowCopyBytesPerSecond)
	c.destroyDataServer("ds0")
	disk.waitForWrittenBytes(size / 2)

	c.applyToNodes(c.KillNode, "ds1", "ds2")
	disk.removeLimits()
	c.RestartMDS()
	c.startNodes("ds2")
	c.addDataServer()
	c.requireUnavailable(files)
	require.Subset(t, c.listMirrorServers("large"), []string{"ds1", "ds2"})
	require.False(t, c.GetStatus().IsVerified())
	require.NotEmpty(t, c.GetStatus().BlockedRepairs)

	returnTime := time.Now().UnixNano()
	c.startNodes("ds1")
	c.requireIntact(files)
	events := c.ReadEvents()
	for _, event := range events.SelectRole(eventlog.RoleSource) {
		require.Equal(t, "ds1", event.ServerName, "the source of a copy")
	}
	resumed := events.SelectMatching(func(event harness.Event) bool { return event.TimeNanoseconds > returnTime })
	require.Less(t, resumed.SumCopiedBytes(), uint64(size*3/4), "the repair did not resume at its progress")
}

// Scenario 5: a data server is destroyed under load.
func TestRebuildCompletesUnderLoadWithoutErrors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5, DeadServerTimeout: time.Second})
	files := generateFiles("idle", 1, 200, 256*kibibyte)
	c.saveFiles(files)
	writers := c.startWriters(9)

	c.DestroyNode("ds0")
	c.requireReadable(files)
	harness.WaitUntil(t, "the files are repaired while the writers run", func() bool {
		return c.getServerStatus("ds0").State == admin.ServerDead && c.GetStatus().PendingRepairCount == 0
	})
	writers.waitForSaves(10)
	c.requireIntact(writers.finish(files))
}

// Scenario 5: files with one copy left are repaired before files with two.
func TestRebuildTakesSingleCopyFilesFirst(t *testing.T) {
	t.Parallel()
	const fileCount, size = 100, 256 * kibibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	for _, directory := range []string{"before", "after"} {
		require.NoError(t, c.client.Mkdir(c.newContext(), directory, 0o755))
		require.NoError(t, c.Admin().SetMirrorCount(c.newContext(), directory, 3))
	}
	files := contentByPath{}
	for seed, prefix := range []string{"before/", "two", "after/"} {
		group := generateFiles(prefix, uint64(seed), fileCount, size)
		c.saveFiles(group)
		maps.Copy(files, group)
	}
	c.WaitUntilVerified()
	isSingleCopy := map[object.FileID]bool{}
	for path := range files {
		if servers := c.listMirrorServers(path); len(servers) == 2 && servers[0] == "ds0" {
			isSingleCopy[c.getFileID(path)] = true
		}
	}
	c.attachFaultyDisk(c.addDataServer()).limitWriteRate(slowCopyBytesPerSecond)

	c.destroyDataServer("ds0")
	harness.WaitUntil(t, "status shows the rate and the time remaining", func() bool {
		progress := c.GetStatus().Repair
		if progress.RemainingMS > 0 {
			copiedBytes := progress.BytesPerSecond * (time.Duration(progress.RemainingMS+1) * time.Millisecond).Seconds()
			require.GreaterOrEqual(t, copiedBytes, float64(progress.BacklogBytes), "the time remaining is too short: %+v", progress)
		}
		return progress.BytesPerSecond > 0 && progress.RemainingMS > 0
	})
	c.requireIntact(files)
	// Until the scan of the lost server has found a file, others rightly use the idle disk.
	var scanEnd int64
	for path := range files {
		if explanation := c.ExplainFile(path); isSingleCopy[explanation.File] {
			require.Equal(t, "evidence", explanation.History[0].Kind, "the first event of %s", path)
			scanEnd = max(scanEnd, explanation.History[0].Time.UnixNano())
		}
	}
	copies := c.ReadEvents().SelectKind(eventlog.KindCopyStart).SelectRole(eventlog.RoleTarget)
	overtakingFiles, overtakingCount := map[object.FileID]bool{}, 0
	for _, event := range copies {
		if isSingleCopy[event.Object.File] {
			overtakingCount = len(overtakingFiles)
		} else if event.TimeNanoseconds > scanEnd {
			overtakingFiles[event.Object.File] = true
		}
	}
	require.NotEmpty(t, isSingleCopy)
	require.GreaterOrEqual(t, len(overtakingFiles), fileCount, "too few files with two copies remained after the scan to test their order")
	t.Logf("overtaking files: %d", overtakingCount)
	require.Less(t, overtakingCount, fileCount/2, "of %d files with two copies, those copied before the last file with one", 2*fileCount)
}

// Scenario 7: the MDS restarts three times during a rebuild with a long queue and a large file.
func TestRebuildSurvivesRepeatedMDSRestarts(t *testing.T) {
	t.Parallel()
	const smallFileCount, largeSize = 3000, 96 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := contentByPath{"large": generateData(1, largeSize)}
	c.saveFiles(files)
	smallFiles := generateFiles("small", 2, smallFileCount, 4*kibibyte)
	c.saveFiles(smallFiles)
	maps.Copy(files, smallFiles)
	c.WaitUntilVerified()
	c.destroyDataServer("ds0")
	harness.WaitUntil(t, "every file is queued", func() bool { return c.GetStatus().PendingRepairCount == len(files) })
	c.RestartMDS()
	harness.WaitUntil(t, "the queue survives a restart", func() bool { return c.GetStatus().PendingRepairCount == len(files) })

	c.applyToNodes(c.KillNode, "ds1")
	disk := c.attachFaultyDisk(c.addDataServer())
	disk.limitWriteRate(slowCopyBytesPerSecond)
	c.startNodes("ds1")
	for range 3 {
		disk.waitForWrittenBytes(largeSize / 8)
		c.RestartMDS()
		require.Positive(t, c.GetStatus().PendingRepairCount)
	}
	disk.removeLimits()
	c.requireIntact(files)
	require.InEpsilon(t, files.countBytes(), c.ReadEvents().SumCopiedBytes(), 0.05, "bytes copied")
}

func TestFilesChangeDuringTheirRepair(t *testing.T) {
	t.Parallel()
	const size = 16 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	files := contentByPath{}
	for seed, path := range []string{"deleted", "replaced", "truncated", "rewritten"} {
		files[path] = generateData(uint64(seed), size)
	}
	c.saveFiles(files)
	disk := c.attachFaultyDisk(c.addDataServer())
	disk.limitWriteRate(slowCopyBytesPerSecond)
	c.destroyDataServer("ds0")
	disk.waitForWrittenBytes(size / 2)

	ctx := c.newContext()
	require.NoError(t, c.client.Remove(ctx, "deleted"))
	require.NoError(t, c.client.Truncate(ctx, "truncated", 1000))
	require.NoError(t, c.client.Truncate(ctx, "truncated", size))
	require.NoError(t, c.client.Rename(ctx, "truncated", "replaced"))
	clear(files["truncated"][1000:])
	files = contentByPath{"replaced": files["truncated"], "rewritten": generateData(9, mebibyte)}
	c.saveFiles(contentByPath{"rewritten": files["rewritten"]})
	disk.removeLimits()
	c.requireIntact(files)
	c.waitForObjectCount("ds1", len(files))
	c.waitForObjectCount("ds2", len(files))
}
