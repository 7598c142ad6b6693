package scenarios

import (
	"errors"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestFileThatOutgrowsEveryServerLeavesOtherServersEmpty(t *testing.T) {
	t.Parallel()
	const capacity = 48 * mebibyte
	c := startCluster(t, clustertest.Options{DataServerCount: 6, DataServerCapacityBytes: capacity})
	file, err := c.client.Create(c.newContext(), "large")
	for seed := uint64(0); err == nil && seed < 2*capacity/mebibyte; seed++ {
		_, err = file.WriteContext(c.newContext(), generateData(seed, mebibyte))
		err = errors.Join(err, file.SyncContext(c.newContext()))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	_ = file.Close() // It may repeat the error.

	require.Zero(t, c.WaitUntilVerified().RepairBytesCopied)
	require.Len(t, c.listMirrorServers("large"), 2)
	files := generateFiles("small", 1, 16, mebibyte)
	c.saveFiles(files)
	c.requireReadable(files)
}
