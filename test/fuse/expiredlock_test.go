package fuse_test

import (
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestMountLockOutlastsLeaseUntilAnotherHostTakesIt(t *testing.T) {
	// A child process of another test would wait for the paused mount to flush an inherited descriptor.
	cluster := startSerialCluster(t, clustertest.Options{LeasePeriod: 3 * time.Second})
	var holders []*os.File
	for _, kind := range lockKinds {
		holder := openFile(t, cluster.getPath(0, kind.name), os.O_CREATE|os.O_RDWR)
		require.NoError(t, kind.tryLock(holder))
		_, err := holder.WriteString("before")
		require.NoError(t, err)
		holders = append(holders, holder)
	}
	lost, successor := cluster.openOnBothHosts("taken")
	require.NoError(t, lockKinds[0].tryLock(lost))

	require.NoError(t, cluster.PauseNode("mount0"))
	lockErr := lockKinds[0].lock(successor)
	require.NoError(t, cluster.ResumeNode("mount0"))
	require.NoError(t, lockErr)

	for index, kind := range lockKinds {
		_, err := holders[index].WriteString(" after")
		require.NoError(t, err, kind.name)
		require.NoError(t, holders[index].Sync(), kind.name)
		require.ErrorIs(t, kind.tryLock(openFile(t, cluster.getPath(1, kind.name), os.O_RDWR)), syscall.EAGAIN, kind.name)
		require.Equal(t, "before after", readFile(t, cluster.getPath(1, kind.name)))
	}
	_, err := lost.WriteString("stale")
	require.ErrorIs(t, err, syscall.EIO)
}
