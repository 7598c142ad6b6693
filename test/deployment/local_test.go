package deployment

import (
	"io/fs"
	"net"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/privilege/privilegetest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestLocalClusterIsClosedToOtherUsers(t *testing.T) {
	t.Parallel()
	dial := privilegetest.WrapAsOrdinaryUser(t, new(net.Dialer).DialContext)
	cluster := clustertest.Start(t, clustertest.Options{})
	transport, err := dial(t.Context(), "tcp", cluster.MDSAddresses()[0])
	require.NoError(t, err)
	require.ErrorIs(t, (&site{t: t}).exchangeClientID(transport), rpc.ErrAuthTooWeak)
	for _, node := range cluster.Nodes() {
		for _, path := range []string{node.Directory, node.LogPath} {
			info, err := os.Stat(path)
			require.NoError(t, err)
			require.Equal(t, fs.FileMode(0), info.Mode()&0o077, path)
		}
	}
}
