package kernel

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// A Linux waiter sleeps for 30 s unless CB_NOTIFY_LOCK wakes it, and would then be passed by the other processes.
func TestLockWaitersAlternate(t *testing.T) {
	const processCount, roundCount = 3, 8
	runOnVersions(t, addRelayedVersions([]clientVersion{linux612V42, linux61V41}), func(t *testing.T, g *guest) {
		m := g.mountNewCluster(t, clustertest.Options{})
		holders := strings.Fields(m.runScript(fmt.Sprintf(
			`for process in $(seq %d); do for round in $(seq %d); do flock file sh -c "echo $process; sleep 0.3"; done & done; wait`,
			processCount, roundCount)))
		require.Len(t, holders, processCount*roundCount)
		t.Log(holders)
		require.Subset(t, holders[:roundCount], []string{"1", "2", "3"})
	})
}
