package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

func getStatus(t *testing.T, cluster *clustertest.Cluster) admin.Status {
	t.Helper()
	return decodeJSON[admin.Status](t, runCommand(t, cluster, "status", "--json"))
}

func listMirrorServers(t *testing.T, cluster *clustertest.Cluster, path string) []string {
	t.Helper()
	var names []string
	for _, mirror := range decodeJSON[admin.Explanation](t, runCommand(t, cluster, "explain", "--json", path)).Mirrors {
		names = append(names, mirror.ServerName)
	}
	return names
}

func TestResumedClusterKeepsDataAddressesAndSettings(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{GracePeriod: 7 * time.Second})
	uploadFile(t, cluster, "/kept", "content")
	expectedAddress := getStatus(t, cluster).MDSAddress

	runCommand(t, cluster, "down", cluster.Directory())
	requireFailure(t, cluster, "is not running", "ls")
	runCommand(t, cluster, "up", cluster.Directory(), "--detach", "--data-servers", "4")

	resumed, err := localcluster.Open(cluster.Directory(), localcluster.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, resumed.Kill()) })
	require.Equal(t, 7*time.Second, resumed.Config().GracePeriod)
	status := getStatus(t, cluster)
	require.Equal(t, expectedAddress, status.MDSAddress)
	require.Equal(t, 4, status.CountOnlineServers())
	require.Equal(t, "content", runCommand(t, cluster, "cat", "/kept"))
}

func TestNodeCommandsControlOneProcess(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	uploadFile(t, cluster, "/file", "content")
	firstTerm := getStatus(t, cluster).Term

	require.Equal(t, "mds0 is paused\n", runCommand(t, cluster, "node", "pause", "mds0"))
	requireFailure(t, cluster, "is not verified after 200ms", "wait", "--timeout", "200ms")
	require.Equal(t, "mds0 is running\n", runCommand(t, cluster, "node", "resume", "mds0"))
	requireFailure(t, cluster, "already running", "node", "start", "mds0")
	require.Equal(t, "mds0 is stopped\n", runCommand(t, cluster, "node", "kill", "mds0"))
	requireFailure(t, cluster, "not running", "node", "kill", "mds0")
	requireFailure(t, cluster, `no node is named "ds3"`, "node", "kill", "ds3")
	require.Equal(t, "mds0 is running\n", runCommand(t, cluster, "node", "start", "mds0"))

	runCommand(t, cluster, "wait", "--timeout", "60s")
	require.Greater(t, getStatus(t, cluster).Term, firstTerm)
	require.Equal(t, "content", runCommand(t, cluster, "cat", "/file"))
}

func TestVerifyFailsUntilDeadServerIsReplaced(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	uploadFile(t, cluster, "/file", strings.Repeat("ACGT", 5000))
	runCommand(t, cluster, "wait", "--timeout", "60s")
	deadServer := listMirrorServers(t, cluster, "/file")[0]

	runCommand(t, cluster, "node", "kill", deadServer)
	requireFailure(t, cluster, "mirror on "+deadServer, "verify", "/")
	runCommand(t, cluster, "set-server-state", deadServer, "dead")
	runCommand(t, cluster, "wait", "--timeout", "60s")

	require.Contains(t, runCommand(t, cluster, "verify", "/"), "Verified 1 file")
	require.NotContains(t, listMirrorServers(t, cluster, "/file"), deadServer)
	require.NotZero(t, getStatus(t, cluster).RepairBytesCopied)
}

func TestOperatorCommandsChangeMirrors(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 4})
	runCommand(t, cluster, "mkdir", "/references")
	runCommand(t, cluster, "set-mirrors", "/references", "3")
	uploadFile(t, cluster, "/references/genome", "ACGT")
	originalServers := listMirrorServers(t, cluster, "/references/genome")
	require.Len(t, originalServers, 3)

	runCommand(t, cluster, "move-mirror", "/references/genome", originalServers[0])
	runCommand(t, cluster, "wait", "--timeout", "60s")
	require.NotContains(t, listMirrorServers(t, cluster, "/references/genome"), originalServers[0])
	runCommand(t, cluster, "verify", "/references")

	requireFailure(t, cluster, "/missing", "explain", "/missing")
	requireFailure(t, cluster, "nobody", "evict", "nobody")
	requireFailure(t, cluster, "expected active, maintenance, draining or dead", "set-server-state", "ds0", "asleep")
}

func TestConfigurationFileSelectsCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	path := filepath.Join(t.TempDir(), "mirrorfs.toml")
	content := "mds-address = '" + cluster.MDSAddresses()[0] + "'\nadmin-address = '" + cluster.AdminAddresses()[0] + "'\n"
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	require.NoError(t, executeInProcess(t, "verify", "/", "--config", path, "--key-file", cluster.KeyPath()))

	otherKeyPath := filepath.Join(t.TempDir(), "other.key")
	require.NoError(t, executeInProcess(t, "keygen", otherKeyPath))
	require.ErrorContains(t, executeInProcess(t, "status", "--config", path, "--key-file", otherKeyPath), "does not have this cluster key")
}

func TestForegroundClusterEndsWithItsOwner(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		directory := t.TempDir()
		owner := exec.CommandContext(t.Context(), clustertest.GetExecutable(t), "up", directory, "--data-servers", "2")
		output, err := owner.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, owner.Start())
		for lines := bufio.NewScanner(output); !strings.HasPrefix(lines.Text(), "Ready"); {
			require.True(t, lines.Scan(), "up exited before the cluster was ready")
		}
		cluster, err := localcluster.Open(directory, localcluster.Options{})
		require.NoError(t, err)
		require.NoError(t, cluster.PauseNode("ds1"))

		require.NoError(t, owner.Process.Signal(signal))
		require.Equal(t, signal == syscall.SIGINT, owner.Wait() == nil)
		require.Eventually(t, func() bool {
			isRunning, err := cluster.IsRunning()
			return err == nil && !isRunning
		}, time.Minute, 10*time.Millisecond)
	}
}

func TestThreeMemberClusterServesCommandsAfterLeaderIsKilled(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{MDSMemberCount: 3, FailureDomainCount: 2})
	uploadFile(t, cluster, "/file", "content")
	leader, err := cluster.FindLeader(t.Context())
	require.NoError(t, err)

	runCommand(t, cluster, "node", "kill", leader.Name)
	cluster.WaitUntilVerified()
	require.NotEqual(t, leader.NFSAddress, getStatus(t, cluster).MDSAddress)
	require.Equal(t, "content", runCommand(t, cluster, "cat", "/file"))
}

func TestClusterIsReadyOnlyWithCurrentRunOfDataServer(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.Options{})
	oldServer := getStatus(t, cluster).DataServers[0]
	cluster.RestartNode(oldServer.Name)
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	newServer := getStatus(t, cluster).DataServers[0]
	require.True(t, newServer.IsOnline)
	require.NotEqual(t, oldServer.Boot, newServer.Boot)
	require.Equal(t, oldServer.NFSAddress, newServer.NFSAddress)
}
