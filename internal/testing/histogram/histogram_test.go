package histogram

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQuantilesOfMergedAndDecodedHistogramsBoundTheExactValues(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var parts [3]Histogram
	durations := make([]time.Duration, 10000)
	for index := range durations {
		durations[index] = time.Duration(math.Pow(10, 3+8*random.Float64()))
		parts[index%len(parts)].Record(durations[index])
	}
	slices.Sort(durations)
	var merged Histogram
	for _, part := range parts {
		text, err := part.MarshalText()
		require.NoError(t, err)
		var decoded Histogram
		require.NoError(t, decoded.UnmarshalText(text))
		merged.Merge(decoded)
	}
	require.EqualValues(t, len(durations), merged.GetCount())
	for _, fraction := range []float64{0.01, 0.25, 0.5, 0.99, 0.999} {
		exact := durations[int(math.Ceil(fraction*float64(len(durations))))-1]
		require.GreaterOrEqual(t, merged.GetQuantile(fraction), exact)
		require.LessOrEqual(t, merged.GetQuantile(fraction), exact+exact/64+time.Microsecond)
	}
	require.Equal(t, slices.Max(durations), merged.GetQuantile(1))
}

func TestMalformedTextIsRefused(t *testing.T) {
	// The last has the values 0, 16383 and 1, so its bucket index is too high.
	for _, text := range []string{"", "!", "gA", "AAA", "AP9_AQ"} {
		require.Error(t, new(Histogram).UnmarshalText([]byte(text)), "text %q", text)
	}
}
