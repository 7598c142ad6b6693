package latency

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
)

func TestUpperBoundBelongsToItsBucket(t *testing.T) {
	var histogram Histogram
	for _, duration := range []time.Duration{0, GetUpperBound(0), GetUpperBound(0) + 1, GetUpperBound(5), time.Hour} {
		histogram.Record(duration)
	}
	snapshot := histogram.GetSnapshot()
	require.Equal(t, Counts{0: 2, 1: 1, 5: 1, BucketCount - 1: 1}, snapshot.Counts)
	require.InDelta(t, 3600.001088, snapshot.SumSeconds, 1e-6)
}

func TestQuantileCoversOnlyTheIncrease(t *testing.T) {
	var increase Counts
	_, found := increase.EstimateQuantile(0.5)
	require.False(t, found)

	increase.AddIncrease(Counts{0: 1000}, Counts{0: 1000, 1: 100, BucketCount - 1: 2})
	require.EqualValues(t, 102, increase.GetTotal())
	median, _ := increase.EstimateQuantile(0.5)
	require.InDelta(t, 48*time.Microsecond, median, float64(time.Microsecond))
	tail, _ := increase.EstimateQuantile(0.99)
	require.Equal(t, GetUpperBound(BucketCount-2), tail)
}

func BenchmarkRecord(b *testing.B) {
	var sharded Histogram
	standard := prometheus.NewHistogram(prometheus.HistogramOpts{
		Name: "duration", Buckets: prometheus.ExponentialBuckets(firstBound.Seconds(), 2, BucketCount-1),
	})
	run := func(name string, record func()) {
		b.Run(name, func(b *testing.B) {
			b.RunParallel(func(iterations *testing.PB) {
				for iterations.Next() {
					record()
				}
			})
		})
	}
	run("sharded", func() { sharded.Record(time.Millisecond) })
	run("prometheus", func() { standard.Observe(time.Millisecond.Seconds()) })
}
