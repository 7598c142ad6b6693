package kernel

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The checker runs in the guest, where its Go clients share files with the mount.
func TestCheckerPassesThroughMount(t *testing.T) {
	runOnVersions(t, []clientVersion{linux612V42, linux61V41}, func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{GracePeriod: shortLeaseOptions.LeasePeriod})
		command := fmt.Sprintf("%s --mds-address %s --admin-address %s --key-file %s",
			clustertest.GetExecutable(t), m.cluster.MDSAddresses()[0], m.cluster.AdminAddresses()[0], m.cluster.KeyPath())
		harness.CheckMountsThroughRestarts(t, m.cluster, []string{m.directory}, 15*time.Second, func(arguments ...string) (string, error) {
			return g.runScript("/", command+" "+strings.Join(arguments, " ")+" 2>/dev/null")
		})
	})
}
