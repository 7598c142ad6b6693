package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// A lost writer's tail is on one mirror only, and a lock is granted while the repair copies it.
func TestAbandonedAppendDoesNotAppearUnderALock(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	disks := []*faultyDisk{c.attachFaultyDisk("ds0"), c.attachFaultyDisk("ds1")}
	file := c.NewScriptedClient("lost").CreateFile("log", []byte("saved"))
	holder := c.NewScriptedClient("holder").OpenFile("log")
	// The first mirror is the preferred source.
	for index := range uint64(16) {
		c.WriteMirrors(file.Mirrors[:1], 5+index*mebibyte, generateData(index, mebibyte))
	}
	for _, disk := range disks {
		disk.limitWriteRate(6 * mebibyte)
	}
	_, err := c.RunCommand("evict", "lost")
	require.NoError(t, err)

	harness.WaitUntil(t, "the lock is granted", func() bool { return holder.TryLock() == nil })
	sizeAtLock := c.ExplainFile("log").Size
	c.WaitUntilVerified()
	require.Equal(t, sizeAtLock, c.ExplainFile("log").Size)
}
