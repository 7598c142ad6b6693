package kernel

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The refused reclaims of the middle files precede that of a locked file, in either order.
func TestLinuxLockOutlastsLeaseUntilAnotherClientTakesIt(t *testing.T) {
	runOnVersions(t, addRelayedVersions([]clientVersion{linux612V42}), func(t *testing.T, g *guest) {
		cluster := g.startCluster(t, clustertest.Options{LeasePeriod: 4 * time.Second})
		var dialer harness.Dialer
		m := g.mountCluster(t, cluster, dialer.StartProxy(t, cluster.MDSAddresses()[0]))
		fileByName := map[string]guestFile{}
		for _, name := range []string{"first", "unlocked", "taken", "last"} {
			fileByName[name] = m.createFile(name, []byte("saved"))
			if name != "unlocked" {
				require.NoError(t, fileByName[name].Lock(unix.F_SETLK, unix.F_WRLCK, 0, 0))
			}
		}
		other := cluster.NewClient(client.Options{})
		tryLock := func(name string) error {
			file, err := other.OpenFile(t.Context(), name, os.O_RDWR, 0)
			require.NoError(t, err)
			defer func() { require.NoError(t, file.Close()) }()
			return file.TryLock(t.Context(), client.Lock{Type: client.WriteLock})
		}

		dialer.Delay(cluster.MDSAddresses()...)
		waitUntil(t, "the lease has expired", func() bool { return tryLock("taken") == nil })
		dialer.Restore(cluster.MDSAddresses()...)

		for name, expectedErr := range map[string]error{"first": unix.EAGAIN, "unlocked": nil, "last": unix.EAGAIN} {
			require.NoError(t, fileByName[name].WriteAndSync(len("saved"), []byte(" later")), name)
			require.ErrorIs(t, tryLock(name), expectedErr, name)
			require.NoError(t, fileByName[name].Close())
			m.requireContent(name, []byte("saved later"))
		}
		require.Error(t, fileByName["taken"].WriteAndSync(0, []byte("stale")), "write after the loss of the lock")
		t.Logf("close after the loss of the lock: %v", fileByName["taken"].Close())
		m.requireContent("taken", []byte("saved"))
	})
}
