package kernel

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// Linux accepts a smaller size from any reply once its pages are clean, even before its LAYOUTCOMMIT.
// Its next append would then overwrite saved data.
func TestAppendFollowsOwnWriteWithoutLayoutCommit(t *testing.T) {
	runOnVersions(t, addRelayedVersions(toolVersions), func(t *testing.T, g *guest) {
		runSubtest := func(name string, fetchAttributes func(*mount)) {
			g.runSubtest(t, name, func(t *testing.T, g *guest) {
				m := g.mountWithoutOptions(t, clustertest.Options{})
				file := m.openFile(outputName, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND)
				require.NoError(t, file.Write(0, []byte("first\n")))
				require.NoError(t, file.SyncData())
				fetchAttributes(m)
				require.NoError(t, file.WriteAndSync(0, []byte("second\n")))
				require.NoError(t, file.Close())
				m.requireContent(outputName, []byte("first\nsecond\n"))
			})
		}
		runSubtest("open", func(m *mount) {
			require.NoError(m.t, m.openFile(outputName, unix.O_WRONLY).Close())
		})
		runSubtest("listing", func(m *mount) {
			_, err := g.call("ListDirectory", Request{Path: m.directory})
			require.NoError(m.t, err)
		})
		runSubtest("open_after_restart", func(m *mount) {
			m.cluster.RestartNode("mds0")
			require.NoError(m.t, m.openFile(outputName, unix.O_RDONLY).Close())
		})
		if !g.version.isRelayed {
			g.runSubtest(t, "late_commit_reply", checkAppendAfterLateCommitReply)
		}
		g.runSubtest(t, "concurrent_opens", checkAppendsBesideOpens)
	})
}

// checkAppendAfterLateCommitReply saves an append while the LAYOUTCOMMIT of the previous one has no reply.
func checkAppendAfterLateCommitReply(t *testing.T, g *guest) {
	cluster := g.startCluster(t, clustertest.Options{})
	var dialer harness.Dialer
	// With expired attributes, the second append would wait for the MDS, which is reachable only after it.
	m := g.mountWithOptions(t, cluster, dialer.StartProxy(t, cluster.MDSAddresses()[0]), "actimeo=600")
	file := m.openFile(outputName, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_DSYNC)
	require.NoError(t, file.Write(0, []byte("first\n")))
	dialer.Delay(cluster.MDSAddresses()...)
	synced := startCall(file.Sync)
	waitUntil(t, "fsync waits for its LAYOUTCOMMIT", func() bool {
		stacks, err := g.call("ReadStacks", Request{})
		require.NoError(t, err)
		return bytes.Contains(stacks.Data, []byte("layoutcommit"))
	})
	require.NoError(t, file.Write(0, []byte("second\n")))
	dialer.Restore(cluster.MDSAddresses()...)
	require.NoError(t, <-synced)
	require.NoError(t, file.Write(0, []byte("third\n")))
	require.NoError(t, file.Close())
	m.requireContent(outputName, []byte("first\nsecond\nthird\n"))
}

func checkAppendsBesideOpens(t *testing.T, g *guest) {
	m := g.mountWithoutOptions(t, clustertest.Options{})
	content := generateBytes(1, 200)
	file := m.openFile(outputName, unix.O_WRONLY|unix.O_CREAT|unix.O_APPEND|unix.O_DSYNC)
	appended := startCall(func() (err error) {
		for index := 0; index < len(content) && err == nil; index++ {
			err = file.Write(0, content[index:index+1])
		}
		return errors.Join(err, file.Close())
	})
	for len(appended) == 0 {
		reader := m.openFile(outputName, unix.O_RDONLY)
		_, err := reader.GetStatus()
		require.NoError(t, errors.Join(err, reader.Close()))
	}
	require.NoError(t, <-appended)
	m.requireContent(outputName, content)
}
