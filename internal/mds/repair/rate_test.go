package repair

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateExcludesIdleTimeAndOldSamples(t *testing.T) {
	var meter rateMeter
	addSample := func(second int64, byteCount uint64, hasBacklog bool) {
		meter.addSample(rateSample{time.Unix(second, 0), byteCount, byteCount / 100}, hasBacklog)
	}
	addSample(0, 0, false)
	addSample(5, 0, false)
	require.Zero(t, meter.getRate())
	addSample(7, 2000, true)
	require.Equal(t, Rate{BytesPerSecond: 1000, FilesPerSecond: 10}, meter.getRate())
	addSample(17, 3000, true)
	require.Equal(t, Rate{BytesPerSecond: 100, FilesPerSecond: 1}, meter.getRate())
}

func TestEstimateUsesEveryKnownRate(t *testing.T) {
	require.Zero(t, Rate{}.EstimateDuration(10, 1000))
	require.Equal(t, 10*time.Second, Rate{BytesPerSecond: 100}.EstimateDuration(1, 1000))
	require.Equal(t, 10*time.Second, Rate{BytesPerSecond: 100, FilesPerSecond: 5}.EstimateDuration(10, 1000))
	require.Zero(t, Rate{FilesPerSecond: 5}.EstimateDuration(1, 142<<20))
	require.Equal(t, 2*time.Second, Rate{BytesPerSecond: 100, FilesPerSecond: 5}.EstimateDuration(10, 0))
}
