package fuse_test

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestUsageSeparatesUsersOfOneMount(t *testing.T) {
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	c.admitAllUsers()
	const smallWriter, largeWriter = 1001, 1002
	for uid, size := range map[uint32]string{smallWriter: "4096", largeWriter: "8192"} {
		command := exec.Command("dd", "if=/dev/urandom", "oflag=sync", "bs="+size, "of="+c.getPath(0, size))
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uid, Gid: uid}}
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			require.NoError(t, command.Process.Kill())
			require.ErrorContains(t, command.Wait(), "killed")
		})
	}
	takeSample := func() map[uint32]admin.Load {
		usage, err := c.Admin().GetUsage(t.Context())
		require.NoError(t, err)
		loadByUID := map[uint32]admin.Load{}
		for _, user := range usage.Users {
			loadByUID[user.UID] = user.Load
		}
		return loadByUID
	}
	var small, large admin.Load
	// The second sample has no OPEN, so the users' metadata operations are commits, which the mount sends under its own identity.
	for range 2 {
		harness.WaitUntil(t, "both users write and commit", func() bool {
			loadByUID := takeSample()
			small = loadByUID[smallWriter]
			large = loadByUID[largeWriter]
			return min(small.WrittenBytesPerSecond, large.WrittenBytesPerSecond, small.Metadata.OperationsPerSecond, large.Metadata.OperationsPerSecond) > 0
		})
	}
	require.InEpsilon(t, 4096, small.WrittenBytesPerSecond/small.Data.OperationsPerSecond, 1e-9)
	require.InEpsilon(t, 8192, large.WrittenBytesPerSecond/large.Data.OperationsPerSecond, 1e-9)
}
