package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestTruncateTableHasNoFalseNegatives(t *testing.T) {
	table := NewTruncateTable(2)
	id := object.ID{Serial: 1}
	table.RecordFence(object.Fence{Object: id, Epoch: 5, TruncateLength: 10})
	table.RecordFence(object.Fence{Object: id, Epoch: 7, TruncateLength: object.NoTruncate})
	require.True(t, table.MayBeTruncated(id, 4, 11))
	require.False(t, table.MayBeTruncated(id, 4, 10), "retained prefix")
	require.False(t, table.MayBeTruncated(id, 6, 11), "epoch after the truncate")
	require.False(t, table.MayBeTruncated(object.ID{Serial: 2}, 4, 11), "object in another slot")

	for _, epoch := range []object.Epoch{3, 9} {
		table.RecordFence(object.Fence{Object: object.ID{Serial: 3}, Epoch: epoch, TruncateLength: 20})
		require.True(t, table.MayBeTruncated(id, 4, 11), "after a fence with epoch %d in the same slot", epoch)
	}
}
