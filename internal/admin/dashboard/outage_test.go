package dashboard

import (
	"context"
	"encoding/json"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
)

// simulatedCluster has one data server that has written writtenBytes. Its calls take delay, and then fail with err.
type simulatedCluster struct {
	fakeCluster
	delay        time.Duration
	term         uint64
	writtenBytes uint64
	leader       *sampler
}

func (c *simulatedCluster) GetDiagnosticStatus(context.Context) (admin.Status, error) {
	time.Sleep(c.delay)
	return admin.Status{Term: c.term}, c.err
}

func (c *simulatedCluster) GetActivity(context.Context) (admin.Activity, error) {
	time.Sleep(c.delay)
	server := admin.ServerActivity{Boot: 1, Uptime: time.Duration(time.Now().UnixNano()), BytesWritten: c.writtenBytes}
	return admin.Activity{Term: c.term, DataServers: []admin.ServerActivity{server}}, c.err
}

func (c *simulatedCluster) GetHistory(context.Context) (json.RawMessage, error) {
	if c.leader == nil {
		return nil, admin.ErrNotFound
	}
	return c.leader.encodeHistory()
}

func listEventTexts(h *history) (texts []string) {
	for _, recorded := range h.Events {
		texts = append(texts, recorded.Text)
	}
	return texts
}

func TestMinuteHasMeanOfItsOutageAndItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &simulatedCluster{}
		s := &sampler{cluster: cluster, history: newHistory()}
		startMS := time.Now().UnixMilli()
		var previous *reading
		for second := range 70 {
			if cluster.err = nil; second >= 11 && second < 50 {
				cluster.err = admin.ErrUnavailable
			} else {
				cluster.writtenBytes += 100
			}
			previous = s.pollCluster(t.Context(), previous)
			time.Sleep(sampleInterval)
		}
		minute := s.history.Minutes[0]
		require.InDelta(t, 100*20.0/59, *minute.WrittenBytesPerSecond, 0.01)
		encoded, err := json.Marshal(minute)
		require.NoError(t, err)
		var shown struct{ Outages []gap }
		require.NoError(t, json.Unmarshal(encoded, &shown))
		require.Equal(t, []gap{{startMS + 10_000, startMS + 49_000}}, shown.Outages)
	})
}

func TestPauseOfSamplerIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := &simulatedCluster{}
		s := &sampler{cluster: cluster, history: newHistory()}
		previous := s.pollCluster(t.Context(), nil)
		cluster.delay, cluster.err = 22*time.Second, context.DeadlineExceeded
		s.pollCluster(t.Context(), previous)
		require.Len(t, s.history.Recent, 1)
	})
}

func TestMemberReplacesFailedPollsOnlyByLeadersRecord(t *testing.T) {
	for _, isLeaderRecording := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			leader := &sampler{cluster: &simulatedCluster{}, isMember: true, history: newHistory()}
			cluster := &simulatedCluster{leader: leader}
			follower := &sampler{cluster: cluster, isMember: true, history: newHistory()}
			for second := range 30 {
				if cluster.err = nil; second >= 5 && second < 20 {
					cluster.err = admin.ErrUnavailable
				}
				if cluster.err == nil || isLeaderRecording {
					leader.pollCluster(t.Context(), nil)
				}
				time.Sleep(sampleInterval / 2)
				follower.pollCluster(t.Context(), nil)
				time.Sleep(sampleInterval / 2)
			}
			h := follower.history
			require.Equal(t, !isLeaderRecording, slices.ContainsFunc(h.Recent, func(s sample) bool { return s.IsUnreachable }))
			require.Equal(t, !isLeaderRecording, h.Minutes[0].IsUnreachable)
			require.Equal(t, !isLeaderRecording, slices.Contains(listEventTexts(h), unreachableConditions[clusterSubject].Text))
			require.Empty(t, h.listGaps(gap{h.Recent[0].TimeMS, h.PollTimeMS}))
		})
	}
}

func TestTermThatMemberNoticedLaterIsListedOnce(t *testing.T) {
	recordTerms := func(changeSecond, lastSecond int64) *history {
		h := newHistory()
		for second := range lastSecond {
			status := admin.Status{Term: 1, DataServers: []admin.DataServer{{Name: "ds0", State: admin.ServerActive, IsOnline: second < 8}}}
			if second >= changeSecond {
				status.Term++
			}
			h.addSample(sample{TimeMS: toTimeMS(second)}, listConditions(&status))
		}
		return h
	}
	own := recordTerms(5, 10)
	own.catchUp(recordTerms(12, 30))
	require.Equal(t, []string{"Cluster: ", "unnamed has started term 2", "ds0 is offline"}, listEventTexts(own))
}

func TestMinuteNamesClientWithMostLoad(t *testing.T) {
	h := newHistory()
	for second := range int64(52) {
		user := userSample{Client: "first", BytesPerSecond: 8 << 20}
		if second >= 50 {
			user = userSample{Client: "second", BytesPerSecond: 14 << 20}
		}
		h.addSample(sample{TimeMS: toTimeMS(second), Users: []userSample{user}}, nil)
	}
	require.Equal(t, "first", h.selectPeriod(toTimeMS(52), time.Hour).Users[0].Client)
}

func TestOldZoomShowsItsMinute(t *testing.T) {
	shown := recordSeconds(newHistory(), 0, 400).selectPeriod(toTimeMS(30), 17*time.Second)
	require.Len(t, shown.Samples, 1)
	require.LessOrEqual(t, shown.Samples[0].TimeMS, shown.EndMS)
}
