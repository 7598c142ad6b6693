package clustertest

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlotCoversATestAndItsSubtestsUntilItEnds(t *testing.T) {
	pool := &slotPool{name: rand.Text(), slotCount: 1, timeout: time.Hour}
	otherProcess := &slotPool{name: pool.name, slotCount: 1, timeout: 5 * slotPollInterval}
	t.Run("holder", func(t *testing.T) {
		pool.acquireSlot(t)
		pool.acquireSlot(t)
		t.Run("subtest", func(t *testing.T) { pool.acquireSlot(t) })
		require.False(t, pool.hasSlot(t.Name()+"2"))
		slot, err := otherProcess.waitForSlot()
		require.NoError(t, err)
		require.Nil(t, slot, "expected a timeout while the only slot is held")
	})
	slot, err := otherProcess.waitForSlot()
	require.NoError(t, err)
	require.NotNil(t, slot)
	require.NoError(t, slot.Close())
}
