package observe

import (
	"bufio"
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

const alertDirectory = "../../packaging/prometheus/"

func TestMetricsCountIOThroughTheMDS(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 2})
	file := cluster.NewScriptedLinuxClient("host").OpenFile("reads")
	file.WriteThroughMDS([]byte("ACGT"))
	require.Equal(t, "ACG", string(file.ReadThroughMDS(3)))
	_, metrics := fetchEndpoint(cluster.Nodes()[0], "/metrics")
	require.Contains(t, metrics, "mirrorfs_mds_written_bytes_total 4\n")
	require.Contains(t, metrics, "mirrorfs_mds_read_bytes_total 3\n")
}

func TestMetricsCountTrafficAndCoverTheAlertRules(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 2})
	files := cluster.NewClient(client.Options{})
	require.NoError(t, files.Mkdir(t.Context(), "/patient-17", 0o755))
	runCommand(t, cluster, "quota", "set", "/patient-17")
	require.NoError(t, files.WriteFile(t.Context(), "/patient-17/reads", harness.GenerateData(1, 5000), 0o644))

	var metrics string
	for _, node := range cluster.Nodes() {
		status, body := fetchEndpoint(node, "/metrics")
		require.Equal(t, http.StatusOK, status, body)
		metrics += body
	}
	require.Contains(t, metrics, "mirrorfs_mds_active 1\n")
	require.Contains(t, metrics, `mirrorfs_ds_written_bytes_total{server="ds1"} 5000`+"\n")
	require.Regexp(t, `mirrorfs_ds_request_duration_seconds_count\{procedure="write",server="ds0"\} [1-9]`, metrics)
	require.Regexp(t, `mirrorfs_mds_request_duration_seconds_count\{kind="layout_commit"\} [1-9]`, metrics)
	for _, stage := range []string{"group", "commit", "reply", "log_sync", "apply"} {
		require.Regexp(t, `mirrorfs_mds_stage_duration_seconds_count\{stage="`+stage+`"\} [1-9]`, metrics)
	}
	require.Regexp(t, `mirrorfs_quota_used_bytes\{directory_id="\d+"\} 5000`, metrics)
	require.NotContains(t, metrics, "patient")

	rules, err := os.ReadFile(alertDirectory + "alerts.yml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`mirrorfs_\w+`).FindAllString(string(rules), -1) {
		if name == "mirrorfs_mount_ready" {
			continue // TestMountExportsMetrics needs a FUSE device, and checks it.
		}
		require.True(t, regexp.MustCompile(`\n`+name+`[ {]`).MatchString(metrics), "no server exports %s", name)
	}
}

func TestAlertRulesFireAsSpecified(t *testing.T) {
	t.Parallel()
	output, err := exec.Command(findTool(t, "promtool"), "test", "rules", alertDirectory+"alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestServersWithoutLeaderAreHealthyButNotReady(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3, DataServerCount: 2})
	for _, node := range cluster.Nodes() {
		waitForReadiness(t, node, http.StatusOK)
	}
	require.NoError(t, cluster.KillNode("mds1"))
	require.NoError(t, cluster.KillNode("mds2"))
	survivors := append(cluster.NodesOfKind(localcluster.KindDS), cluster.NodesOfKind(localcluster.KindMDS)[0])
	for _, node := range survivors {
		waitForReadiness(t, node, http.StatusServiceUnavailable)
		status, _ := fetchEndpoint(node, "/healthz")
		require.Equal(t, http.StatusOK, status)
	}
	require.NoError(t, cluster.StartNode("mds1"))
	require.NoError(t, cluster.StartNode("mds2"))
	for _, node := range survivors {
		waitForReadiness(t, node, http.StatusOK)
	}
}

func TestWatchContinuesThroughRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 2})
	output := startCommand(t, cluster, "status", "--watch", "--connect-timeout", "1ms")
	var first, latest admin.Status
	require.NoError(t, output.Decode(&first))
	cluster.RestartMDS()
	harness.WaitUntil(t, "status --watch prints the new term", func() bool {
		require.NoError(t, output.Decode(&latest))
		return latest.Term > first.Term
	})
}

func TestServerLogsJSONLines(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{DataServerCount: 2})
	command := exec.CommandContext(harness.NewContext(t), clustertest.GetExecutable(t), "ds", "--json", "--name", "added",
		"--directory", t.TempDir(), "--key-file", cluster.KeyPath(), "--admin-address", strings.Join(cluster.AdminAddresses(), ","),
		"--nfs-listen", "127.0.0.1:0", "--control-listen", "127.0.0.1:0")
	log, err := command.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	var entry struct{ Time, Level, Msg string }
	for lines := bufio.NewScanner(log); entry.Msg != "admitted" && lines.Scan(); {
		require.NoError(t, json.Unmarshal(lines.Bytes(), &entry), lines.Text())
		require.NotEmpty(t, entry.Time)
	}
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.NoError(t, command.Wait())
	require.Equal(t, "admitted", entry.Msg)
	require.Equal(t, "INFO", entry.Level)
}
