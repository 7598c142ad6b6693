package observe

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestFirstDashboardShowsWhatPrecededItAndAFailover(t *testing.T) {
	t.Parallel()
	executable := findTool(t, "chromium")
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 5, DataServerCapacityBytes: 1 << 30})
	waitForRecord := func(text string) {
		harness.WaitUntil(t, "the leader's history contains "+text, func() bool {
			history, err := cluster.Admin().GetHistory(t.Context())
			return err == nil && bytes.Contains(history, []byte(text))
		})
	}
	stopSharedHost := startSharedHost(t, cluster)
	waitForRecord(fmt.Sprintf(`"uid":%d`, writerUID))
	leaderName := cluster.GetStatus().GetLeaderName()
	runCommand(t, cluster, "set-server-state", "ds0", "maintenance")
	waitForRecord("ds0 is online (maintenance)")
	runCommand(t, cluster, "set-server-state", "ds0", "active")
	waitForRecord(`"ds0 is online"`)
	stopSharedHost()
	require.NoError(t, cluster.NewClient(client.Options{}).WriteFile(t.Context(), "/idle", []byte("data"), 0o644))
	cluster.WaitUntilVerified()
	require.NoError(t, cluster.KillNode(leaderName))
	cluster.WaitUntilVerified()
	failedServer := cluster.ExplainFile("/idle").Mirrors[0].ServerName
	require.NoError(t, cluster.KillNode(failedServer))
	waitForRecord(failedServer + " is offline")

	page := startBrowser(t, executable)
	page.openDashboard(cluster)
	page.waitForText("busiest-users", fmt.Sprintf("uid %d", writerUID))
	page.waitForText("events", failedServer+" is offline")
	page.waitForText("gaps", "Not recorded")
	page.waitForText("health-detail", fmt.Sprintf("Offline: %s, %s", leaderName, failedServer))
	page.waitForText("repair-progress", fmt.Sprintf("min, unless %s returns", failedServer))

	var x, y float64
	_, err := fmt.Sscan(page.evaluateScript(`(({ right, top }) => (right - 10) + " " + (top + 50))(throughput.getBoundingClientRect())`), &x, &y)
	require.NoError(t, err)
	require.NoError(t, chromedp.Do(page.ctx,
		chromedp.MouseEvent("mousePressed", x-40, y, chromedp.ButtonLeft), chromedp.MouseEvent("mouseReleased", x, y, chromedp.ButtonLeft),
		chromedp.MouseEvent("mouseMoved", x-60, y)))
	page.waitForScript(`span.value === "zoom" && document.querySelector("#throughput text.cursor")`)
	const axisSpanMS = `((labels) => Date.parse(labels[0].textContent) - Date.parse(labels[1].textContent))(throughput.querySelectorAll(".time"))`
	page.waitForScript(axisSpanMS + " < 30000")
	page.saveScreenshot("-history")
	page.evaluateScript(`span.value = "6h", span.dispatchEvent(new Event("change"))`)
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Reload()))
	page.waitForScript(`span.value === "6h" && /[56] h/.test(gaps.textContent)`)
}
