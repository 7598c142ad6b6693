package kernel

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func TestUsageSeparatesUsersOfOneHost(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{MDSMemberCount: 3})
		m.runScript("head -c 64k /dev/urandom >input; chmod 644 input")
		finished := startCall(func() error {
			_, err := g.runScript(m.directory, `until [ -e /run/stop-users ]; do
				setpriv --reuid 1001 dd status=none if=/dev/urandom of=output bs=64k count=1 conv=notrunc,fsync
				setpriv --reuid 1002 dd status=none if=input of=/dev/null bs=64k iflag=direct
			done`)
			return err
		})
		userByUID := map[uint32]admin.UserUsage{}
		waitUntil(t, "a sample has the bytes of both users", func() bool {
			usage, err := m.cluster.Admin().GetUsage(t.Context())
			require.NoError(t, err)
			require.Zero(t, usage.Unattributed)
			for _, user := range usage.Users {
				userByUID[user.UID] = user
			}
			return userByUID[1001].WrittenBytesPerSecond > 0 && userByUID[1002].ReadBytesPerSecond > 0
		})
		g.writeFile(t, "/run/stop-users", nil)
		require.NoError(t, <-finished)
		require.Zero(t, userByUID[1001].ReadBytesPerSecond)
		require.Zero(t, userByUID[1002].WrittenBytesPerSecond)
		require.Contains(t, userByUID[1001].BusiestClient, "Linux NFSv4")
	})
}
