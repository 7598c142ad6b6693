package clientstate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestGrace(t *testing.T) {
	const period = 90 * time.Second
	start := time.Unix(1000, 0)

	t.Run("ends at once without recorded clients", func(t *testing.T) {
		grace := NewGrace(start, period, nil)
		require.False(t, grace.IsActive())
		require.Zero(t, grace.GetDuration(start.Add(time.Hour)))
	})

	t.Run("ends for each client separately", func(t *testing.T) {
		grace := NewGrace(start, period, []Key{3, 1, 2})
		require.True(t, grace.RemoveClient(start, 2))
		require.False(t, grace.HasClient(2))
		require.Equal(t, []Key{1, 3}, grace.ListMissingClients())
		require.Equal(t, period-time.Second, grace.GetRemainingTime(start.Add(time.Second)))
	})

	t.Run("ends early when every client has completed", func(t *testing.T) {
		grace := NewGrace(start, period, []Key{1})
		require.True(t, grace.RemoveClient(start.Add(time.Second), 1))
		require.False(t, grace.RemoveClient(start.Add(time.Minute), 1))
		require.False(t, grace.IsActive())
		require.Zero(t, grace.GetRemainingTime(start.Add(time.Second)))
		require.Equal(t, time.Second, grace.GetDuration(start.Add(time.Hour)))
	})

	t.Run("continues for a client that is reclaiming, up to two periods", func(t *testing.T) {
		grace := NewGrace(start, period, []Key{1, 2})
		grace.RecordReclaim(start, 1)
		grace.RecordReclaim(start.Add(period-time.Second), 2)
		grace.RecordReclaim(start, 3)
		require.False(t, grace.HasClient(3))
		require.Empty(t, grace.ListExpiredClients(start.Add(period-1)))
		require.Equal(t, []Key{1}, grace.ListExpiredClients(start.Add(period)))
		require.Equal(t, maxReclaimInterval-time.Second, grace.GetRemainingTime(start.Add(period)))

		grace.RecordReclaim(start.Add(2*period-time.Second), 2)
		require.Equal(t, []Key{1, 2}, grace.ListExpiredClients(start.Add(2*period)))
	})

	t.Run("keeps an expired client in grace until it is removed", func(t *testing.T) {
		grace := NewGrace(start, period, []Key{1})
		require.Empty(t, grace.ListExpiredClients(start.Add(period-1)))
		require.Equal(t, []Key{1}, grace.ListExpiredClients(start.Add(period)))
		require.True(t, grace.HasClient(1))
	})
}
