package scenarios

import (
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Streams saturate two of five equal disks. That is no failure, through a restart of the metadata server too.
func TestSaturatedDisksCauseNoRepair(t *testing.T) {
	t.Parallel()
	const streamCount, streamBytes, diskBytesPerSecond = 40, 2 * mebibyte, 6 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	disks := []*faultyDisk{c.attachFaultyDisk("ds0"), c.attachFaultyDisk("ds1")}
	files := generateFiles("stream", 1, streamCount, streamBytes)
	fileByPath := map[string]*client.File{}
	for path, content := range files {
		file, err := c.NewClient(client.Options{}).Create(c.newContext(), path)
		require.NoError(t, err)
		_, err = file.Write(content[:1])
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		fileByPath[path] = file
	}
	for range 3 {
		disks = append(disks, c.attachFaultyDisk(c.addDataServer()))
	}
	for _, disk := range disks {
		disk.limitWriteRate(diskBytesPerSecond)
	}

	var streams errgroup.Group
	var closedCount atomic.Int32
	for path, file := range fileByPath {
		streams.Go(func() error {
			defer closedCount.Add(1)
			if _, err := file.WriteAt(files[path], 0); err != nil {
				return err
			}
			return file.Close()
		})
	}
	harness.WaitUntil(t, "half of the data is written", func() bool { return disks[0].writtenByteCount.Load() > streamCount*streamBytes/2 })
	require.Less(t, int(closedCount.Load()), streamCount, "streams that ended before the restart")
	c.RestartMDS()
	require.NoError(t, streams.Wait())
	c.requireIntact(files)

	log, err := os.ReadFile(c.getNode("mds0").LogPath)
	require.NoError(t, err)
	require.NotContains(t, string(log), "slow disk")
	require.Zero(t, c.GetStatus().CompletedRepairCount)
	var writtenBytes int64
	for _, disk := range disks {
		writtenBytes += disk.writtenByteCount.Load()
	}
	require.Less(t, float64(writtenBytes), 1.1*float64(2*files.countBytes()), "bytes written to all disks")
}
