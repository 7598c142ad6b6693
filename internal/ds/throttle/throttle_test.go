package throttle

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const testMinimumRate = 16 << 20

// simulateWindow observes a window in which copies use the whole rate.
func simulateWindow(c *controller, latency time.Duration) {
	c.adjustRate(window{finishedCount: 1, totalLatency: latency, copyRate: c.rate})
}

func newControllerWithBaseline() *controller {
	c := newController(testMinimumRate)
	c.adjustRate(window{finishedCount: 1, totalLatency: time.Millisecond})
	return &c
}

func TestIdleServerCopiesWithoutLimit(t *testing.T) {
	c := newController(testMinimumRate)
	for range 10 {
		c.adjustRate(window{})
	}
	require.EqualValues(t, maxRate, c.rate)
}

func TestRateSettlesWhereClientLatencyRises(t *testing.T) {
	const diskRate = 1 << 30
	c := newControllerWithBaseline()
	for windowIndex := range 1000 {
		// The latency of a queue whose utilization by copies is rate/diskRate.
		latency := time.Duration(float64(time.Millisecond) / (1 - c.rate/diskRate))
		simulateWindow(c, latency)
		if windowIndex > 50 {
			require.Less(t, latency, 1500*time.Microsecond)
			require.Greater(t, c.rate, float64(diskRate/10))
		}
	}
}

func TestStalledClientsReduceTheRateToTheMinimum(t *testing.T) {
	c := newControllerWithBaseline()
	c.rate = maxRate
	for range 50 {
		c.adjustRate(window{pendingCount: 1, copyRate: c.rate})
	}
	require.EqualValues(t, testMinimumRate, c.rate)
}

func TestBaselineFollowsAHeavierClientLoad(t *testing.T) {
	c := newControllerWithBaseline()
	for range 300 {
		simulateWindow(c, 5*time.Millisecond)
	}
	require.Greater(t, c.rate, float64(10*testMinimumRate))
}

func TestAcquisitionWaitsForTheRateOrItsDeadline(t *testing.T) {
	throttle, now := New(1000), time.Unix(100, 0)
	deadline := now.Add(time.Hour)
	require.Zero(t, throttle.tryAcquire(1000, now, deadline))
	require.Equal(t, time.Second-burstDuration, throttle.tryAcquire(1, now, deadline))
	throttle.Refund(500)
	require.Equal(t, time.Second/2-burstDuration, throttle.tryAcquire(1, now, deadline))
	require.Zero(t, throttle.tryAcquire(1, now, now))
}
