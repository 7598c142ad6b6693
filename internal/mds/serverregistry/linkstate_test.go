package serverregistry

import (
	"io"
	"log/slog"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore/metastoretest"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func TestSlowLinkVerdictDoesNotFlap(t *testing.T) {
	// S is a slow sample.
	for samples, expectedChangeCount := range map[string]int{
		strings.Repeat("S...", 100):                       0,
		strings.Repeat("SSSSSS............", 20):          0,
		strings.Repeat("S.", 100):                         1,
		strings.Repeat("SSSSSSSS..........", 20):          1,
		strings.Repeat("S", 99) + strings.Repeat(".", 20): 2,
	} {
		var state linkState
		changeCount := 0
		for _, sample := range samples {
			wasSlow := state.isSlow
			if state.recordSample(sample == 'S'); state.isSlow != wasSlow {
				changeCount++
			}
		}
		require.Equal(t, expectedChangeCount, changeCount, samples)
	}
}

func TestTrafficOfAllDisksOfAHostReplacesItsSamples(t *testing.T) {
	var links []*monitoredLink
	for _, address := range []string{"192.0.2.1:2050", "192.0.2.1:2051", "192.0.2.1:2052"} {
		links = append(links, &monitoredLink{linkState: linkState{score: 1}, view: &View{NFSAddress: address}, sendRate: busyBytesPerSecond / 2})
	}
	sampleLinks(links)
	for _, link := range links {
		require.Zero(t, link.score)
	}
}

func TestBlockedPeriodDoublesWhileTheFaultRecurs(t *testing.T) {
	var state linkState
	now := time.Now()
	for _, expectedMinutes := range []time.Duration{1, 2, 4, 8, 16, 32, 32} {
		state.markBlocked(now)
		now = now.Add(expectedMinutes * time.Minute)
		require.Equal(t, admin.LinkBlocked, state.getFault(now.Add(-time.Second)))
		require.Empty(t, state.getFault(now))
	}
	state.markBlocked(now.Add(time.Hour))
	require.Equal(t, time.Minute, state.blockedPeriod)
}

func TestReportsOfACutOffHostDoNotCount(t *testing.T) {
	var reports linkReports
	now, cutOff, connected := time.Now(), netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")
	sharesDomain := func(a, b object.StoreID) bool { return a/10 == b/10 }
	reports.addReport(now, cutOff, 10)
	reports.addReport(now, cutOff, 20)
	reports.addReport(now, connected, 10)
	reports.addReport(now, connected, 11)
	require.Empty(t, reports.collectReports(now, sharesDomain))
	require.Equal(t, map[object.StoreID][]time.Time{10: {now}, 11: {now}}, reports.collectReports(now.Add(minLinkReportAge), sharesDomain))
	require.Empty(t, reports.collectReports(now.Add(2*maxLinkReportAge), sharesDomain))
	require.Empty(t, reports.timesByHost)
}

func TestReportsOfAnOutageBetweenTwoChecksDoNotCount(t *testing.T) {
	const store = object.StoreID(1)
	registry := &Registry{config: Config{Leader: metastoretest.NewLeader(t), Logger: slog.New(slog.DiscardHandler)}, ctx: t.Context()}
	registry.changed.Store(new(make(chan struct{})))
	restarted := newServer(registry, serverRecord{Store: store})
	link := &monitoredLink{server: restarted, view: &View{}}
	restarted.update(func() { restarted.recordOutage(io.EOF) })
	restarted.update(func() { restarted.downTime = time.Time{} })
	for _, host := range []string{"192.0.2.1", "192.0.2.2"} {
		registry.linkReports.addReport(time.Now().Add(-minLinkReportAge), netip.MustParseAddr(host), store)
	}
	link.observeServer()
	registry.applyLinkReports([]*monitoredLink{link})
	require.Empty(t, link.getFault(time.Now()))
}
