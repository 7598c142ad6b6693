package fuse_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const coherenceRoundCount = 50

func TestOpenSeesClosedWritesWhileFileIsOpenAndMapped(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const size = 3*4096 + 100
	writeFile(t, cluster.getPath(0, "file"), string(generateData(0, size)))
	modifyTime := statFile(t, cluster.getPath(0, "file")).Mtim
	mapping := mapFile(t, openFile(t, cluster.getPath(1, "file"), os.O_RDONLY), size, unix.PROT_READ)
	for round := range uint64(coherenceRoundCount) {
		// Neither size nor mtime reveals the change. Odd rounds write on the reader's host.
		expected, writerPath := generateData(round+1, size), cluster.getPath(int(round%2), "file")
		writer := openFile(t, writerPath, os.O_WRONLY)
		_, err := writer.Write(expected)
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		require.NoError(t, unix.UtimesNano(writerPath, []unix.Timespec{unix.Timespec(modifyTime), unix.Timespec(modifyTime)}))

		var readers errgroup.Group
		for range 4 {
			readers.Go(func() error { return compareFile(cluster.getPath(1, "file"), expected) })
		}
		require.NoError(t, readers.Wait(), "round %d", round)
		require.True(t, bytes.Equal(expected, mapping), "round %d: the mapping is stale", round)
	}
}

func compareFile(path string, expected []byte) error {
	actual, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%s: its %d bytes differ from the %d expected", path, len(actual), len(expected))
	}
	return err
}

func TestReaderSeesUnsavedWritesOfSameHost(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	path := cluster.getPath(0, "file")
	writeFile(t, path, "aaaa")
	reader, writer, appender := openFile(t, path, os.O_RDONLY), openFile(t, path, os.O_WRONLY), openFile(t, path, os.O_RDWR|os.O_APPEND)
	for _, step := range []struct {
		file           *os.File
		data, expected string
	}{{writer, "b", "baaa"}, {writer, "c", "bcaa"}, {appender, "d", "bcaad"}, {writer, "eeee", "bceeee"}} {
		_, err := step.file.WriteString(step.data)
		require.NoError(t, err)
		actual, err := io.ReadAll(io.NewSectionReader(reader, 0, 100))
		require.NoError(t, err)
		require.Equal(t, step.expected, string(actual))
	}
}

func TestOpenReaderFollowsGrowingFile(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writer := openFile(t, cluster.getPath(0, "log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND)
	reader := openFile(t, cluster.getPath(1, "log"), os.O_RDONLY)
	for _, line := range []string{"first\n", "second\n", "third\n"} {
		_, err := writer.WriteString(line)
		require.NoError(t, err)
		var actual []byte
		waitUntil(t, "the line is visible", func() bool {
			actual, err = io.ReadAll(reader)
			return err != nil || len(actual) > 0
		})
		require.NoError(t, err)
		require.Equal(t, line, string(actual))
	}
}

func TestOpenFollowsReplacedPathAtOnce(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for round := range 10 {
		content, newName := fmt.Sprint("round ", round), fmt.Sprint("new-", round)
		require.NoError(t, os.MkdirAll(cluster.getPath(0, "next", "nested"), 0o755))
		writeFile(t, cluster.getPath(0, "next", "nested", "file"), content)
		writeFile(t, cluster.getPath(0, "next", "nested", newName), "")
		if round > 0 {
			// The reader's kernel learns every name on the old path just before the rename.
			runProgram(t, "ls", "-l", cluster.getPath(1, "current", "nested"))
			statFile(t, cluster.getPath(1, "current", "nested", "file"))
			require.NoError(t, os.Rename(cluster.getPath(0, "current"), cluster.getPath(0, fmt.Sprint("old-", round))))
		}
		require.NoError(t, os.Rename(cluster.getPath(0, "next"), cluster.getPath(0, "current")))
		switch round % 3 {
		case 0:
			require.FileExists(t, cluster.getPath(1, "current", "nested", newName))
		case 1:
			entries, err := os.ReadDir(cluster.getPath(1, "current", "nested"))
			require.NoError(t, err)
			require.Equal(t, newName, entries[1].Name())
		}
		require.Equal(t, content, readFile(t, cluster.getPath(1, "current", "nested", "file")))

		runProgram(t, "ls", "-l", cluster.getPath(1, "current", "nested"))
		writeFile(t, cluster.getPath(0, "temporary"), content+" replaced")
		require.NoError(t, os.Rename(cluster.getPath(0, "temporary"), cluster.getPath(0, "current", "nested", "file")))
		require.Equal(t, content+" replaced", readFile(t, cluster.getPath(1, "current", "nested", "file")))
	}
}

func TestOpenDirectoryStaysUsableWhileItIsRenamed(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	require.NoError(t, os.MkdirAll(cluster.getPath(0, "name-0", "nested"), 0o755))
	writeFile(t, cluster.getPath(0, "name-0", "nested", "file"), "content")
	root, err := os.OpenRoot(cluster.getPath(1, "name-0"))
	require.NoError(t, err)
	defer root.Close()
	repeatDuring(t, func() error {
		_, err := root.ReadFile("nested/file")
		return err
	}, func() {
		for round := range 4 * coherenceRoundCount {
			oldName, newName := fmt.Sprint("name-", round), fmt.Sprint("name-", round+1)
			require.NoError(t, os.Rename(cluster.getPath(round%2, oldName), cluster.getPath(round%2, newName)))
			statFile(t, cluster.getPath(1, newName, "nested"))
		}
	})
}

func TestOpenNeverFailsWhileFileIsReplaced(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "content")
	repeatDuring(t, func() error { return compareFile(cluster.getPath(1, "file"), []byte("content")) }, func() {
		var writers errgroup.Group
		for writerIndex := range 8 {
			writers.Go(func() (err error) {
				temporary := cluster.getPath(0, fmt.Sprint("temporary-", writerIndex))
				for round := 0; round < coherenceRoundCount && err == nil; round++ {
					if err = os.WriteFile(temporary, []byte("content"), 0o644); err == nil {
						err = os.Rename(temporary, cluster.getPath(0, "file"))
					}
				}
				return err
			})
		}
		require.NoError(t, writers.Wait())
	})
}

// O_PATH separates the lookup of each attempt from its open.
func TestRepeatedOpenOfReplacedFileSurvivesPause(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	writeFile(t, cluster.getPath(0, "file"), "content")
	openAfterReplacement := func(pause time.Duration) error {
		found := openFile(t, cluster.getPath(1, "file"), unix.O_PATH)
		runProgram(t, "sh", "-c", `printf content >"$0.new"; mv "$0.new" "$0"`, cluster.getPath(0, "file"))
		time.Sleep(pause)
		return compareFile(fmt.Sprint("/proc/self/fd/", found.Fd()), []byte("content"))
	}
	waitUntil(t, "an attempt gets ESTALE", func() bool { return errors.Is(openAfterReplacement(50*time.Millisecond), syscall.ESTALE) })
	require.NoError(t, openAfterReplacement(2*time.Second))
}

func TestNameCacheShowsNewNamesAndClosedWrites(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	mountPoint := t.TempDir()
	mount := startProgram(t, clustertest.GetExecutable(t), "mount", "--cluster", cluster.Directory(), mountPoint)
	waitUntil(t, "the mount is ready", func() bool { return strings.Contains(readFile(t, "/proc/self/mounts"), " "+mountPoint+" ") })
	defer func() {
		mount.sendSignal(syscall.SIGTERM)
		require.NoError(t, mount.waitForExit())
	}()
	const fileCount = 500
	runConcurrently(t, fileCount, 8, func(index int) error { return os.WriteFile(cluster.getPath(0, fmt.Sprint(index)), nil, 0o644) })
	entries, err := os.ReadDir(mountPoint)
	require.NoError(t, err)
	require.Len(t, entries, fileCount)

	require.NoFileExists(t, mountPoint+"/new")
	for _, name := range []string{"new", "0"} {
		writeFile(t, cluster.getPath(0, name), "content")
		require.Equal(t, "content", readFile(t, mountPoint+"/"+name))
	}

	t.Run("UnlinkSparesADirectoryThatReplacedTheFile", func(t *testing.T) {
		writeFile(t, mountPoint+"/unlinked", "content")
		require.NoError(t, syscall.Unlink(cluster.getPath(0, "unlinked")))
		require.NoError(t, os.Mkdir(cluster.getPath(0, "unlinked"), 0o755))
		require.ErrorIs(t, syscall.Unlink(mountPoint+"/unlinked"), syscall.EISDIR)
		require.DirExists(t, cluster.getPath(0, "unlinked"))
	})
	t.Run("RmdirSparesAFileThatReplacedTheDirectory", func(t *testing.T) {
		require.NoError(t, os.Mkdir(mountPoint+"/replaced", 0o755))
		require.NoError(t, syscall.Rmdir(cluster.getPath(0, "replaced")))
		writeFile(t, cluster.getPath(0, "replaced"), "content")
		require.ErrorIs(t, syscall.Rmdir(mountPoint+"/replaced"), syscall.ENOTDIR)
		require.Equal(t, "content", readFile(t, cluster.getPath(0, "replaced")))
	})
}

// repeatDuring repeats check in the background for as long as work runs.
func repeatDuring(t *testing.T, check func() error, work func()) {
	t.Helper()
	var isDone atomic.Bool
	var background errgroup.Group
	background.Go(func() error {
		for {
			if err := check(); err != nil || isDone.Load() {
				return err
			}
		}
	})
	defer func() {
		isDone.Store(true)
		require.NoError(t, background.Wait())
	}()
	work()
}

const writerCount = 3

// writeFromEachHost opens one file on every mount and runs write on each concurrently.
func writeFromEachHost(t *testing.T, flag int, write func(writerIndex int, file *os.File) error) []byte {
	cluster := startCluster(t, clustertest.Options{MountCount: writerCount})
	var writers errgroup.Group
	for writerIndex := range writerCount {
		// Both access modes take part, because only O_RDWR writes through the page cache.
		file := openFile(t, cluster.getPath(writerIndex, "file"), flag|os.O_CREATE|[]int{os.O_WRONLY, os.O_RDWR}[writerIndex%2])
		writers.Go(func() error {
			if err := write(writerIndex, file); err != nil {
				return err
			}
			return file.Close()
		})
	}
	require.NoError(t, writers.Wait())
	cluster.verifyMirrors()
	content := []byte(readFile(t, cluster.getPath(0, "file")))
	for mountIndex := range writerCount {
		require.NoError(t, compareFile(cluster.getPath(mountIndex, "file"), content))
	}
	return content
}

func writeAndSometimesSync(file *os.File, data []byte, offset, round int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil || round%4 != 0 {
		return err
	}
	return file.Sync()
}

func TestHostsWriteDisjointRanges(t *testing.T) {
	const recordSize, recordCount = 5000, 300 // Neighboring records share pages.
	expected := generateData(1, recordSize*recordCount)
	actual := writeFromEachHost(t, 0, func(writerIndex int, file *os.File) (err error) {
		for index := writerIndex; index < recordCount && err == nil; index += writerCount {
			err = writeAndSometimesSync(file, expected[index*recordSize:][:recordSize], index*recordSize, index)
		}
		return err
	})
	require.True(t, bytes.Equal(expected, actual))
}

func TestHostsWriteOverlappingRanges(t *testing.T) {
	const recordSize, stride, recordCount = 100_000, 30_000, 60
	var dataByWriter [writerCount][]byte
	for writerIndex := range dataByWriter {
		dataByWriter[writerIndex] = generateData(uint64(writerIndex), stride*(recordCount-1)+recordSize)
	}
	actual := writeFromEachHost(t, 0, func(writerIndex int, file *os.File) (err error) {
		for index := 0; index < recordCount && err == nil; index++ {
			err = writeAndSometimesSync(file, dataByWriter[writerIndex][index*stride:][:recordSize], index*stride, index)
		}
		return err
	})
	require.Len(t, actual, len(dataByWriter[0]))
	for offset, value := range actual {
		if value != dataByWriter[0][offset] && value != dataByWriter[1][offset] && value != dataByWriter[2][offset] {
			t.Fatalf("byte %d is %#x, which no host wrote there", offset, value)
		}
	}
}

func TestAppendsOfHostsAreAtomic(t *testing.T) {
	const lineCount = 400
	formatLine := func(writerIndex, lineIndex int) string {
		return fmt.Sprintf("%d %d %s\n", writerIndex, lineIndex, strings.Repeat("x", lineIndex*37%9000))
	}
	content := writeFromEachHost(t, os.O_APPEND, func(writerIndex int, file *os.File) (err error) {
		for lineIndex := 0; lineIndex < lineCount && err == nil; lineIndex++ {
			if _, err = file.WriteString(formatLine(writerIndex, lineIndex)); err == nil && lineIndex%16 == 0 {
				err = file.Sync()
			}
		}
		return err
	})
	var countByWriter [writerCount]int
	for line := range strings.Lines(string(content)) {
		writerIndex := int(line[0] - '0')
		require.Less(t, writerIndex, writerCount)
		require.Equal(t, formatLine(writerIndex, countByWriter[writerIndex]), line)
		countByWriter[writerIndex]++
	}
	require.Equal(t, [writerCount]int{lineCount, lineCount, lineCount}, countByWriter)
}
