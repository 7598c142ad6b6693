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

func TestRateConvergesWhereClientLatencyRises(t *testing.T) {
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

func TestRateRisesAlthoughMostWindowsHaveNoChunk(t *testing.T) {
	c := newControllerWithBaseline()
	for windowIndex := range 50 {
		observed := window{finishedCount: 1, totalLatency: time.Millisecond}
		if windowIndex%5 == 0 {
			observed.copyRate = 5 * c.rate
		}
		c.adjustRate(observed)
	}
	require.Greater(t, c.rate, float64(10*testMinimumRate))
}

// newThrottleInDebt returns a Throttle that admits the next bytes one second after now.
func newThrottleInDebt() (throttle *Throttle, now time.Time) {
	throttle = New(1000)
	throttle.chargeBytes(1010, throttle.creationTime)
	return throttle, throttle.creationTime
}

func requireDecision(t *testing.T, throttle *Throttle, request Request, now time.Time, expectedDelay time.Duration, isAdmissionExpected bool) {
	t.Helper()
	delay, isAdmitted := throttle.tryAcquire(request, throttle.creationTime, now)
	require.Equal(t, expectedDelay, delay)
	require.Equal(t, isAdmissionExpected, isAdmitted)
}

func TestAcquisitionWaitsForTheRateOrItsDeadline(t *testing.T) {
	throttle, now := newThrottleInDebt()
	request := Request{ByteCount: 1, Deadline: now.Add(time.Hour)}
	requireDecision(t, throttle, request, now, time.Second, false)
	throttle.Refund(500)
	requireDecision(t, throttle, request, now, time.Second/2, false)
	requireDecision(t, throttle, Request{ByteCount: 500, Deadline: now}, now, 0, false)
	requireDecision(t, throttle, request, now.Add(time.Second), 0, true)
}

func TestPausePrecedesOtherCopies(t *testing.T) {
	throttle, now := newThrottleInDebt()
	throttle.BeginClientIO()
	deadline, pauseTime := now.Add(time.Hour), now.Add(time.Second-pauseLead)
	requireDecision(t, throttle, Request{Deadline: deadline}, pauseTime, pauseLead, false)
	requireDecision(t, throttle, Request{Deadline: deadline, IsPause: true}, pauseTime, 0, true)
}

func TestPauseIsNotLimitedOnceTheServerIsIdle(t *testing.T) {
	throttle, now := newThrottleInDebt()
	request := Request{ByteCount: 1000, Deadline: now.Add(time.Second / 2), IsPause: true}
	requireDecision(t, throttle, request, now, time.Second-pauseLead, false)
	for range 3 {
		requireDecision(t, throttle, request, now.Add(idleDuration), 0, true)
	}
}

func TestPauseOnBusyServerDoesNotWaitForUnreachableDeadline(t *testing.T) {
	throttle, now := newThrottleInDebt()
	throttle.lastClientOffset.Store(int64(time.Millisecond))
	requireDecision(t, throttle, Request{Deadline: now.Add(time.Second / 2), IsPause: true}, now.Add(time.Millisecond), 0, false)
}
