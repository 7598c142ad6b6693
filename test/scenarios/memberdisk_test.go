package scenarios

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// moveToSmallDisk moves the directory of a stopped member to a file system of its own.
func (c *cluster) moveToSmallDisk(name string) {
	directory, imageDirectory := c.getNode(name).Directory, c.t.TempDir()
	require.NoError(c.t, os.CopyFS(imageDirectory, os.DirFS(directory)))
	err := unix.Mount("none", directory, "tmpfs", 0, "size=160m,mode=700")
	if errors.Is(err, os.ErrPermission) {
		c.t.Skip("mounting a tmpfs needs root")
	}
	require.NoError(c.t, err)
	c.t.Cleanup(func() {
		if !c.isStopped(name) {
			c.applyToNodes(c.KillNode, name)
		}
		require.NoError(c.t, unix.Unmount(directory, unix.MNT_DETACH))
	})
	require.NoError(c.t, os.CopyFS(directory, os.DirFS(imageDirectory)))
}

// fillDisk adds a file that leaves freeBytes on a member's disk, and returns its path.
func (c *cluster) fillDisk(name string, freeBytes int64) string {
	file, err := os.CreateTemp(c.getNode(name).Directory, "filler")
	require.NoError(c.t, err)
	defer file.Close()
	var statistics unix.Statfs_t
	require.NoError(c.t, unix.Fstatfs(int(file.Fd()), &statistics))
	require.NoError(c.t, unix.Fallocate(int(file.Fd()), 0, 0, int64(statistics.Bavail)*statistics.Bsize-freeBytes))
	return file.Name()
}

func (c *cluster) waitForHealthText(text string) {
	harness.WaitUntil(c.t, "the health has the text "+text, func() bool { return strings.Contains(c.GetStatus().Health.String(), text) })
}

func TestFullMemberDisksRefuseOnlyNewNames(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
	members := []string{"mds0", "mds1", "mds2"}
	c.saveFiles(contentByPath{"kept": []byte("saved"), "rewritten": []byte("old"), "removed": []byte("old")})
	require.NoError(t, c.client.Mkdir(c.newContext(), "directory", 0o755))
	c.applyToNodes(c.KillNode, members...)
	for _, name := range members {
		c.moveToSmallDisk(name)
	}
	c.startNodes(members...)
	for _, name := range members {
		harness.WaitUntil(t, name+" has a reserve file", func() bool {
			info, err := os.Stat(filepath.Join(c.getNode(name).Directory, "reserve"))
			return err == nil && info.Size() > 0
		})
	}
	c.waitForHealthText("Healthy")

	fillers := []string{c.fillDisk("mds0", 56*mebibyte)}
	c.waitForHealthText("the disk of metadata member 1 is nearly full")
	fillers = append(fillers, c.fillDisk("mds0", 8*mebibyte))
	c.waitForHealthText("the disk of metadata member 1 is full")
	c.saveFiles(contentByPath{"beside one full member": []byte("saved")})

	fillers = append(fillers, c.fillDisk("mds1", 8*mebibyte), c.fillDisk("mds2", 8*mebibyte))
	c.waitForHealthText("Full: ")
	c.applyToNodes(c.KillNode, members...)
	for _, name := range members {
		fillers = append(fillers, c.fillDisk(name, 0))
	}
	c.startNodes(members...)
	c.waitForHealthText("Full: ")
	require.ErrorIs(t, c.client.WriteFile(c.newContext(), "new", nil, 0o644), unix.ENOSPC)
	require.ErrorIs(t, c.client.Mkdir(c.newContext(), "new", 0o755), unix.ENOSPC)
	require.ErrorIs(t, c.client.Mkdir(c.newContext(), "directory", 0o755), unix.EEXIST)
	require.NoError(t, c.client.Remove(c.newContext(), "removed"))
	c.saveFiles(contentByPath{"rewritten": []byte("new")})
	c.requireReadable(contentByPath{"kept": []byte("saved"), "rewritten": []byte("new")})

	for _, path := range fillers {
		require.NoError(t, os.Remove(path))
	}
	c.waitForHealthText("Healthy")
	c.saveFiles(contentByPath{"new": []byte("saved")})
}
