package scenarios

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// A write that the network holds back arrives after a newer saved write to the same bytes.
func TestDelayedWriteDoesNotOverwriteNewerSavedData(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	var dialer harness.Dialer
	files := c.NewClient(client.Options{DialContext: dialer.DialContext})
	file, err := files.Create(c.newContext(), "file")
	require.NoError(t, err)
	_, err = file.Write(generateData(1, 8*kibibyte))
	require.NoError(t, errors.Join(err, file.Sync()))
	address := c.getNode("ds0").NFSAddress
	dialer.Delay(address)
	_, err = file.WriteAt(generateData(2, 8*kibibyte), 0)
	require.NoError(t, err)
	harness.WaitUntil(t, "the write is in the network", func() bool { return dialer.CountDelayedBytes(address) > 8*kibibyte })
	files.Abort()

	newer := generateData(3, 8*kibibyte)
	second := c.NewScriptedClient("second").CreateFile("file", newer)
	dialer.Restore(address)
	c.WaitForEvents(second.ID, eventlog.KindWriteRefused, 1)
	second.ReturnLayout()
	c.requireIntact(contentByPath{"file": newer})
}

// A client cannot reach one mirror of a file that the MDS and other clients can reach.
func TestClientWorksAroundServerThatOnlyItCannotReach(t *testing.T) {
	t.Parallel()
	for name, disconnect := range map[string]func(*harness.Dialer, ...string){
		"connections refused": (*harness.Dialer).Block,
		"packets dropped":     (*harness.Dialer).Delay,
	} {
		t.Run(name+", reader of an open file", func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			saved := generateData(1, mebibyte)
			file := c.NewScriptedClient("writer").CreateFile("file", saved)
			var dialer harness.Dialer
			disconnect(&dialer, file.Mirrors[0].Address)
			actual, err := c.NewClient(client.Options{DialContext: dialer.DialContext}).ReadFile(c.newContext(), "file")
			require.NoError(t, err)
			harness.RequireEqualBytes(t, saved, actual, "the content")
			require.Empty(t, c.ReadEvents(), "repairs after a read failure")
		})
		t.Run(name+", writer", func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{})
			var dialer harness.Dialer
			w := startWriter(t, c.NewClient(client.Options{DialContext: dialer.DialContext}), workload{path: "file"})
			disconnect(&dialer, c.getNode(c.listMirrorServers("file")[0]).NFSAddress)
			w.waitForSaves(10)
			c.requireIntact(contentByPath{"file": w.finish()})
		})
	}
}

// fdatasync on Linux sends no layout commit, so the size comes from the mirrors.
func TestSizeIsRecoveredWithoutALayoutCommit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	content := generateData(1, mebibyte)
	file := c.NewScriptedClient("writer").CreateFile("file", content[:1000])
	c.WriteMirrors(file.Mirrors, 1000, content[1000:])
	file.ReturnLayout()
	c.RestartMDS()
	require.NoError(t, c.Admin().EvictClient(c.newContext(), "writer"))
	c.requireIntact(contentByPath{"file": content})
}

// A mirror misses a truncate and later writes. Its old bytes must not reappear, whichever mirror survives.
func TestTruncateReachesAMirrorThatWasOffline(t *testing.T) {
	// The third server is only a log witness.
	checkTruncateOfOfflineMirror(t, func(c *cluster) { c.setServerState(c.addDataServer(), admin.ServerDraining) })
}

func TestTruncateWithOneServerReachesAMirrorThatWasInMaintenance(t *testing.T) {
	checkTruncateOfOfflineMirror(t, func(c *cluster) { c.setServerState("ds0", admin.ServerMaintenance) })
}

// checkTruncateOfOfflineMirror calls allowChanges before it stops ds0.
func checkTruncateOfOfflineMirror(t *testing.T, allowChanges func(*cluster)) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	content := generateData(1, mebibyte)
	c.saveFiles(contentByPath{"file": content})
	c.WaitUntilVerified()
	allowChanges(c)
	c.applyToNodes(c.KillNode, "ds0")
	require.NoError(t, c.client.Truncate(c.newContext(), "file", 1000))
	require.NoError(t, c.client.Truncate(c.newContext(), "file", mebibyte))
	clear(content[1000:])
	c.requireReadable(contentByPath{"file": content})

	c.destroyDataServer("ds1")
	c.RestartMDS()
	c.startNodes("ds0")
	c.addDataServer()
	c.requireIntact(contentByPath{"file": content})
}

// A reader keeps its layout while the mirror that it names misses saved writes.
func TestReaderSeesSavedWritesThatItsOldMirrorMissed(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2})
	c.saveFiles(contentByPath{"file": generateData(1, mebibyte)})
	c.WaitUntilVerified()
	c.addDataServer()
	for range 2 {
		reader, err := c.client.Open(c.newContext(), "file")
		require.NoError(t, err)
		_, err = reader.Read(make([]byte, 1))
		require.NoError(t, err)
		var dialer harness.Dialer
		dialer.Block(c.getNode(c.listMirrorServers("file")[0]).NFSAddress)
		saved, err := c.client.ReadFile(c.newContext(), "file")
		require.NoError(t, err)
		w := startWriter(t, c.NewClient(client.Options{DialContext: dialer.DialContext}), workload{path: "file", initialContent: saved})
		w.waitForSaves(10)
		files := contentByPath{"file": w.finish()}
		c.requireReadable(files)
		c.requireIntact(files)
		require.NoError(t, reader.Close())
	}
}

// The leader is paused during a rebuild and resumes after its successor has granted layouts.
func TestDeposedLeaderChangesNothing(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, MDSMemberCount: 3})
	files := generateFiles("idle", 1, 100, 256*kibibyte)
	c.saveFiles(files)
	w := startWriter(t, c.client, workload{path: "large", maxWriteSize: mebibyte})
	w.waitForSaves(30)
	disk := c.attachFaultyDisk(c.addDataServer())
	disk.limitWriteRate(slowCopyBytesPerSecond)
	leader, err := c.FindLeader(c.newContext())
	require.NoError(t, err)
	c.destroyDataServer("ds0")
	disk.waitForWrittenBytes(4 * mebibyte)

	c.applyToNodes(c.PauseNode, leader.Name)
	w.waitForSaves(10)
	newFiles := generateFiles("idle", 2, 50, 100*kibibyte)
	c.saveFiles(newFiles)
	maps.Copy(files, newFiles)
	c.applyToNodes(c.ResumeNode, leader.Name)
	disk.removeLimits()
	w.waitForSaves(10)
	c.requireIntact(writerGroup{w}.finish(files))
}
