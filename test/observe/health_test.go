package observe

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestDashboardAndStatusShowWhyWritesAndRepairsWait(t *testing.T) {
	t.Parallel()
	executable := findTool(t, "chromium")
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 3})
	page := startBrowser(t, executable)
	page.openDashboard(cluster)
	// More files will be blocked than the MDS remembers reasons for.
	const fileCount = 300
	files := cluster.NewClient(client.Options{})
	for index := range fileCount {
		require.NoError(t, files.WriteFile(t.Context(), fmt.Sprintf("/file-%d", index), []byte("data"), 0o644))
	}
	load := startLoad(t, cluster, 2)
	load.waitForProgress()
	page.waitForText("health", "Healthy")
	page.waitForText("members", "mds0")
	page.waitForText("identity", cluster.GetStatus().GetLeaderName())
	checkSharedDiskCountsOnce(t, cluster, page)

	runCommand(t, cluster, "set-server-state", "ds1", "draining")
	runCommand(t, cluster, "set-server-state", "ds2", "dead")
	page.waitForText("health", "Cannot write")
	page.waitForText("summary", "1 / 3")
	require.Regexp(t, `(?s)Health: +Cannot write: .*1 data server dead, 1 data server draining.*3 of 3 online, 1 writable`, runCommand(t, cluster, "status"))

	require.NoError(t, cluster.KillNode("ds2"))
	runCommand(t, cluster, "set-server-state", "ds0", "maintenance")
	page.waitForScript(`/ds2dead.*ds1draining.*ds0maintenance/.test(servers.textContent)`)
	require.Regexp(t, `ds2 +dead.*\nds1 +draining.*\nds0 +maintenance`, runCommand(t, cluster, "status"))
	page.waitForScript(`[...document.querySelectorAll("#repairs td:last-child")].filter((cell) => /no data server can take/.test(cell.textContent)).length === 50`)
	page.waitForText("repair-progress", "time remaining unknown")

	const phoneWidth = 390
	require.NoError(t, chromedp.Do(page.ctx, chromedp.EmulateViewport(phoneWidth, 844)))
	page.evaluateScript(`document.querySelector("#repairs button").click()`)
	page.waitForText("file", "evidence")
	page.saveScreenshot("-phone")
	require.Equal(t, "true", page.evaluateScript(`[...document.querySelectorAll("#file li > :last-child")].every((detail) => detail.clientWidth > 250)`))
	require.Equal(t, "true", page.evaluateScript(fmt.Sprintf("document.documentElement.scrollWidth <= %d", phoneWidth)))

	runCommand(t, cluster, "set-server-state", "ds0", "active")
	runCommand(t, cluster, "set-server-state", "ds1", "active")
	load.waitForProgress()
	load.stop()
	page.waitForText("health", "Healthy")
}

func checkSharedDiskCountsOnce(t *testing.T, cluster *harness.Cluster, page *browser) {
	var disk syscall.Statfs_t
	require.NoError(t, syscall.Statfs(cluster.Directory(), &disk))
	diskBytes := disk.Blocks * uint64(disk.Frsize)
	status := cluster.GetStatus()
	require.Equal(t, diskBytes, status.CapacityBytes)
	require.Less(t, status.FreeBytes, diskBytes)
	page.evaluateScript(fmt.Sprintf(`import("/assets/format.js").then(({ formatBytes }) => { window.expected = "of " + formatBytes(%d); })`, diskBytes))
	page.waitForScript(`summary.textContent.includes(window.expected)`)
}

func TestFullClusterIsCritical(t *testing.T) {
	t.Parallel()
	executable := findTool(t, "chromium")
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 2, DataServerCapacityBytes: 32 << 20})
	page := startBrowser(t, executable)
	page.openDashboard(cluster)
	files := cluster.NewClient(client.Options{})
	var err error
	for index := uint64(0); err == nil; index++ {
		err = files.WriteFile(t.Context(), fmt.Sprintf("/file-%d", index), harness.GenerateData(index, 1<<20), 0o644)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	page.waitForScript(`health.textContent === "Full" && health.matches(".critical") && summary.firstChild.matches(".critical")`)
	require.Regexp(t, `Health: +Full: `, runCommand(t, cluster, "status"))
}

func TestBlockedRepairKeepsReasonWhileWriterContinues(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 3, MirrorCount: 3})
	load := startLoad(t, cluster, 1)
	load.waitForProgress()
	require.NoError(t, cluster.KillNode("ds2"))
	runCommand(t, cluster, "set-server-state", "ds2", "dead")
	const openPath = "/run-0/log"
	// The reason is found during a short pause of the writer, and must outlast it.
	consecutiveCount := 0
	harness.WaitUntil(t, openPath+" has a reason after each of several writes", func() bool {
		load.waitForProgress()
		consecutiveCount++
		if !slices.ContainsFunc(cluster.GetStatus().BlockedRepairs, func(blocked admin.BlockedRepair) bool {
			return blocked.Path == openPath && blocked.Reason == "no data server can take another mirror"
		}) {
			consecutiveCount = 0
		}
		return consecutiveCount == 10
	})
	load.stop()
}
