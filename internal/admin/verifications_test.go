package admin

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestWaitCoversEarlierVerificationsAndTheirRepairs(t *testing.T) {
	const lastFile = 2*VerificationPageLength + 1
	var queue []object.FileID
	for file := range object.FileID(lastFile) {
		queue = append(queue, file+1)
	}
	check := newSafetyCheck(t.Context(), func(_ context.Context, after object.FileID) ([]object.FileID, error) {
		index, _ := slices.BinarySearch(queue, after+1)
		return slices.Clone(queue[index:min(len(queue), index+VerificationPageLength)]), nil
	})
	busy := Status{Health: Health{State: "Healthy"}, PendingVerificationCount: 1}
	repairing := busy
	repairing.PendingRepairCount = 1
	for _, queue = range [][]object.FileID{queue, {lastFile, lastFile + 1}, {lastFile, lastFile + 1}, {lastFile + 1}} {
		require.Error(t, check(busy))
	}
	require.ErrorContains(t, check(repairing), "1 repairs pending")
	for _, queue = range [][]object.FileID{{lastFile + 1}, {lastFile + 2}} {
		require.Error(t, check(busy))
	}
	require.NoError(t, check(busy))
}
