package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/admin/transfer"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestArchiveCopyKeepsOwnersXattrsAndHardLinks(t *testing.T) {
	t.Parallel()
	source, result := filepath.Join(t.TempDir(), "tree"), filepath.Join(t.TempDir(), "tree")
	createTree(t, source)
	original := filepath.Join(source, "lane1/reads1.fastq")
	linkNames := []string{"lane1/reads1.fastq", "second", "deep/third"}
	for _, name := range linkNames[1:] {
		require.NoError(t, os.Link(original, filepath.Join(source, name)))
	}
	if err := unix.Setxattr(original, "user.sample", []byte("NA12878"), 0); errors.Is(err, unix.ENOTSUP) {
		t.Skipf("%s has no user xattrs", source)
	}
	uid, gid := os.Geteuid(), os.Getegid()
	if uid == 0 {
		uid, gid = 1001, 1002
	}
	ownedNames := []string{"second", "lane1", "dangling", "fifo"}
	for _, name := range ownedNames {
		require.NoError(t, os.Lchown(filepath.Join(source, name), uid, gid))
	}
	require.NoError(t, os.Chmod(original, 0o755|os.ModeSetuid))

	cluster := clustertest.Start(t, clustertest.Options{})
	runCommand(t, cluster, "cp", "-a", source, remotePrefix+"/")
	runCommand(t, cluster, "cp", "-a", original, filepath.Join(source, "second"), remotePrefix+"/")
	runCommand(t, cluster, "cp", "-a", original, filepath.Join(source, "second"), remotePrefix+"/") // The targets exist.
	runCommand(t, cluster, "cp", "-a", remotePrefix+"/tree", result)

	require.Equal(t, describeTree(t, source), describeTree(t, result))
	getStatus := func(name string) (status syscall.Stat_t) {
		require.NoError(t, syscall.Lstat(filepath.Join(result, name), &status))
		return status
	}
	for _, name := range ownedNames {
		require.Equal(t, [2]int{uid, gid}, [2]int{int(getStatus(name).Uid), int(getStatus(name).Gid)}, name)
	}
	for _, name := range linkNames {
		require.Equal(t, getStatus(linkNames[0]).Ino, getStatus(name).Ino, name)
	}
	value := make([]byte, 64)
	size, err := unix.Getxattr(filepath.Join(result, "second"), "user.sample", value)
	require.NoError(t, err)
	require.Equal(t, "NA12878", string(value[:size]))
}

func TestKilledImportResumes(t *testing.T) {
	t.Parallel()
	const fileCount = 1000
	source := filepath.Join(t.TempDir(), "tree")
	createTree(t, source)
	for index := range fileCount {
		require.NoError(t, os.WriteFile(filepath.Join(source, fmt.Sprint("sample", index)), fmt.Append(nil, index), 0o644))
	}
	cluster := clustertest.Start(t, clustertest.Options{MDSMemberCount: 3})
	interrupted := exec.Command(clustertest.GetExecutable(t), "cp", "--cluster", cluster.Directory(), "-a", "-j2", source, remotePrefix+"/")
	require.NoError(t, interrupted.Start())
	require.Eventually(t, func() bool {
		listing, _ := cluster.RunCommand("ls", "/tree") // It fails until the directory exists.
		return strings.Contains(listing, "sample")
	}, time.Minute, time.Millisecond)
	require.NoError(t, interrupted.Process.Kill())
	_ = interrupted.Wait() // The copy may have finished.

	resume := func() transfer.Summary {
		return decodeJSON[transfer.Summary](t, runCommand(t, cluster, "cp", "--json", "-au", source, remotePrefix+"/"))
	}
	first := resume()
	require.Positive(t, first.CurrentCount)
	require.Equal(t, transfer.Summary{DirectoryCount: first.DirectoryCount, CurrentCount: first.CurrentCount + first.FileCount}, resume())
	result := filepath.Join(t.TempDir(), "tree")
	runCommand(t, cluster, "cp", "-a", remotePrefix+"/tree", result)
	require.Equal(t, describeTree(t, source), describeTree(t, result))
}
