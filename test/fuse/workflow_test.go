package fuse_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

var (
	taskCount  = flag.Int("task-count", 300, "tasks in scenario 16; the full size is 10000")
	entryCount = flag.Int("entry-count", 10_000, "directory entries in scenario 20; the full size is 1000000")
)

// runConcurrently calls task for every index below count, until one fails.
func runConcurrently(t *testing.T, count, threadCount int, task func(index int) error) {
	t.Helper()
	threads, ctx := errgroup.WithContext(t.Context())
	for threadIndex := range threadCount {
		threads.Go(func() (err error) {
			for index := threadIndex; index < count && err == nil && ctx.Err() == nil; index += threadCount {
				err = task(index)
			}
			return err
		})
	}
	require.NoError(t, threads.Wait())
}

// Scenario 16.
func TestOutputsAreCompleteWhenExitCodeAppears(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	runConcurrently(t, *taskCount, 16, func(taskIndex int) error {
		outputs := [][]byte{generateData(uint64(taskIndex), 2000+taskIndex%100), generateData(uint64(taskIndex), 70_000)}
		getPath := func(mountIndex int, name any) string {
			return cluster.getPath(mountIndex, strconv.Itoa(taskIndex), fmt.Sprint(name))
		}
		hosts, ctx := errgroup.WithContext(t.Context())
		hosts.Go(func() error {
			err := os.Mkdir(getPath(0, ""), 0o755)
			for index, output := range outputs {
				err = errors.Join(err, os.WriteFile(getPath(0, index), output, 0o644))
			}
			return errors.Join(err, os.WriteFile(getPath(0, ".exitcode"), []byte("0"), 0o644))
		})
		hosts.Go(func() error {
			// Polling also puts the incomplete outputs into this host's caches.
			err := fs.ErrNotExist
			for errors.Is(err, fs.ErrNotExist) && ctx.Err() == nil {
				_, _ = os.ReadDir(getPath(1, ""))
				_, _ = os.ReadFile(getPath(1, 0))
				_, _ = os.Stat(getPath(1, 1))
				_, err = os.Stat(getPath(1, ".exitcode"))
			}
			for index, output := range slices.Backward(outputs) {
				err = errors.Join(err, compareSize(getPath(1, index), len(output)), compareFile(getPath(1, index), output))
			}
			return err
		})
		return hosts.Wait()
	})
}

func compareSize(path string, expected int) error {
	info, err := os.Stat(path)
	if err == nil && info.Size() != int64(expected) {
		err = fmt.Errorf("%s has size %d, expected %d", path, info.Size(), expected)
	}
	return err
}

// Scenario 17.
func TestNameChangesAreVisibleAtOnce(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	require.NoError(t, os.Mkdir(cluster.getPath(0, "directory"), 0o755))
	writerPath, readerPath := cluster.getPath(0, "directory", "name"), cluster.getPath(1, "directory", "name")
	for round := range coherenceRoundCount {
		require.NoFileExists(t, readerPath)
		writeFile(t, writerPath, strings.Repeat("x", round))
		require.EqualValues(t, round, statFile(t, readerPath).Size)
		entries, err := os.ReadDir(cluster.getPath(1, "directory"))
		require.NoError(t, err)
		require.Len(t, entries, 1)
		require.NoError(t, os.Remove(writerPath))
	}
}

// Scenario 19.
func TestRepairDrainAndLateCommitKeepModifyTimeAndInode(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{DataServerCount: 4})
	alignments := generateData(1, 3<<20)
	writeFile(t, cluster.getPath(0, "sample.bam"), string(alignments))
	writeFile(t, cluster.getPath(1, "sample.bam.bai"), "index")

	explicitTime := time.Unix(1_600_000_000, 123_456_789)
	copied := openFile(t, cluster.getPath(0, "copy.bam"), os.O_CREATE|os.O_WRONLY)
	_, err := copied.Write(alignments)
	require.NoError(t, err)
	require.NoError(t, os.Chtimes(copied.Name(), explicitTime, explicitTime))
	require.NoError(t, copied.Close())

	describeFiles := func(mountIndex int) (modifyTimes []int64, inodes []uint64) {
		for _, name := range []string{"copy.bam", "sample.bam", "sample.bam.bai"} {
			status := statFile(t, cluster.getPath(mountIndex, name))
			modifyTimes, inodes = append(modifyTimes, status.Mtim.Nano()), append(inodes, status.Ino)
		}
		return modifyTimes, inodes
	}
	expectedTimes, expectedInodes := describeFiles(0)
	require.Equal(t, explicitTime.UnixNano(), expectedTimes[0])
	require.IsIncreasing(t, expectedTimes)
	for _, disturb := range []func(){
		func() { cluster.RestartNode("mds0") },
		func() { cluster.replaceMirror("/sample.bam", admin.ServerDead) },
		func() { cluster.replaceMirror("/sample.bam", admin.ServerDraining) },
	} {
		disturb()
		modifyTimes, inodes := describeFiles(1)
		require.Equal(t, expectedTimes, modifyTimes)
		require.Equal(t, expectedInodes, inodes)
	}
	require.NoError(t, compareFile(cluster.getPath(1, "sample.bam"), alignments))
}

// Scenario 20.
func TestLargeDirectoryListsCompletelyWhileItChanges(t *testing.T) {
	const maxListingMemoryKiB = 64 << 10
	cluster := startCluster(t, clustertest.Options{})
	creator := cluster.NewClient(client.Options{})
	directory, err := creator.MkdirAt(t.Context(), creator.Root(), "large", 0o755)
	require.NoError(t, err)
	// The kernel serializes a mount's creates in one directory, so the Go client fills it.
	runConcurrently(t, *entryCount, 256, func(index int) error {
		_, err := creator.MknodAt(t.Context(), directory.Handle, fmt.Sprint("entry-", index), syscall.S_IFREG|0o644, 0, 0)
		return err
	})

	var latencies []time.Duration
	repeatDuring(t, func() error {
		start := time.Now()
		err := os.WriteFile(cluster.getPath(0, "large", fmt.Sprint("transient-", len(latencies))), []byte("data"), 0o644)
		if oldIndex := len(latencies) - 20; err == nil && oldIndex >= 0 {
			err = os.Remove(cluster.getPath(0, "large", fmt.Sprint("transient-", oldIndex)))
		}
		latencies = append(latencies, time.Since(start))
		return err
	}, func() {
		memoryBefore := cluster.getPeakMemoryKiB("mount1")
		requireEachEntryOnce(t, openFile(t, cluster.getPath(1, "large"), os.O_RDONLY))
		memoryGrowth := cluster.getPeakMemoryKiB("mount1") - memoryBefore
		t.Logf("listing %d entries raised the mount's peak memory by %d KiB", *entryCount, memoryGrowth)
		require.Less(t, memoryGrowth, maxListingMemoryKiB)
		runConcurrently(t, *entryCount, 64, func(index int) error {
			return compareSize(cluster.getPath(1, "large", fmt.Sprint("entry-", index)), 0)
		})
	})
	slices.Sort(latencies)
	t.Logf("create and remove on the other host: median %s, p99 %s", latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}

func requireEachEntryOnce(t *testing.T, directory *os.File) {
	isListed, stableCount := make(map[string]bool), 0
	for {
		names, err := directory.Readdirnames(1000)
		if errors.Is(err, io.EOF) {
			break
		}
		require.NoError(t, err)
		for _, name := range names {
			require.False(t, isListed[name], "%s is listed twice", name)
			isListed[name] = true
			if strings.HasPrefix(name, "entry-") {
				stableCount++
			}
		}
	}
	require.Equal(t, *entryCount, stableCount)
}

func (c *mountedCluster) getPeakMemoryKiB(nodeName string) int {
	status, err := c.GetNodeStatus(nodeName)
	require.NoError(c.t, err)
	match := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(readFile(c.t, fmt.Sprintf("/proc/%d/status", status.PID)))
	size, err := strconv.Atoi(match[1])
	require.NoError(c.t, err)
	return size
}

// Scenario 21.
func TestEveryHardLinkSurvivesUnlinkAndRepair(t *testing.T) {
	const linkCount = 2000
	cluster := startCluster(t, clustertest.Options{})
	content := generateData(1, 50_000)
	writeFile(t, cluster.getPath(0, "original"), string(content))
	getLinkPath := func(mountIndex, index int) string { return cluster.getPath(mountIndex, strconv.Itoa(index), "link") }
	runConcurrently(t, linkCount, 16, func(index int) error {
		mountIndex := index % 2
		return errors.Join(
			os.Mkdir(cluster.getPath(mountIndex, strconv.Itoa(index)), 0o755),
			os.Link(cluster.getPath(mountIndex, "original"), getLinkPath(mountIndex, index)),
		)
	})
	require.NoError(t, os.Remove(cluster.getPath(0, "original")))
	cluster.replaceMirror("/0/link", admin.ServerDead)
	require.EqualValues(t, linkCount, statFile(t, getLinkPath(1, 0)).Nlink)
	runConcurrently(t, linkCount, 16, func(index int) error { return compareFile(getLinkPath(1, index), content) })
}
