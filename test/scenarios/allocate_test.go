package scenarios

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestAllocationKeepsWritesWhoseCommitWasLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{MDSMemberCount: 3})
	ctx := harness.NewContext(t)
	files := c.NewClient(client.Options{})
	allocator, err := files.OpenFile(ctx, "file", os.O_CREATE|os.O_WRONLY, 0o666)
	require.NoError(t, err)
	expected := generateData(1, 10_000)
	file := c.NewScriptedClient("writer").OpenFile("file")
	file.GetLayout()
	c.WriteMirrors(file.Mirrors, 0, expected)
	file.ReturnLayout()

	require.NoError(t, allocator.Allocate(ctx, 0, 100))
	c.WaitUntilVerified()
	actual, err := files.ReadFile(ctx, "file")
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
