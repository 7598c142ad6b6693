package observe

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestDashboardFollowsRestartAndRepair(t *testing.T) {
	t.Parallel()
	executable, screenshotPath := findTool(t, "chromium"), os.Getenv(screenshotVariable)
	extendPlots := func() {
		if screenshotPath != "" {
			time.Sleep(15 * time.Second)
		}
	}
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 5, GracePeriod: 5 * time.Minute, DataServerCapacityBytes: 2 << 30})
	var started struct{ URL string }
	require.NoError(t, startCommand(t, cluster, "dashboard", "--connect-timeout", "100ms").Decode(&started))
	load := startLoad(t, cluster, 4)
	firstWriter, secondWriter := cluster.NewScriptedClient("analysis-03"), cluster.NewScriptedClient("sequencer-07")
	firstWriter.CreateFile(hostileName, harness.GenerateData(1, 1<<20))
	lostServer := cluster.ExplainFile("/" + hostileName).Mirrors[0].ServerName
	// The second writer keeps three files with a mirror on lostServer open, and closes one.
	var paths []string
	for index := 0; len(paths) < 4; index++ {
		path := fmt.Sprintf("/lane-%02d.fastq.gz", index)
		file := secondWriter.CreateFile(path[1:], harness.GenerateData(2, 1<<20))
		if mirrors := cluster.ExplainFile(path).Mirrors; mirrors[0].ServerName == lostServer || mirrors[1].ServerName == lostServer {
			if paths = append(paths, path); len(paths) > 1 {
				continue
			}
		}
		file.ReturnLayout()
		file.Close()
	}

	page := startBrowser(t, executable)
	origin, _, _ := strings.Cut(started.URL, "#")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Navigate(origin+"?anonymous")))
	page.waitForText("error", "token is missing")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Navigate(started.URL)))
	page.waitForText("health", "Healthy")
	page.waitForText("summary", "5 / 5")
	page.waitForScript(`/Write [\d.,]+ [KMG]iB/.test(document.getElementById("throughput").textContent)`)
	page.waitForScript(`/Metadata p99 \d.*Data p99 \d/.test(document.getElementById("latency").textContent)`)
	extendPlots()

	firstWriter.Disconnect()
	secondWriter.Disconnect()
	require.NoError(t, cluster.KillNode("mds0"))
	page.waitForText("health", "Unreachable")
	require.NoError(t, cluster.StartNode("mds0"))
	page.waitForText("grace", "4 of 6 clients done")
	page.waitForText("grace", "sequencer-07")
	page.waitForScript(`document.querySelector("#throughput .outage")`)

	require.NoError(t, cluster.KillNode(lostServer))
	runCommand(t, cluster, "set-server-state", lostServer, "dead")
	page.waitForText("health", "At risk")
	page.waitForText("repairs", displayedName)
	page.waitForText("repairs", `client "analysis-03" holds the write intent`)
	page.evaluateScript(`[...document.querySelectorAll("#repairs button")].find((button) => button.textContent.includes("img")).click()`)
	page.waitForText("file", displayedName+"repairing")
	require.Equal(t, "null mirrorfs", page.evaluateScript(`document.getElementById("injected") + " " + document.title`))

	runCommand(t, cluster, "evict", "analysis-03")
	page.waitForText("file", "all mirrors hold the same 1048576 bytes")
	require.NoError(t, chromedp.Do(page.ctx, chromedp.SendKeys("#file-path", paths[0]+"\r")))
	page.waitForText("file", paths[0]+"clean")
	extendPlots()
	page.saveScreenshot("")

	runCommand(t, cluster, "evict", "sequencer-07")
	page.waitForText("grace", "Grace has ended")
	page.waitForText("health", "Healthy")
	load.stop()
	require.Equal(t, "true", page.evaluateScript(`performance.getEntriesByType("resource").every((entry) => entry.name.startsWith(location.origin))`))
}

func TestDashboardListensOnlyOnLoopback(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 2})
	// A host name is refused too, because it can resolve to any address.
	_, err := cluster.RunCommand("dashboard", "--listen", "localhost:0")
	require.ErrorContains(t, err, "expected a loopback IP:PORT")
}

func TestDashboardNamesInterruptedAndLostFlush(t *testing.T) {
	t.Parallel()
	executable := findTool(t, "chromium")
	cluster := harness.Start(t, clustertest.Options{LeasePeriod: 4 * time.Second})
	var started struct{ URL string }
	require.NoError(t, startCommand(t, cluster, "dashboard").Decode(&started))
	page := startBrowser(t, executable)
	require.NoError(t, chromedp.Do(page.ctx, chromedp.Navigate(started.URL)))

	linuxHost := cluster.NewScriptedLinuxClient("writer")
	file := linuxHost.OpenFile("output.bam")
	file.GetLayout()
	file.ReturnLayoutWithStatistics(4096, 0)
	page.waitForText("flushes", "awaiting flush")
	linuxHost.Disconnect()
	page.waitForText("flushes", "may be incomplete")
	page.waitForText("flushes", "/output.bam")
	page.waitForText("health", "At risk")
	page.waitForText("health-detail", "1 file with a lost flush")
	page.waitForScript(`document.getElementById("flushes").checkVisibility()`)
}
