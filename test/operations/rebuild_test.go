package operations

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const (
	mebibyte               = 1 << 20
	rebuildDataServerCount = 6
)

// BenchmarkRebuild measures the time from declaring a destroyed data server dead
// to full redundancy on an idle cluster. Run it with -benchtime 1x.
func BenchmarkRebuild(b *testing.B) {
	b.Run("large", func(b *testing.B) { measureRebuild(b, 96, 32*mebibyte) })
	b.Run("small", func(b *testing.B) { measureRebuild(b, 60000, 4096) })
}

func measureRebuild(b *testing.B, fileCount, size int) {
	c := startCluster(b, clustertest.Options{DataServerCount: rebuildDataServerCount})
	c.writeFiles("/data", fileCount, size)
	c.stopServer("ds0")
	require.NoError(b, os.RemoveAll(c.getNode("ds0").Directory))
	before, err := c.Admin().GetStatus(b.Context())
	require.NoError(b, err)
	lostCount := float64(findServer(before, "ds0").ObjectCount)

	startTime := time.Now()
	c.runCommand("set-server-state", "ds0", "dead")
	after := c.WaitUntilVerified()
	seconds := time.Since(startTime).Seconds()

	require.EqualValues(b, lostCount, after.CompletedRepairCount-before.CompletedRepairCount)
	lostBytes := lostCount * float64(size)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(lostCount/seconds, "files/s")
	b.ReportMetric(lostBytes/mebibyte/seconds, "MiB/s")
	b.ReportMetric(float64(after.RepairBytesCopied-before.RepairBytesCopied)/lostBytes, "copied/lost")
	if size >= mebibyte {
		b.ReportMetric(measureDiskCopyRate(b, int(lostBytes)/mebibyte), "disk-MiB/s")
	}
	c.runCommand("verify", "/")
}

// measureDiskCopyRate returns the MiB/s at which the disk copies files with direct
// I/O and one final sync each. That is the limit of servers that share the disk.
func measureDiskCopyRate(b *testing.B, mebibyteCount int) float64 {
	const streamCount = 16
	chunkCount, directory := mebibyteCount/streamCount, b.TempDir()
	runStreams := func(source, target string) {
		var streams errgroup.Group
		for index := range streamCount {
			suffix := string(rune('a' + index))
			streams.Go(func() error {
				return copyDirectly(filepath.Join(directory, source+suffix), filepath.Join(directory, target+suffix), chunkCount)
			})
		}
		require.NoError(b, streams.Wait())
	}
	runStreams("empty", "source")
	startTime := time.Now()
	runStreams("source", "target")
	return float64(chunkCount*streamCount) / time.Since(startTime).Seconds()
}

// copyDirectly copies chunkCount MiB. It writes random data beyond the end of the source, which it creates if necessary.
func copyDirectly(sourcePath, targetPath string, chunkCount int) error {
	// A mapping is page-aligned, as O_DIRECT requires.
	buffer, err := unix.Mmap(-1, 0, mebibyte, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return err
	}
	defer func() { _ = unix.Munmap(buffer) }()
	copy(buffer, harness.GenerateData(1, mebibyte))
	source, err := os.OpenFile(sourcePath, os.O_RDONLY|os.O_CREATE|syscall.O_DIRECT, 0o600)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(targetPath, os.O_WRONLY|os.O_CREATE|syscall.O_DIRECT, 0o600)
	if err != nil {
		return err
	}
	defer target.Close()
	if err := unix.Fallocate(int(target.Fd()), 0, 0, int64(chunkCount)*mebibyte); err != nil {
		return err
	}
	for range chunkCount {
		if _, err := unix.Read(int(source.Fd()), buffer); err != nil {
			return err
		}
		if _, err := target.Write(buffer); err != nil {
			return err
		}
	}
	return target.Sync()
}
