package main

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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
