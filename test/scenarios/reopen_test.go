package scenarios

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestReopenOfFileWithUnknownSizeBlocksNoOtherCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 5})
	written := c.NewScriptedClient("Linux NFSv4.2 writer").CreateFile("file", []byte("data"))
	reader := c.NewClient(client.Options{Name: "reader"})
	_, err := reader.OpenFile(c.newContext(), "file", os.O_RDONLY, 0)
	require.NoError(t, err)
	c.WriteMirrors(written.Mirrors, 4, []byte("more"))
	for _, mirror := range c.ExplainFile("file").Mirrors {
		require.NoError(t, c.KillNode(mirror.ServerName))
	}
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "reader"))
	require.NoError(t, reader.Mkdir(c.newContext(), "directory", 0o755))
}
