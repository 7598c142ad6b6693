package kernel

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

// With the option sync, the data is saved when close returns, so it would survive the host's crash.
func TestCloseOnSyncMountSavesDataAfterAFailedWrite(t *testing.T) {
	const writePattern = `nfs4_(pnfs_)?(write|commit|commit_ds):`
	runOnVersions(t, toolVersions, func(t *testing.T, g *guest) {
		cluster := g.startCluster(t, clustertest.Options{DataServerCount: 4})
		m := g.mountWithOptions(t, cluster, cluster.MDSAddresses()[0], "sync")
		content := generateBytes(1, 300*kibibyte)
		file := m.createFile(outputName, generateBytes(2, kibibyte))
		server := m.explainFile(outputName).Mirrors[0].ServerName
		g.clearTrace(t)
		require.NoError(t, cluster.PauseNode(server))
		closed := startCall(func() error { return errors.Join(file.Write(0, content), file.Close()) })
		m.waitForWrite()
		require.NoError(t, cluster.KillNode(server))
		require.NoError(t, <-closed)

		events := g.readTrace(t)
		require.NotEmpty(t, events.selectEvents(failedWritePattern))
		waitUntil(t, "Linux sends CLOSE", func() bool { return len(g.readTrace(t).selectEvents(`nfs4_close:`)) > 0 })
		require.Len(t, g.readTrace(t).selectEvents(writePattern), len(events.selectEvents(writePattern)), "requests at the CLOSE, against those at the return of close")
		require.NoError(t, cluster.StartNode(server))
		require.NoError(t, cluster.WaitUntilReady(t.Context()))
		m.requireContent(outputName, content)
	})
}
