package metastore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLeaderIsSlowOnlyBesideAFastFollowerAndForLong(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		leader, other []time.Duration
		expected      bool
	}{
		"throttled leader":    {[]time.Duration{120 * ms}, []time.Duration{ms}, true},
		"small delay":         {[]time.Duration{30 * ms}, []time.Duration{ms}, false},
		"all are slow":        {[]time.Duration{300 * ms}, []time.Duration{100 * ms}, false},
		"intermittent delays": {[]time.Duration{900 * ms, 900 * ms, 900 * ms, 900 * ms, ms}, []time.Duration{ms}, false},
		"no other follower":   {[]time.Duration{120 * ms}, nil, false},
	} {
		detector, isSlow := slowLeaderDetector{roundTripsByPeer: map[uint64]roundTrips{}}, false
		for window := range 3 * slowWindowCount {
			detector.roundTripsByPeer[1] = roundTrips{test.leader[window%len(test.leader)], 1}
			for _, duration := range test.other {
				detector.roundTripsByPeer[2] = roundTrips{duration, 1}
			}
			isSlow = detector.finishWindow(1, 1, 2) || isSlow
		}
		require.Equal(t, test.expected, isSlow, name)
	}
}

func TestLeaderHandsOverOnlyIfBothAskAndItIsNotBusy(t *testing.T) {
	var detector slowLeaderDetector
	now := time.Now()
	detector.recordCPUTime(now, 0)
	require.False(t, detector.acceptRequest(now, 2))
	require.False(t, detector.acceptRequest(now, 2), "one follower")
	now = now.Add(time.Second)
	detector.recordCPUTime(now, time.Second/2)
	require.False(t, detector.acceptRequest(now, 3), "busy")
	now = now.Add(time.Minute)
	detector.recordCPUTime(now, time.Second)
	require.False(t, detector.acceptRequest(now, 2), "the other request is old")
	require.True(t, detector.acceptRequest(now, 3))
	require.False(t, detector.acceptRequest(now, 2), "second attempt")
}

// throttleMember pauses the member repeatedly until isDone.
func (c *testCluster) throttleMember(id uint64, description string, isDone func() bool) {
	waitUntil(c.t, description, func() bool {
		defer c.pauseMember(id)()
		time.Sleep(270 * time.Millisecond)
		return isDone()
	})
}

func TestThrottledLeaderHandsOverOnceUnderLoad(t *testing.T) {
	c := newTestCluster(t, 1)
	id, leader := c.startWithWitnesses()
	stop := c.load.startWriters(t, leader)
	c.throttleMember(id, "another member leads", func() bool {
		successorID, _ := c.findNewLeader()
		return successorID != 0 && successorID != id
	})
	stop()
	successorID, _ := c.awaitNewLeader()
	successor := c.members[successorID].store
	nextTransferTime, err := queryNode(t.Context(), successor, func() (time.Time, error) { return successor.node.slowLeader.nextTransferTime, nil })
	require.NoError(t, err)
	require.Greater(t, time.Until(nextTransferTime), successorInterval/2)
}
