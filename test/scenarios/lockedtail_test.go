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
	target := c.attachFaultyDisk("ds1")
	file := c.NewScriptedClient("lost").CreateFile("log", []byte("saved"))
	holder := c.NewScriptedClient("holder").OpenFile("log")
	for _, mirror := range file.Mirrors {
		for index := uint64(0); index < 16 && mirror.Address == c.getNode("ds0").NFSAddress; index++ {
			c.WriteMirrors([]harness.Mirror{mirror}, 5+index*mebibyte, generateData(index, mebibyte))
		}
	}
	target.limitWriteRate(6 * mebibyte)
	_, err := c.RunCommand("evict", "lost")
	require.NoError(t, err)

	harness.WaitUntil(t, "the lock is granted", func() bool { return holder.TryLock() == nil })
	sizeAtLock := c.ExplainFile("log").Size
	c.WaitUntilVerified()
	require.Equal(t, sizeAtLock, c.ExplainFile("log").Size)
}
