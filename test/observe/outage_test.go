package observe

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

var memberNames = []string{"mds0", "mds1", "mds2"}

func listFollowers(cluster *harness.Cluster) []string {
	leaderName := cluster.GetStatus().GetLeaderName()
	return slices.DeleteFunc(slices.Clone(memberNames), func(name string) bool { return name == leaderName })
}

func TestFollowerTakesHistoryOfItsDowntimeFromLeader(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 4})
	const eventText = "ds0 is online (maintenance)"
	hasEvent := func(encoded []byte) bool {
		var history struct{ Events []struct{ Text string } }
		return json.Unmarshal(encoded, &history) == nil && slices.ContainsFunc(history.Events, func(event struct{ Text string }) bool { return event.Text == eventText })
	}
	waitForRecord := func(isRecorded func([]byte) bool) {
		harness.WaitUntil(t, "the leader has recorded the state of ds0", func() bool {
			history, err := cluster.Admin().GetHistory(t.Context())
			return err == nil && isRecorded(history)
		})
	}
	waitForRecord(func(history []byte) bool { return bytes.Contains(history, []byte(`"ds0 is online"`)) })
	follower := listFollowers(cluster)[0]
	require.NoError(t, cluster.KillNode(follower))
	killTime := time.Now()
	runCommand(t, cluster, "set-server-state", "ds0", "maintenance")
	waitForRecord(hasEvent)
	runCommand(t, cluster, "set-server-state", "ds0", "active")
	// A shorter time between two polls is no gap.
	time.Sleep(time.Until(killTime.Add(5 * time.Second)))
	require.NoError(t, cluster.StartNode(follower))
	harness.WaitUntil(t, "the follower has saved the event", func() bool {
		history, err := os.ReadFile(filepath.Join(cluster.Directory(), follower, "history.json"))
		return err == nil && hasEvent(history)
	})
}

func TestDashboardSaysWhyNoMemberLeads(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, findTool(t, "chromium"))
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
	cluster.WaitUntilVerified()
	page.openDashboard(cluster)
	page.waitForText("health", "Healthy")

	followers := listFollowers(cluster)
	for _, name := range followers {
		require.NoError(t, cluster.KillNode(name))
	}
	explanation := fmt.Sprintf("cannot reach %s or %s", followers[0], followers[1])
	harness.WaitUntil(t, "status names the stopped members", func() bool {
		_, err := cluster.RunCommand("status")
		return err != nil && strings.Contains(err.Error(), explanation)
	})
	page.waitForText("error", explanation)

	for _, name := range append([]string{"ds0", "ds1"}, memberNames...) {
		if !slices.Contains(followers, name) {
			require.NoError(t, cluster.KillNode(name))
		}
	}
	for _, name := range memberNames {
		require.NoError(t, cluster.StartNode(name))
	}
	page.waitForText("health", "Unavailable")
	page.waitForText("health-detail", "Offline: ds0, ds1")
	page.waitForText("identity", "No leader")
}

func TestDashboardExplainsUnavailableFileAndBadPeriod(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, findTool(t, "chromium"))
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 5})
	require.NoError(t, cluster.NewClient(client.Options{}).WriteFile(t.Context(), "/file", []byte("data"), 0o644))
	cluster.WaitUntilVerified()
	mirrors := cluster.ExplainFile("/file").Mirrors
	page.openDashboard(cluster)
	for _, mirror := range mirrors {
		require.NoError(t, cluster.KillNode(mirror.ServerName))
	}
	runCommand(t, cluster, "set-server-state", mirrors[0].ServerName, "dead")
	harness.WaitUntil(t, "the file needs a repair and has no mirror online", func() bool {
		explanation := cluster.ExplainFile("/file")
		return len(explanation.Evidence) > 0 && explanation.State == "unavailable"
	})
	require.NoError(t, chromedp.Do(page.ctx, chromedp.SendKeys("#file-path", "mirrorfs:/file\r")))
	page.waitForText("file", "unavailable")

	page.evaluateScript(`history.replaceState(null, "", "?span=1d" + location.hash)`)
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Reload()))
	page.waitForText("error", `parameter span is "1d"`)
	page.waitForText("servers", "ds4")
}

func TestDashboardZoomsByTouch(t *testing.T) {
	t.Parallel()
	page := startBrowser(t, findTool(t, "chromium"))
	page.openDashboard(harness.Start(t, clustertest.Options{}))
	page.waitForScript(`document.querySelector("#throughput .chart")`)
	var x, y float64
	_, err := fmt.Sscan(page.evaluateScript(`(({ right, top }) => (right - 10) + " " + (top + 50))(throughput.getBoundingClientRect())`), &x, &y)
	require.NoError(t, err)
	_, err = chromedp.Call(page.ctx, emulation.SetTouchEmulationEnabled, emulation.SetTouchEmulationEnabledParams{Enabled: true})
	require.NoError(t, err)
	touch := func(kind input.DispatchTouchEventType, points ...*input.TouchPoint) {
		_, err := chromedp.Call(page.ctx, input.DispatchTouchEvent, input.DispatchTouchEventParams{Type: kind, TouchPoints: append([]*input.TouchPoint{}, points...)})
		require.NoError(t, err)
	}
	touch("touchStart", &input.TouchPoint{X: x - 120, Y: y})
	for distance := 100.0; distance >= 0; distance -= 20 {
		touch("touchMove", &input.TouchPoint{X: x - distance, Y: y})
	}
	touch("touchEnd")
	page.waitForScript(`span.value === "zoom"`)
}
