package coverage

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTrackerMatchesPerOffsetModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		var tracker Tracker
		model := make([]byte, 64)
		for range 20 {
			start := random.Uint64N(48)
			end := start + random.Uint64N(12)
			tracker.AddRange(start, end)
			copy(model[start:end], bytes.Repeat([]byte{1}, 12))
			sequence := bytes.TrimRight(model, "\x00")
			limit := random.IntN(len(model))
			require.EqualValues(t, len(sequence), tracker.GetLength())
			require.EqualValues(t, bytes.IndexByte(model, 0), tracker.GetContiguousLength())
			require.EqualValues(t, bytes.Count(sequence[:min(limit, len(sequence))], []byte{0}), tracker.CountMissing(uint64(limit)))
		}
	}
}

func TestHoleIsPendingFromItsFirstSyncUntilItIsFilledOrTimesOut(t *testing.T) {
	var holes RecentHoles
	start := time.Now()
	holes.SetLength(5)
	holes.AddRange(6, 7)
	require.EqualValues(t, uint64(NoHole), holes.FindPendingHole(start))
	require.True(t, holes.RecordSync(start, 7))
	require.False(t, holes.RecordSync(start, 7))
	holes.AddRange(8, 9)
	require.True(t, holes.RecordSync(start.Add(FillTimeout/2), 9))
	require.EqualValues(t, 5, holes.FindPendingHole(start.Add(FillTimeout/2)))
	require.EqualValues(t, 7, holes.FindPendingHole(start.Add(FillTimeout)))
	holes.FillRange(7, 20)
	require.EqualValues(t, uint64(NoHole), holes.FindPendingHole(start.Add(FillTimeout)))
}
