package fuse_test

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/posixtest"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestPassesPosixTestSuite(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	skipReasonByName := map[string]string{
		"FallocateKeepSize":   "space cannot be reserved",
		"Tmpfile":             "NFS cannot create a file without a name",
		"FcntlFlockLocksFile": "it expects a process's lock to conflict with its own, which POSIX rules out",
		"FdLeak":              "it counts the descriptors of this process, which parallel tests share",
	}
	for name, run := range posixtest.All {
		t.Run(name, func(t *testing.T) {
			if reason, isSkipped := skipReasonByName[name]; isSkipped {
				t.Skip(reason)
			}
			require.NoError(t, os.Mkdir(cluster.getPath(0, name), 0o755))
			run(t, cluster.getPath(0, name))
		})
	}
}

func TestOtherHostSeesPosixFeatures(t *testing.T) {
	cluster := startCluster(t, clustertest.Options{})
	run := func(name string, test func(t *testing.T, local, remote string)) {
		t.Run(name, func(t *testing.T) { test(t, cluster.getPath(0, name), cluster.getPath(1, name)) })
	}
	run("ArbitraryNames", func(t *testing.T, local, remote string) {
		require.NoError(t, os.Mkdir(local, 0o755))
		names := []string{"\x01\n", strings.Repeat("n", 255), "\xff\xfe"}
		for _, name := range names {
			writeFile(t, filepath.Join(local, name), name)
		}
		entries, err := os.ReadDir(remote)
		require.NoError(t, err)
		require.Len(t, entries, len(names))
		for index, entry := range entries {
			require.Equal(t, names[index], readFile(t, filepath.Join(remote, entry.Name())))
		}
		require.ErrorIs(t, os.Mkdir(filepath.Join(local, strings.Repeat("n", 256)), 0o755), syscall.ENAMETOOLONG)
	})
	run("ExclusiveCreate", func(t *testing.T, local, remote string) {
		openFile(t, local, os.O_CREATE|os.O_EXCL|os.O_WRONLY)
		_, err := os.OpenFile(remote, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o644)
		require.ErrorIs(t, err, syscall.EEXIST)
	})
	run("FIFO", func(t *testing.T, local, remote string) {
		require.NoError(t, unix.Mkfifo(local, 0o600))
		require.EqualValues(t, syscall.S_IFIFO|0o600, statFile(t, remote).Mode)
	})
	run("TruncateLeavesZeros", func(t *testing.T, local, remote string) {
		writeFile(t, local, "abcdef")
		require.Equal(t, "abcdef", readFile(t, remote))
		require.NoError(t, os.Truncate(local, 2))
		require.NoError(t, os.Truncate(local, 6))
		require.Equal(t, "ab\x00\x00\x00\x00", readFile(t, remote))
	})
	run("SparseFile", func(t *testing.T, local, remote string) {
		const offset = 20 << 30
		file := openFile(t, local, os.O_CREATE|os.O_WRONLY)
		_, err := file.WriteAt([]byte("end"), offset)
		require.NoError(t, err)
		require.NoError(t, file.Close())
		tail, err := io.ReadAll(io.NewSectionReader(openFile(t, remote, os.O_RDONLY), offset-2, 100))
		require.NoError(t, err)
		require.Equal(t, "\x00\x00end", string(tail))
	})
	run("UnlinkedFileStaysOpen", func(t *testing.T, local, remote string) {
		writeFile(t, local, "before")
		file := openFile(t, local, os.O_RDWR)
		require.NoError(t, os.Remove(remote))
		_, err := file.WriteAt([]byte(" after"), 6)
		require.NoError(t, err)
		require.NoError(t, file.Sync())
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		require.Equal(t, "before after", string(content))
		require.NoFileExists(t, local)
	})
	run("MappedWriteIsSavedByClose", func(t *testing.T, local, remote string) {
		writeFile(t, local, "------")
		file := openFile(t, local, os.O_RDWR)
		copy(mapFile(t, file, 6, unix.PROT_READ|unix.PROT_WRITE), "mapped")
		require.NoError(t, file.Close())
		require.Equal(t, "mapped", readFile(t, remote))
	})
	run("SynchronousWriteIsSaved", func(t *testing.T, local, remote string) {
		for _, test := range []struct {
			access  int
			content string
		}{{os.O_WRONLY, "direct"}, {os.O_RDWR, "through the page cache"}} {
			_, err := openFile(t, local, os.O_CREATE|os.O_SYNC|test.access).WriteString(test.content)
			require.NoError(t, err)
			require.Equal(t, test.content, readFile(t, remote))
		}
	})
	run("ExtendedAttribute", func(t *testing.T, local, remote string) {
		writeFile(t, local, "")
		require.NoError(t, unix.Setxattr(local, "user.sample", []byte("NA12878"), unix.XATTR_CREATE))
		require.ErrorIs(t, unix.Setxattr(remote, "user.sample", nil, unix.XATTR_CREATE), syscall.EEXIST)
		require.Error(t, unix.Setxattr(remote, "trusted.sample", nil, 0))
		size, err := unix.Getxattr(remote, "user.sample", nil)
		require.NoError(t, err)
		value := make([]byte, size)
		_, err = unix.Getxattr(remote, "user.sample", value)
		require.NoError(t, err)
		require.Equal(t, "NA12878", string(value))
	})
	run("ModifyTimesAreInCausalOrder", func(t *testing.T, local, remote string) {
		var previous int64
		for _, path := range []string{local + "1", remote + "2", local + "2", remote + "1"} {
			writeFile(t, path, "content")
			current := statFile(t, path).Mtim.Nano()
			require.Greater(t, current, previous, path)
			previous = current
		}
	})
	run("TimesBeforeEpoch", func(t *testing.T, local, remote string) {
		writeFile(t, local, "")
		expected := time.Unix(-1000, 5)
		require.NoError(t, os.Chtimes(local, expected, expected))
		require.Equal(t, expected.UnixNano(), statFile(t, remote).Mtim.Nano())
	})
	run("FileSystemStatus", func(t *testing.T, local, _ string) {
		var status unix.Statfs_t
		require.NoError(t, unix.Statfs(filepath.Dir(local), &status))
		require.Positive(t, status.Bavail)
		require.EqualValues(t, 255, status.Namelen)
	})
	run("BlockSize", func(t *testing.T, local, remote string) {
		writeFile(t, local, "data")
		require.EqualValues(t, 128<<10, statFile(t, remote).Blksize)
	})
	run("InodeNumberIsFileID", func(t *testing.T, local, remote string) {
		writeFile(t, local, "content")
		explanation, err := cluster.Admin().ExplainFile(t.Context(), "/"+filepath.Base(local))
		require.NoError(t, err)
		require.EqualValues(t, explanation.File, statFile(t, remote).Ino)
	})
}

func TestEachUserHasOwnPermissions(t *testing.T) {
	cluster := startMultiUserCluster(t)
	runAs := func(user uint32, groups []uint32, script string) (string, error) {
		command := exec.Command("sh", "-ec", "cd \"$0\"; "+script, cluster.getPath(0))
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: user, Gid: user, Groups: groups}}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	const owner, member, outsider, labGroup = 1001, 1002, 1003, 2000
	output, err := runAs(owner, []uint32{labGroup}, `umask 007
		mkdir lab; chgrp 2000 lab; chmod g+s lab; echo data >lab/result
		echo secret >private; mkfifo fifo; cp /bin/true program; chmod 711 program
		echo data >setuid; chmod 4777 setuid
		umask 777; echo content >no-rights`)
	require.NoError(t, err, output)
	result := statFile(t, cluster.getPath(1, "lab", "result"))
	require.Equal(t, []uint32{owner, labGroup, syscall.S_IFREG | 0o660}, []uint32{result.Uid, result.Gid, result.Mode})
	require.Equal(t, "content\n", readFile(t, cluster.getPath(1, "no-rights")))

	output, err = runAs(member, []uint32{labGroup}, "echo more >>lab/result; ./program; echo more >>setuid")
	require.NoError(t, err, output)
	require.EqualValues(t, syscall.S_IFREG|0o777, statFile(t, cluster.getPath(1, "setuid")).Mode)

	for _, script := range []string{"cat lab/result", "ls lab", "cat private", "exec 3<>fifo", "chmod 777 private", "rm -f private"} {
		output, err = runAs(outsider, nil, script)
		require.Error(t, err, script)
		require.Regexp(t, "Permission denied|Operation not permitted", output, script)
	}
}
