package kernel

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// shortLeaseOptions makes an idle client notice a restart, and the server a dead client, within seconds.
var shortLeaseOptions = clustertest.Options{LeasePeriod: 12 * time.Second, GracePeriod: 30 * time.Second}

func TestIOContinuesThroughDataServerFaults(t *testing.T) {
	runOnVersions(t, addRelayedVersions(clientVersions), func(t *testing.T, g *guest) {
		g.runSubtest(t, "killed", func(t *testing.T, g *guest) {
			m := g.mountNewCluster(t, clustertest.Options{})
			writeThroughFault(m, func(server string) { require.NoError(t, m.cluster.KillNode(server)) })
		})
		g.runSubtest(t, "paused", func(t *testing.T, g *guest) {
			m := g.mountNewCluster(t, clustertest.Options{})
			server := writeThroughFault(m, func(server string) { require.NoError(t, m.cluster.PauseNode(server)) })
			require.NoError(t, m.cluster.ResumeNode(server))
			m.verifyAllFiles()
		})
		g.runSubtest(t, "restarted", func(t *testing.T, g *guest) {
			m := g.mountNewCluster(t, clustertest.Options{})
			writeThroughFault(m, m.cluster.RestartNode)
		})
		g.runSubtest(t, "killed_under_reader", func(t *testing.T, g *guest) {
			m := g.mountNewCluster(t, clustertest.Options{})
			readThroughFault(m, m.cluster.KillNode, m.cluster.StartNode)
		})
		g.runSubtest(t, "paused_under_reader", func(t *testing.T, g *guest) {
			m := g.mountNewCluster(t, clustertest.Options{})
			readThroughFault(m, m.cluster.PauseNode, m.cluster.ResumeNode)
		})
	})
}

// writeThroughFault injects a fault into the server of a mirror while a
// sequential write is under way, and returns the name of that server.
func writeThroughFault(m *mount, injectFault func(server string)) string {
	const name, size, savedSize = "output.bam", 24 * mebibyte, 4 * mebibyte
	t, content := m.t, generateBytes(2, size)
	file := m.createFile(name, content[:savedSize])
	server := m.explainFile(name).Mirrors[0].ServerName
	require.NoError(t, file.Write(savedSize, content[savedSize:size/2]))
	synced := startCall(file.Sync)
	injectFault(server)
	faultTime := time.Now()
	require.NoError(t, file.WriteAndSync(size/2, content[size/2:]))
	require.NoError(t, <-synced)
	t.Logf("saved %d bytes in %s after the fault", size-savedSize, time.Since(faultTime))
	require.NoError(t, file.Close())
	m.requireContent(name, content)
	return server
}

// readThroughFault makes the server of each mirror fail in turn under an open reader.
func readThroughFault(m *mount, injectFault, removeFault func(server string) error) {
	const name, size = "reference.fa", 2 * mebibyte
	t, content := m.t, generateBytes(3, size)
	require.NoError(t, m.createFile(name, content).Close())
	m.waitUntilVerified()
	file := m.openFile(name, unix.O_RDONLY|unix.O_DIRECT)
	requireRead := func() {
		data, err := file.Read(0, size)
		require.NoError(t, err)
		requireEqualBytes(t, content, data, name)
	}
	for _, mirror := range m.explainFile(name).Mirrors {
		requireRead()
		require.NoError(t, injectFault(mirror.ServerName))
		faultTime := time.Now()
		requireRead()
		t.Logf("read in %s after the fault of %s", time.Since(faultTime), mirror.ServerName)
		require.NoError(t, removeFault(mirror.ServerName))
		require.NoError(t, m.cluster.WaitUntilReady(t.Context()))
	}
	require.NoError(t, file.Close())
	require.Zero(t, m.waitUntilVerified().CompletedRepairCount, "a read error is no evidence of divergence")
}

func TestMountSurvivesMetadataServerFaults(t *testing.T) {
	runOnVersions(t, addRelayedVersions(clientVersions), func(t *testing.T, g *guest) {
		g.runSubtest(t, "failover_through_follower", checkFailoverThroughFollower)
		g.runSubtest(t, "namespace_changes_run_once", checkNamespaceChangesRunOnce)
		g.runSubtest(t, "restarts_under_writer", func(t *testing.T, g *guest) {
			checkRestartsUnderWriter(t, g, func(cluster *localcluster.Cluster, name string) error {
				return errors.Join(cluster.KillNode(name), cluster.StartNode(name))
			})
		})
		g.runSubtest(t, "restarts_with_open_port", func(t *testing.T, g *guest) {
			checkRestartsUnderWriter(t, g, (*localcluster.Cluster).RestartNode)
		})
		g.runSubtest(t, "commit_after_restart", checkCommitAfterRestart)
		if !g.version.isRelayed {
			g.runSubtest(t, "sync_after_eviction", checkSyncAfterEviction)
		}
		g.runSubtest(t, "fdatasync_then_client_death", checkSizeRecoveryAfterClientDeath)
	})
}

func checkFailoverThroughFollower(t *testing.T, g *guest) {
	const name, size = "output.bam", 4 * mebibyte
	cluster := g.startCluster(t, clustertest.Options{MDSMemberCount: 3})
	leader, err := cluster.FindLeader(t.Context())
	require.NoError(t, err)
	addresses := cluster.MDSAddresses()
	m := g.mountCluster(t, cluster, addresses[(leader.Index+1)%len(addresses)])
	content := generateBytes(4, size)
	file := m.createFile(name, content[:size/2])

	require.NoError(t, cluster.KillNode(leader.Name))
	faultTime := time.Now()
	require.NoError(t, file.WriteAndSync(size/2, content[size/2:]))
	t.Logf("failover stall %s", time.Since(faultTime))
	require.NoError(t, file.Close())
	m.requireContent(name, content)
	if !g.version.isRelayed {
		require.EqualValues(t, 1, m.waitUntilVerified().ReclaimedIntentCount)
	}
	require.Empty(t, m.explainFile(name).History)
}

// checkNamespaceChangesRunOnce runs commands that fail if they are executed twice.
func checkNamespaceChangesRunOnce(t *testing.T, g *guest) {
	const workerCount, restartCount = 8, 2
	m := g.mountNewCluster(t, clustertest.Options{})
	finished := startCall(func() error {
		_, err := g.runScript(m.directory, fmt.Sprintf(`perl -e '
			use strict; use autodie; use Fcntl;
			for my $worker (1..%d) {
				next if fork;
				until (-e "/run/stop") {
					mkdir "d$worker"; sysopen my $file, "d$worker/a", O_WRONLY | O_CREAT | O_EXCL; close $file;
					rename "d$worker/a", "d$worker/b"; link "d$worker/b", "c$worker";
					unlink "d$worker/b"; unlink "c$worker"; rmdir "d$worker";
				}
				exit;
			}
			while (wait > 0) { exit 1 if $? }'`, workerCount))
		return err
	})
	for range restartCount {
		waitUntil(t, "the workers make progress", func() bool {
			return len(finished) > 0 || len(g.readTrace(t).selectEvents(`nfs4_close: error=0`)) > 3*workerCount
		})
		m.cluster.RestartNode("mds0")
		g.clearTrace(t)
	}
	g.writeFile(t, "/run/stop", nil)
	require.NoError(t, <-finished)
	require.Empty(t, m.runScript("ls -A"))
}

// checkRestartsUnderWriter appends and syncs without a pause, and logs the longest call around each restart.
func checkRestartsUnderWriter(t *testing.T, g *guest, restartNode func(*localcluster.Cluster, string) error) {
	const name, restartCount, blockSize = "journal", 3, 4 * kibibyte
	m := g.mountNewCluster(t, clustertest.Options{})
	content := generateBytes(0, blockSize)
	file := m.createFile(name, content)
	for range restartCount {
		restarted := startCall(func() error { return restartNode(m.cluster.Cluster, "mds0") })
		var stall time.Duration
		for isLast := false; !isLast; {
			isLast = len(restarted) > 0
			block, start := generateBytes(byte(len(content)/blockSize), blockSize), time.Now()
			require.NoError(t, file.WriteAndSync(len(content), block))
			stall, content = max(stall, time.Since(start)), append(content, block...)
		}
		require.NoError(t, <-restarted)
		t.Logf("restart stall %s", stall)
	}
	require.NoError(t, file.Close())
	m.requireContent(name, content)
	// A restart can interrupt a relayed write between its mirrors, which then need a repair.
	if !g.version.isRelayed {
		require.Empty(t, m.describeHistory(name))
	}
}

// checkCommitAfterRestart leaves a LAYOUTCOMMIT pending, which Linux sends with
// the stateid from before the restart.
func checkCommitAfterRestart(t *testing.T, g *guest) {
	const name = "journal"
	m := g.mountNewCluster(t, clustertest.Options{})
	content := generateBytes(5, 100*kibibyte)
	file := m.createFile(name, content[:kibibyte])
	require.NoError(t, file.Write(kibibyte, content[kibibyte:]))
	require.NoError(t, file.SyncData())

	m.cluster.RestartNode("mds0")
	require.NoError(t, file.Sync())
	require.EqualValues(t, len(content), m.explainFile(name).Size)
	require.NoError(t, file.Close())
	m.requireContent(name, content)
	require.Empty(t, m.explainFile(name).History)
}

// checkSizeRecoveryAfterClientDeath relies on fdatasync sending no LAYOUTCOMMIT. It kills the guest.
func checkSizeRecoveryAfterClientDeath(t *testing.T, g *guest) {
	const name = "journal"
	m := g.mountNewCluster(t, shortLeaseOptions)
	content := generateBytes(6, 100*kibibyte)
	overwritten, committed := m.createFile("overwritten", content[:kibibyte]), "committed"
	m.createFile(committed, content[:kibibyte])
	observer := m.cluster.NewClient(client.Options{})
	before, err := observer.Resolve(t.Context(), "/"+committed)
	require.NoError(t, err)
	require.NoError(t, observer.Close())
	file := m.createFile(name, content[:kibibyte])
	writeStart := time.Now()
	require.NoError(t, file.Write(kibibyte, content[kibibyte:]))
	require.NoError(t, file.SyncData())
	require.NoError(t, overwritten.Write(0, content[kibibyte:2*kibibyte]))
	require.NoError(t, overwritten.SyncData())
	writeEnd := time.Now()
	g.kill()

	m.waitForStatus("the lease has expired", func(status admin.Status) bool { return status.ClientCount == 0 })
	requireEqualBytes(t, content, m.readMirrors(name), name)

	observer = m.cluster.NewClient(client.Options{})
	for _, path := range []string{"/" + name, "/overwritten"} {
		after, err := observer.Resolve(t.Context(), path)
		require.NoError(t, err)
		require.WithinRange(t, after.ModifyTime, writeStart, writeEnd, path)
		require.Equal(t, after.ModifyTime, after.ChangeTime, path)
	}
	after, err := observer.Resolve(t.Context(), "/"+committed)
	require.NoError(t, err)
	require.Equal(t, before.ModifyTime, after.ModifyTime, "the mtime of a file without a lost commit")
}
