package kernel

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestTwoHostsShareFiles(t *testing.T) {
	runOnVersions(t, []clientVersion{linux612V42, linux612V41, {kernel: "6.12", protocol: "4.2", isRelayed: true}}, func(t *testing.T, g *guest) {
		other := startGuest(t, clientVersion{kernel: "6.1", protocol: g.version.protocol, isRelayed: g.version.isRelayed})
		runSubtest := func(name string, options clustertest.Options, check func(t *testing.T, first, second *mount)) {
			t.Run(name, func(t *testing.T) {
				first := g.mountNewCluster(t, options)
				check(t, first, other.mountCluster(t, first.cluster, first.cluster.MDSAddresses()[0]))
			})
		}
		runSubtest("close_to_open", clustertest.Options{}, checkCloseToOpen)
		runSubtest("flush_without_commit", clustertest.Options{}, func(t *testing.T, first, second *mount) {
			checkFlushWithoutCommit(t, first, second, "first")
			checkFlushWithoutCommit(t, second, first, "second")
		})
		runSubtest("disjoint_small_writes", clustertest.Options{}, func(t *testing.T, first, second *mount) {
			checkDisjointWriters(t, first, second, 64*kibibyte, 40)
		})
		runSubtest("disjoint_large_writes", clustertest.Options{}, func(t *testing.T, first, second *mount) {
			checkDisjointWriters(t, first, second, 8*mebibyte, 2)
		})
		runSubtest("discarded_layout", clustertest.Options{}, checkDiscardedLayout)
		runSubtest("overlapping_writers", clustertest.Options{}, checkOverlappingWriters)
		runSubtest("truncate_under_writer", clustertest.Options{}, checkTruncateUnderWriter)
		runSubtest("reader_of_moved_mirror", clustertest.Options{}, checkReaderOfMovedMirror)
		runSubtest("locks", shortLeaseOptions, checkLocks)
	})
}

// checkCloseToOpen follows a workflow engine that polls for the exit code of a task on another host.
func checkCloseToOpen(t *testing.T, writer, reader *mount) {
	for round := range 40 {
		marker := fmt.Sprintf("%d.exitcode", round)
		_, err := reader.guest.call("ReadFile", Request{Path: reader.directory + "/" + marker})
		require.ErrorContains(t, err, syscall.ENOENT.Error())
		content := generateBytes(byte(round), 1+round%7*10*kibibyte)
		writer.guest.writeFile(t, writer.directory+"/output", content)
		writer.guest.writeFile(t, writer.directory+"/"+marker, []byte("0"))
		require.Equal(t, "0", string(reader.guest.readFile(t, reader.directory+"/"+marker)))
		requireEqualBytes(t, content, reader.guest.readFile(t, reader.directory+"/output"), "output")
		if round%3 == 0 {
			writer, reader = reader, writer
		}
	}
}

// checkFlushWithoutCommit keeps one descriptor open, so that closing another one,
// or releasing a lock, flushes the data but sends no LAYOUTCOMMIT.
func checkFlushWithoutCommit(t *testing.T, writer, reader *mount, name string) {
	content := generateBytes(15, 4*kibibyte)
	kept := writer.createFile(name, content)
	for index, offset := range []int{len(content), 0, 3 * len(content)} {
		data := generateBytes(byte(index), 4*kibibyte)
		content = overwriteBytes(content, offset, data)
		file := writer.openFile(name, unix.O_RDWR)
		require.NoError(t, file.Write(offset, data))
		require.NoError(t, file.Close())
		requireEqualBytes(t, content, reader.guest.readFile(t, reader.directory+"/"+name), name+" after close")
	}

	locked := reader.openFile(name, unix.O_RDONLY)
	require.NoError(t, kept.Lock(unix.F_SETLK, unix.F_WRLCK, 0, 0))
	require.NoError(t, kept.Write(len(content), content))
	require.NoError(t, kept.Lock(unix.F_SETLK, unix.F_UNLCK, 0, 0))
	require.NoError(t, locked.Lock(unix.F_SETLK, unix.F_RDLCK, 0, 0))
	data, err := locked.Read(len(content), len(content))
	require.NoError(t, err)
	requireEqualBytes(t, content, data, name+" after unlock")
	require.NoError(t, locked.Close())
	require.NoError(t, kept.Close())
}

// writeConcurrently saves blockCount blocks from each mount, as getBlock returns them.
func writeConcurrently(t *testing.T, name string, mounts []*mount, blockCount int, getBlock func(writer, index int) (offset int, data []byte)) {
	var writers errgroup.Group
	start := time.Now()
	for writer, m := range mounts {
		file := m.openFile(name, unix.O_RDWR|unix.O_CREAT)
		writers.Go(func() error {
			for index := range blockCount {
				if err := file.WriteAndSync(getBlock(writer, index)); err != nil {
					return errors.Join(err, file.Close())
				}
			}
			return file.Close()
		})
	}
	require.NoError(t, writers.Wait())
	for index, m := range mounts {
		if m.guest.version.isRelayed {
			m.guest.requireDataPath(t)
			continue
		}
		require.Empty(t, m.guest.readTrace(t).selectEvents(lateFallbackPattern), "Linux can hang if a flush moves to the metadata server halfway")
		fallbackCount := len(m.guest.readTrace(t).selectEvents(fallbackPattern))
		require.NoError(t, m.createFile(fmt.Sprint("private", index), generateBytes(1, 64*kibibyte)).Close())
		require.Len(t, m.guest.readTrace(t).selectEvents(fallbackPattern), fallbackCount, "only the contended file may leave the direct path")
	}
	t.Logf("%d saved writes in %s", blockCount*len(mounts), time.Since(start))
}

func checkDisjointWriters(t *testing.T, first, second *mount, blockSize, blockCount int) {
	const name = "shared"
	content := generateBytes(9, 2*blockCount*blockSize)
	writeConcurrently(t, name, []*mount{first, second}, blockCount, func(writer, index int) (int, []byte) {
		offset := (2*index + writer) * blockSize
		return offset, content[offset : offset+blockSize]
	})
	first.requireContent(name, content)
	second.requireContent(name, content)
	// Linux reports no write that a recall cancels, although it may have reached one mirror.
	canceledWrites := slices.Concat(first.guest.readTrace(t), second.guest.readTrace(t)).selectEvents(`ff_layout_write_error`)
	history := first.describeHistory(name)
	if len(canceledWrites) == 0 {
		require.Empty(t, history, "contention without a canceled write needs no repair")
	}
	for _, line := range history {
		if strings.HasPrefix(line, "evidence:") {
			require.Regexp(t, `^evidence: mirrors differ( on \S+)?$`, line, "history: %q", history)
		}
	}
	// The history keeps only its latest events, and a failed write has the same tracepoint as a canceled one.
	status := first.waitUntilVerified()
	require.Zero(t, status.AcceptedReportCount+status.RejectedReportCount, "error reports")
	require.LessOrEqual(t, status.CompletedRepairCount, uint64(len(canceledWrites)), "repairs beyond the canceled writes %q", canceledWrites)
	require.LessOrEqual(t, status.RepairBytesCopied, countBlockBytes(t, canceledWrites), "bytes copied beyond the canceled writes %q", canceledWrites)
	t.Logf("%d canceled writes, %d repairs, %d bytes copied", len(canceledWrites), status.CompletedRepairCount, status.RepairBytesCopied)
}

// countBlockBytes sums the sizes of the blocks that each traced write touches.
func countBlockBytes(t *testing.T, writes trace) (byteCount uint64) {
	for _, event := range writes {
		var offset, length uint64
		_, fields, _ := strings.Cut(event, " offset=")
		_, err := fmt.Sscanf(fields, "%d count=%d", &offset, &length)
		require.NoError(t, err, event)
		byteCount += ((offset+length-1)/object.BlockSize - offset/object.BlockSize + 1) * object.BlockSize
	}
	return byteCount
}

func checkOverlappingWriters(t *testing.T, first, second *mount) {
	const name, blockSize, blockCount = "shared", 100_000, 40
	writeConcurrently(t, name, []*mount{first, second}, blockCount, func(writer, index int) (int, []byte) {
		return index % 4 * blockSize / 3, generateBytes(byte(2*index+writer), blockSize)
	})
	content := first.readMirrors(name)
	require.Len(t, content, 2*blockSize)
	first.requireContent(name, content)
	second.requireContent(name, content)
}

// checkTruncateUnderWriter truncates while the writer holds a layout and has a LAYOUTCOMMIT pending.
func checkTruncateUnderWriter(t *testing.T, writer, truncator *mount) {
	const name, size, truncatedSize = "shared", mebibyte, 8 * kibibyte
	content := generateBytes(10, size)
	file := writer.createFile(name, content[:size/2])
	require.NoError(t, file.Write(size/2, content[size/2:]))
	require.NoError(t, file.SyncData())
	truncator.runScript(fmt.Sprintf("truncate --size %d %s", truncatedSize, name))
	require.NoError(t, file.WriteAndSync(0, content[:4*kibibyte]))
	require.NoError(t, file.Close())
	writer.requireContent(name, content[:truncatedSize])
	truncator.requireContent(name, content[:truncatedSize])
}

// checkReaderOfMovedMirror replaces every mirror that an open reader's layout names.
func checkReaderOfMovedMirror(t *testing.T, writer, reader *mount) {
	const name, size = "reference.fa", 64 * kibibyte
	require.NoError(t, writer.createFile(name, generateBytes(0, size)).Close())
	file := reader.openFile(name, unix.O_RDONLY|unix.O_DIRECT)
	for index, mirror := range writer.explainFile(name).Mirrors {
		attributes := writer.runScript("stat --cached=never --format '%i %y' " + name)
		require.NoError(t, writer.cluster.Admin().MoveMirror(t.Context(), "/"+name, mirror.ServerName))
		writer.waitUntilVerified()
		require.Equal(t, attributes, writer.runScript("stat --cached=never --format '%i %y' "+name))

		expected := generateBytes(byte(index+1), size)
		update := writer.openFile(name, unix.O_WRONLY)
		require.NoError(t, update.Write(0, expected))
		require.NoError(t, update.Close())
		data, err := file.Read(0, size)
		require.NoError(t, err)
		requireEqualBytes(t, expected, data, name)
	}
	require.NoError(t, file.Close())
}

// checkDiscardedLayout opens a file under a name that the client has not seen. Linux
// then asks for a write layout, and discards it because it has a read layout.
func checkDiscardedLayout(t *testing.T, first, second *mount) {
	content := generateBytes(14, 4*kibibyte)
	require.NoError(t, second.createFile("original", content).Close())
	second.runScript("ln original link")
	reader := first.openFile("original", unix.O_RDONLY|unix.O_DIRECT)
	_, err := reader.Read(0, len(content))
	require.NoError(t, err)
	require.NoError(t, first.openFile("link", unix.O_RDWR).Close())
	require.NoError(t, reader.Close())
	first.requireContent("link", content)
	require.Empty(t, first.describeHistory("link"))
}

// checkLocks kills the guest of holder.
func checkLocks(t *testing.T, holder, contender *mount) {
	const name = "database"
	held := holder.createFile(name, []byte("old"))
	require.NoError(t, held.Lock(unix.F_SETLK, unix.F_WRLCK, 0, 100))
	holder.runScript("setsid flock flock-file sleep infinity &>/dev/null & while flock --nonblock flock-file true; do sleep 0.1; done")
	contended := contender.openFile(name, unix.O_RDWR)
	requireExclusion := func() {
		require.EqualError(t, contended.Lock(unix.F_SETLK, unix.F_RDLCK, 99, 1), syscall.EAGAIN.Error())
		require.NoError(t, contended.Lock(unix.F_SETLK, unix.F_WRLCK, 100, 100))
		require.Equal(t, "75", contender.runScript("flock --nonblock --conflict-exit-code 75 flock-file true || echo $?"))
	}
	requireExclusion()
	holder.cluster.RestartNode("mds0")
	requireExclusion()
	require.EqualError(t, held.Lock(unix.F_SETLK, unix.F_WRLCK, 150, 1), syscall.EAGAIN.Error())

	acquired := startCall(func() error { return contended.Lock(unix.F_SETLKW, unix.F_WRLCK, 0, 10) })
	require.NoError(t, held.Write(0, []byte("new")))
	require.NoError(t, held.Lock(unix.F_SETLK, unix.F_UNLCK, 0, 10))
	require.NoError(t, <-acquired)
	data, err := contended.Read(0, 10)
	require.NoError(t, err)
	require.Equal(t, "new", string(data))

	holder.guest.kill()
	require.NoError(t, contended.Lock(unix.F_SETLKW, unix.F_WRLCK, 0, 100))
	contender.runScript("flock flock-file true")
	require.NoError(t, contended.Close())
}
