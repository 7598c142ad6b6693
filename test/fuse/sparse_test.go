package fuse_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func requireSeekResult(t *testing.T, file *os.File, offset int64, whence int, expected int64) {
	t.Helper()
	actual, err := file.Seek(offset, whence)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func TestFallocateOnlyExtends(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	t.Run("size that this host has not seen", func(t *testing.T) {
		descriptor := int(openFile(t, cluster.getPath(0, "file"), os.O_CREATE|os.O_RDWR).Fd())
		_, err := openFile(t, cluster.getPath(1, "file"), os.O_WRONLY).WriteString("unsaved")
		require.NoError(t, err)
		require.NoError(t, unix.Fallocate(descriptor, 0, 0, 2))
		require.Equal(t, "unsaved", readFile(t, cluster.getPath(0, "file")))
		require.NoError(t, unix.Fallocate(descriptor, 0, 4, 5))
		for _, mode := range []uint32{unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_KEEP_SIZE | unix.FALLOC_FL_PUNCH_HOLE, unix.FALLOC_FL_ZERO_RANGE} {
			require.ErrorIs(t, unix.Fallocate(descriptor, mode, 0, 100), unix.EOPNOTSUPP)
		}
		require.ErrorIs(t, unix.Fallocate(descriptor, 0, 1<<50, 1), unix.EFBIG)
		require.Equal(t, "unsaved\x00\x00", readFile(t, cluster.getPath(1, "file")))
	})
	t.Run("concurrent appends", func(t *testing.T) {
		const record, recordCount = "record\n", 100
		allocator := openFile(t, cluster.getPath(0, "log"), os.O_CREATE|os.O_WRONLY)
		appender := openFile(t, cluster.getPath(1, "log"), os.O_WRONLY|os.O_APPEND)
		for range recordCount {
			size := statFile(t, allocator.Name()).Size
			var group errgroup.Group
			group.Go(func() error { return unix.Fallocate(int(allocator.Fd()), 0, size, 1) })
			_, err := appender.WriteString(record)
			require.NoError(t, group.Wait())
			require.NoError(t, err)
		}
		require.NoError(t, appender.Close())
		require.Equal(t, strings.Repeat(record, recordCount), strings.ReplaceAll(readFile(t, allocator.Name()), "\x00", ""))
	})
	t.Run("quota", func(t *testing.T) {
		require.NoError(t, os.Mkdir(cluster.getPath(0, "project"), 0o755))
		output, err := cluster.RunCommand("quota", "set", "/project", "--bytes", "1MiB")
		require.NoError(t, err, output)
		file := openFile(t, cluster.getPath(0, "project", "first"), os.O_CREATE|os.O_WRONLY)
		require.NoError(t, unix.Fallocate(int(file.Fd()), 0, 0, 1<<20))
		other := openFile(t, cluster.getPath(1, "project", "second"), os.O_CREATE|os.O_WRONLY)
		require.ErrorIs(t, unix.Fallocate(int(other.Fd()), 0, 0, 1), unix.EDQUOT)
		_, err = file.Write(generateData(1, 1<<20))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.EqualValues(t, 1<<20, statFile(t, file.Name()).Blocks*512)
	})
	cluster.verifyMirrors()
}

func TestCopiesKeepHoles(t *testing.T) {
	requireTools(t, "cp", "tar", "cmp")
	cluster := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	file := openFile(t, cluster.getPath(0, "sparse"), os.O_CREATE|os.O_WRONLY)
	for _, offset := range []int64{0, 5<<20 + 100, 20 << 20} {
		_, err := file.WriteAt(generateData(1, 5000), offset)
		require.NoError(t, err)
	}
	require.NoError(t, file.Truncate(32<<20))
	require.NoError(t, file.Close())

	directory := t.TempDir()
	runProgram(t, "cp", cluster.getPath(1, "sparse"), cluster.getPath(1, "copy"))
	runProgram(t, "tar", "-C", cluster.getPath(0), "-Scf", filepath.Join(directory, "archive"), "copy")
	runProgram(t, "tar", "-C", directory, "-xf", filepath.Join(directory, "archive"))
	for _, path := range []string{cluster.getPath(1, "copy"), filepath.Join(directory, "copy")} {
		runProgram(t, "cmp", file.Name(), path)
		require.Less(t, statFile(t, path).Blocks*512, int64(1<<20), path)
	}
}

func TestDataIsNeverReportedAsHole(t *testing.T) {
	const dataOffset, size = 2 << 20, 4 << 20
	// A child process of a parallel test would flush the unsaved writes.
	cluster := startSerialCluster(t, clustertest.Options{MDSMemberCount: 3})
	runOnHole := func(name string, flag int, test func(t *testing.T, local, remote *os.File)) {
		t.Run(name, func(t *testing.T) {
			local := openFile(t, cluster.getPath(0, name), os.O_CREATE|flag)
			require.NoError(t, local.Truncate(size))
			remote := openFile(t, cluster.getPath(1, name), os.O_RDONLY)
			_, err := remote.Seek(0, unix.SEEK_DATA)
			require.ErrorIs(t, err, unix.ENXIO)
			require.Positive(t, statFile(t, remote.Name()).Blocks)
			test(t, local, remote)
		})
	}
	writeData := func(t *testing.T, file *os.File, offset int64, length int) {
		_, err := file.WriteAt(generateData(1, length), offset)
		require.NoError(t, err)
	}
	runOnHole("UnsavedWrite", os.O_WRONLY, func(t *testing.T, local, _ *os.File) {
		writeData(t, local, dataOffset, 10)
		requireSeekResult(t, local, 0, unix.SEEK_DATA, dataOffset)
		requireSeekResult(t, local, dataOffset, unix.SEEK_HOLE, dataOffset+4096)
	})
	runOnHole("DirtyMappedPage", os.O_RDWR, func(t *testing.T, local, _ *os.File) {
		reader := openFile(t, local.Name(), os.O_RDONLY)
		mapFile(t, local, size, unix.PROT_READ|unix.PROT_WRITE)[dataOffset] = 1
		requireSeekResult(t, reader, 0, unix.SEEK_DATA, dataOffset)
	})
	runOnHole("OtherHost", os.O_WRONLY|os.O_SYNC, func(t *testing.T, local, remote *os.File) {
		writeData(t, local, 2*size, 10)
		requireSeekResult(t, remote, 0, unix.SEEK_DATA, 2*size)
		writeData(t, local, dataOffset, 10)
		requireSeekResult(t, remote, 0, unix.SEEK_DATA, dataOffset)
	})
	runOnHole("Overwrites", os.O_WRONLY|os.O_SYNC, func(t *testing.T, local, remote *os.File) {
		for range 4 {
			writeData(t, local, dataOffset, size/4)
		}
		require.NoError(t, local.Close())
		waitUntil(t, "the verification corrects st_blocks", func() bool { return statFile(t, remote.Name()).Blocks*512 == size/4 })
		leader, err := cluster.FindLeader(t.Context())
		require.NoError(t, err)
		cluster.RestartNode(leader.Name)
		requireSeekResult(t, remote, 0, unix.SEEK_DATA, dataOffset)
	})
	runOnHole("StaleMirror", os.O_WRONLY|os.O_SYNC, func(t *testing.T, local, remote *os.File) {
		writeData(t, local, size-10, 10)
		serverName := cluster.getFirstMirrorServer("/StaleMirror")
		require.NoError(t, cluster.KillNode(serverName))
		writeData(t, local, dataOffset, 10)
		require.NoError(t, cluster.StartNode(serverName))
		for range 100 {
			requireSeekResult(t, remote, dataOffset, unix.SEEK_DATA, dataOffset)
			requireSeekResult(t, remote, size-10, unix.SEEK_DATA, size-10)
		}
	})
}
