package fuse_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const readWriteProtection = unix.PROT_READ | unix.PROT_WRITE

func setStatusFlags(t *testing.T, file *os.File, flags int) {
	t.Helper()
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	require.NoError(t, err)
}

func TestWritesSurviveStoresToSamePage(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const writeCount = 1500
	for name, test := range map[string]struct{ openFlags, laterFlags int }{
		"WriteOnly":     {os.O_WRONLY, 0},
		"ReadWrite":     {os.O_RDWR, 0},
		"Append":        {os.O_RDWR | os.O_APPEND, os.O_APPEND},
		"AppendCleared": {os.O_RDWR | os.O_APPEND, 0},
		"AppendSet":     {os.O_RDWR, os.O_APPEND},
		"DirectSet":     {os.O_RDWR, syscall.O_DIRECT},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := cluster.getPath(0, name)
			writeFile(t, path, "-")
			if test.laterFlags&os.O_APPEND == 0 {
				require.NoError(t, os.Truncate(path, 1+writeCount))
			}
			mapping := mapFile(t, openFile(t, path, os.O_RDWR), 1, readWriteProtection)
			writer := openFile(t, path, test.openFlags)
			setStatusFlags(t, writer, test.laterFlags)
			var lastStored byte
			repeatDuring(t, func() error {
				lastStored++
				mapping[0] = lastStored
				return nil
			}, func() {
				for index := range int64(writeCount) {
					_, err := unix.Pwrite(int(writer.Fd()), []byte("W"), 1+index)
					require.NoError(t, err)
					// The next write must find the page dirty again.
					time.Sleep(time.Millisecond)
				}
			})
			require.NoError(t, writer.Close())
			content := readFile(t, cluster.getPath(1, name))
			require.Equal(t, writeCount, strings.Count(content[1:], "W"))
			require.Equal(t, lastStored, content[0])
		})
	}
}

// A write-back makes the kernel zero the last page from the size that it knows. That size
// includes an append only after the reply, by which time a store can have filled the page again.
func TestAppendsSurviveWriteBacksOfLastPage(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	const appendCount = 200
	path := cluster.getPath(0, "file")
	writeFile(t, path, "-")
	mapped := openFile(t, path, os.O_RDWR)
	mapping := mapFile(t, mapped, 1, readWriteProtection)
	appender := openFile(t, path, os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	repeatDuring(t, func() error {
		mapping[0]++
		return unix.SyncFileRange(int(mapped.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	}, func() {
		for range appendCount {
			_, err := appender.WriteString("WW")
			require.NoError(t, err)
		}
	})
	require.NoError(t, mapped.Sync())
	require.Equal(t, 2*appendCount, strings.Count(readFile(t, cluster.getPath(1, "file"))[1:], "W"))
}

func TestAppendOfOtherHostSurvivesStoreToLastPage(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "header ")
	mapping := mapFile(t, openFile(t, cluster.getPath(0, "file"), os.O_RDWR), 1, readWriteProtection)
	mapping[0] = 'H'
	appender := openFile(t, cluster.getPath(1, "file"), os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	_, err := appender.WriteString("record")
	require.NoError(t, err)
	// The kernel learns the new size, and writes the dirty page back up to that size.
	statFile(t, cluster.getPath(0, "file"))
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	require.Equal(t, "Header record", readFile(t, cluster.getPath(1, "file")))
}

func TestAppendOfOtherHostSurvivesWriteBackBeforeItsSizeIsKnown(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "header ")
	mapping := mapFile(t, openFile(t, cluster.getPath(0, "file"), os.O_RDWR), 2, readWriteProtection)
	_, err := openFile(t, cluster.getPath(1, "file"), os.O_WRONLY|os.O_APPEND|os.O_SYNC).WriteString("record")
	require.NoError(t, err)
	// A listing tells the mount the new size, but not the kernel.
	_, err = os.ReadDir(cluster.getPath(0))
	require.NoError(t, err)
	for index, stored := range []byte("HE") {
		mapping[index] = stored
		if index > 0 {
			statFile(t, cluster.getPath(0, "file"))
		}
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	}
	require.Equal(t, "HEader record", readFile(t, cluster.getPath(1, "file")))
}

func TestAppendFlagSetAfterOpenLeavesNoMisplacedPage(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	local := openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_RDWR|os.O_SYNC)
	setStatusFlags(t, local, os.O_APPEND)
	remote := openFile(t, cluster.getPath(1, "file"), os.O_WRONLY|os.O_APPEND|os.O_SYNC)
	const recordSize = 300
	var expected []byte
	for round := range uint64(coherenceRoundCount) {
		for index, file := range []*os.File{remote, local} {
			record := generateData(2*round+uint64(index), recordSize)
			expected = append(expected, record...)
			_, err := file.Write(record)
			require.NoError(t, err)
		}
		// The first read ends at the size that the kernel knows, so it fetches no attributes.
		for _, size := range []int{len(expected) - recordSize, len(expected)} {
			actual := make([]byte, size)
			_, err := local.ReadAt(actual, 0)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected[:size], actual), "round %d, size %d", round, size)
		}
	}
}

func TestMappedDataIsSavedBeforeExitCode(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	for round := range uint64(coherenceRoundCount) {
		name := fmt.Sprint("output-", round)
		expected := generateData(round, 64<<10)
		file := openFile(t, cluster.getPath(0, name), os.O_CREATE|os.O_RDWR)
		require.NoError(t, file.Truncate(int64(len(expected))))
		mapping, err := unix.Mmap(int(file.Fd()), 0, len(expected), readWriteProtection, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		copy(mapping, expected)
		if round%2 == 1 {
			// This open makes the kernel write the pages back before munmap can.
			require.NoError(t, openFile(t, file.Name(), os.O_RDONLY).Close())
		}
		require.NoError(t, unix.Munmap(mapping))
		writeFile(t, cluster.getPath(0, name+".exitcode"), "0")
		require.NoError(t, compareFile(cluster.getPath(1, name), expected))
	}
}

func TestLockExtendsMappingToPresentSize(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "old")
	file := openFile(t, cluster.getPath(0, "file"), os.O_RDWR)
	mapping := mapFile(t, file, 100, readWriteProtection)
	writeFile(t, cluster.getPath(1, "file"), "longer")
	require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
	mapping[5] = 'R'
	require.NoError(t, file.Close())
	require.Equal(t, "longeR", readFile(t, cluster.getPath(1, "file")))
}

func TestTruncatingOpenDiscardsDirtyPages(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	writeFile(t, cluster.getPath(0, "file"), "old content")
	mapFile(t, openFile(t, cluster.getPath(0, "file"), os.O_RDWR), 1, readWriteProtection)[0] = 'O'
	writeFile(t, cluster.getPath(0, "file"), "new")
	require.Equal(t, "new", readFile(t, cluster.getPath(1, "file")))
}

// The mount stores the last byte of an append in the kernel's page. If that is the page's only byte, no READ follows.
// Linux 6.1 keeps that page after the write, whereas newer kernels drop it themselves.
func TestStoreToAppendedFirstByteOfPageIsSaved(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	path := cluster.getPath(0, "file")
	file := openFile(t, path, os.O_RDWR|os.O_CREATE)
	_, err := openFile(t, path, os.O_WRONLY|os.O_APPEND).WriteString("a")
	require.NoError(t, err)
	mapFile(t, file, 1, readWriteProtection)[0] = 'b'
	require.NoError(t, file.Sync())
	require.Equal(t, "b", readFile(t, cluster.getPath(1, "file")))
}
