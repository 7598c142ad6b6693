package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func (c *cluster) writeAndSync(file *client.File, text string) {
	c.t.Helper()
	_, err := file.WriteContext(c.newContext(), []byte(text))
	require.NoError(c.t, errors.Join(err, file.SyncContext(c.newContext())))
}

func TestOpenFileContinuesAfterTotalCrashWithoutOneMirror(t *testing.T) {
	t.Parallel()
	for _, options := range []clustertest.Options{{MirrorCount: 2}, {MirrorCount: 3}} {
		t.Run(fmt.Sprint(options.MirrorCount, " mirrors"), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, options)
			file, err := c.NewClient(client.Options{}).Create(c.newContext(), "file")
			require.NoError(t, err)
			c.writeAndSync(file, "saved")
			servers := c.listMirrorServers("file")
			// A server in maintenance is never declared dead, which would also end the wait.
			c.setServerState(servers[0], admin.ServerMaintenance)
			c.applyToNodes(c.KillNode, append(servers, "mds0")...)
			c.startNodes(append([]string{"mds0"}, servers[1:]...)...)

			c.requireReadable(contentByPath{"file": []byte("saved")})
			c.writeAndSync(file, " again")
			require.NoError(t, file.Close())
			c.startNodes(servers[0])
			c.requireIntact(contentByPath{"file": []byte("saved again")})
		})
	}
}

// An announcement is a LAYOUTCOMMIT without receipts, but it saves no write.
func TestAnnouncedAppendIsReadAfterTotalCrashWithoutOneMirror(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	record := generateData(1, 2*mebibyte)
	newLogWriter(t, c, "writer", logAppendFlags).saveString(string(record))
	servers := c.listMirrorServers("log")
	c.setServerState(servers[0], admin.ServerMaintenance)
	c.applyToNodes(c.KillNode, "mds0", servers[0], servers[1])
	c.startNodes("mds0", servers[1])
	c.requireReadable(contentByPath{"log": record})
}

func TestOnlySurvivorWithoutLastSavedWriteIsNotRead(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	file, err := c.NewClient(client.Options{}).Create(c.newContext(), "file")
	require.NoError(t, err)
	c.writeAndSync(file, "saved")
	servers := c.listMirrorServers("file")
	c.setServerState(servers[0], admin.ServerMaintenance)
	c.applyToNodes(c.PauseNode, "mds0")
	image := c.copyDisk(servers[1])
	c.applyToNodes(c.ResumeNode, "mds0")
	c.writeAndSync(file, " again")
	c.applyToNodes(c.KillNode, "mds0", servers[0], servers[1])
	c.restoreDisk(servers[1], image)
	c.startNodes("mds0", servers[1])

	files := contentByPath{"file": []byte("saved again")}
	c.requireUnavailable(files)
	c.startNodes(servers[0])
	require.NoError(t, file.Close())
	c.requireIntact(files)
}

func TestWriterRepeatsUncommittedWriteThatOnlySurvivorLacks(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	var dialer harness.Dialer
	file, err := c.NewClient(client.Options{DialContext: dialer.DialContext}).Create(c.newContext(), "file")
	require.NoError(t, err)
	c.writeAndSync(file, "saved")
	servers := c.listMirrorServers("file")
	c.setServerState(servers[0], admin.ServerMaintenance)
	// With the MDS paused, no probe reveals the next write, and its commit never arrives.
	c.applyToNodes(c.PauseNode, "mds0")
	image := c.copyDisk(servers[1])
	mdsAddress := c.MDSAddresses()[0]
	dialer.Delay(mdsAddress)
	_, err = file.Write([]byte(" again"))
	require.NoError(t, err)
	syncResult := make(chan error, 1)
	go func() { syncResult <- file.SyncContext(c.newContext()) }()
	harness.WaitUntil(t, "the commit is sent", func() bool { return dialer.CountDelayedBytes(mdsAddress) > 0 })
	dialer.Block(mdsAddress)
	c.applyToNodes(c.KillNode, "mds0", servers[0], servers[1])
	c.restoreDisk(servers[1], image)
	c.startNodes("mds0", servers[1])
	_, err = c.RunCommand("evict", c.ExplainFile("file").IntentHolder)
	require.NoError(t, err)
	c.requireIntact(contentByPath{"file": []byte("saved")})

	dialer.Restore(mdsAddress)
	require.NoError(t, errors.Join(<-syncResult, file.Close()))
	c.requireIntact(contentByPath{"file": []byte("saved again")})
}

func TestRestartedMirrorReplacesSourceThatCrashedJustAfterIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	file, err := c.NewClient(client.Options{}).Create(c.newContext(), "file")
	require.NoError(t, err)
	c.writeAndSync(file, "saved")
	servers := c.listMirrorServers("file")
	c.setServerState(servers[0], admin.ServerMaintenance)
	c.applyToNodes(c.KillNode, servers[1])
	harness.WaitUntil(t, "the repair has chosen a source", func() bool {
		return slices.ContainsFunc(c.ExplainFile("file").History, func(event admin.HistoryEvent) bool { return event.Kind == "source" })
	})
	c.applyToNodes(c.KillNode, "mds0", servers[0])
	c.startNodes("mds0", servers[1])
	c.requireReadable(contentByPath{"file": []byte("saved")})
}
