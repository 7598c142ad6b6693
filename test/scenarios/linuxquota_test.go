package scenarios

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestFlushesThatCompeteForAQuotaRevealNoHoles(t *testing.T) {
	t.Parallel()
	c := harness.Start(t, clustertest.Options{})
	_, err := c.RunCommand("quota", "set", "/", "--bytes", "10MiB")
	require.NoError(t, err)
	linuxHost, otherHost := c.NewScriptedLinuxClient("writer"), c.NewScriptedClient("other")
	first, _ := openBesideLinuxWriter(c, linuxHost, otherHost, "first")
	second, follower := openBesideLinuxWriter(c, linuxHost, otherHost, "second")
	writeByte := func(file *harness.ScriptedFile, offset uint64) (result nfs3.WriteResult) {
		for _, mirror := range file.Mirrors {
			harness.WaitUntil(t, "the WRITE has a result", func() bool {
				result = c.WriteAsLinuxInQuota(mirror, offset, []byte("x"))
				return result.Status == nfs3.OK
			})
		}
		return result
	}
	require.EqualValues(t, 1, writeByte(first, 4<<20).Count)
	require.EqualValues(t, 1, writeByte(second, 4<<20).Count)
	require.Zero(t, writeByte(first, 7<<20).Count)
	harness.WaitUntil(t, "the follower gets a size", func() bool { return follower.TryGetSize() == nil })
	size, _ := follower.GetContentAttributes()
	require.Zero(t, size, "the second flush has no COMMIT")
	require.EqualValues(t, 1, writeByte(second, 5<<20).Count)
}
