package dashboard

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// startMS is the start of a minute.
const startMS = 30 * 24 * 3600 * 1000

func toTimeMS(second int64) int64 { return startMS + 1000*second }

// recordSeconds polls a cluster whose servers ds0 and ds1 fail at the seconds 100 and 150.
func recordSeconds(h *history, firstSecond, lastSecond int64) *history {
	for second := firstSecond; second <= lastSecond; second++ {
		h.addSample(sample{TimeMS: toTimeMS(second), Users: []userSample{}}, conditions{
			"ds0": describeServer(admin.DataServer{Name: "ds0", State: admin.ServerActive, IsOnline: second < 100}),
			"ds1": describeServer(admin.DataServer{Name: "ds1", State: admin.ServerActive, IsOnline: second < 150}),
		})
	}
	return h
}

func TestUnrecordedTimeIsAGapAndBoundsItsEvents(t *testing.T) {
	shown := recordSeconds(recordSeconds(newHistory(), 0, 50), 200, 210).selectPeriod(toTimeMS(210), recentSpan)
	require.Equal(t, []gap{{toTimeMS(-90), toTimeMS(0)}, {toTimeMS(50), toTimeMS(200)}}, shown.Gaps)
	require.Len(t, shown.Events, 2)
	for _, found := range shown.Events {
		require.Equal(t, shown.Gaps[1], gap{found.AfterMS, found.TimeMS})
	}
}

func TestHistoryOfAMemberFillsAGap(t *testing.T) {
	member := recordSeconds(recordSeconds(newHistory(), 0, 160), 180, 199)
	own := recordSeconds(newHistory(), 0, 50)
	own.catchUp(member)
	shown := recordSeconds(own, 200, 210).selectPeriod(toTimeMS(210), 210*time.Second)
	require.Equal(t, []gap{{toTimeMS(160), toTimeMS(180)}}, shown.Gaps)
	require.Len(t, shown.Samples, 210-19)
	require.Equal(t, member.Events, shown.Events)
	require.Equal(t, []int64{toTimeMS(100), toTimeMS(150)}, []int64{shown.Events[0].TimeMS, shown.Events[1].TimeMS})
	require.Len(t, own.Minutes, 4)
}

func TestBurstInTheCurrentMinuteRanksBelowALongerLoad(t *testing.T) {
	h := newHistory()
	for second := range int64(64) {
		users := []userSample{}
		if second < 35 || second >= 60 {
			users = append(users, userSample{User: admin.User{UID: uint32(second / 60)}, OperationsPerSecond: 100})
		}
		h.addSample(sample{TimeMS: toTimeMS(second), Users: users}, nil)
	}
	users := h.selectPeriod(toTimeMS(63), historySpan).Users
	require.Zero(t, users[0].UID)
	require.InDelta(t, 100*4.0/60, users[1].OperationsPerSecond, 0.01)
}
