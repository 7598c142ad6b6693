package fencing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestAccessFollowsEpochWatermarkAndLength(t *testing.T) {
	present := State{MinimumEpoch: 5, Presence: Present, Length: 100}
	for name, c := range map[string]struct {
		state     State
		access    Access
		watermark object.Epoch
		expected  error
	}{
		"write at the minimum epoch":          {present, Access{Write, 5, 100}, 0, nil},
		"write above the minimum epoch":       {present, Access{Write, 6, 0}, 0, nil},
		"write below the minimum epoch":       {present, Access{Write, 4, 0}, 0, ErrFenced},
		"write to a fenced absent object":     {State{MinimumEpoch: 5}, Access{Write, 4, 0}, 0, ErrFenced},
		"old write to a present object":       {present, Access{Write, 5, 0}, 9, nil},
		"old write to an absent object":       {State{}, Access{Write, 5, 0}, 9, ErrStale},
		"write to a deleted object":           {present.ApplyDelete(6), Access{Write, 7, 0}, 0, ErrStale},
		"read below the minimum epoch":        {present, Access{Read, 1, 0}, 0, nil},
		"read below the watermark":            {present, Access{Read, 8, 0}, 9, ErrStale},
		"read of a deleted object":            {present.ApplyDelete(6), Access{Read, 7, 0}, 0, ErrStale},
		"read of a short object":              {present, Access{Read, 5, 101}, 0, ErrShort},
		"read of an object that is missing":   {State{}, Access{Read, 5, 1}, 0, ErrShort},
		"read of an object that may be empty": {State{}, Access{Read, 5, 0}, 0, nil},
		"copy at the minimum epoch":           {present, Access{Copy, 5, 0}, 0, nil},
		"copy below the minimum epoch":        {present, Access{Copy, 4, 0}, 0, ErrFenced},
		"copy above the minimum epoch":        {present, Access{Copy, 6, 0}, 0, ErrFenced},
	} {
		require.ErrorIs(t, c.state.CheckAccess(c.access, c.watermark), c.expected, name)
	}
}

func TestReplayedFenceDoesNotTruncateNewerData(t *testing.T) {
	state := State{}.ApplyWrite(1, 100).ApplyFence(2, 10)
	require.Equal(t, State{MinimumEpoch: 2, Presence: Present, Length: 10}, state)
	state = state.ApplyWrite(2, 50)
	require.Equal(t, state, state.ApplyFence(2, 10))
}

func TestExpiredTombstoneAdmitsNoOlderAccess(t *testing.T) {
	tombstone := State{}.ApplyWrite(1, 100).ApplyDelete(5)
	require.False(t, tombstone.CanExpire(5))
	require.True(t, tombstone.CanExpire(6))
	require.False(t, State{}.ApplyWrite(1, 100).CanExpire(6))
	for _, mode := range []Mode{Read, Write, Copy} {
		for epoch := range object.Epoch(6) {
			require.Error(t, State{}.CheckAccess(Access{Mode: mode, Epoch: epoch}, 6), "mode %d, epoch %d", mode, epoch)
		}
	}
}
