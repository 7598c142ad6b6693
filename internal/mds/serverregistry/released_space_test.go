package serverregistry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// This is an open issue: a repair that has stalled for the reserved space continues only at its periodic retry.
func TestReleasedSpaceWakesNoStalledRepair(t *testing.T) {
	t.Parallel()
	const repaired, stalled, store = 1, 2, 3
	var registry Registry
	registry.ReplaceReservedSpace(repaired, map[object.StoreID]uint64{store: 1 << 20})
	registry.ReleaseSpace(repaired)
	require.Eventually(t, func() bool {
		registry.reservations.mutex.Lock()
		defer registry.reservations.mutex.Unlock()
		return registry.reservations.getBytesOfOthers(stalled, store) == 0
	}, time.Minute, 10*time.Millisecond)
	require.Zero(t, registry.GetRegistryVersion())
}
