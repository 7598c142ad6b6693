package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// The MDS dies while it writes for a client, and only one mirror has the write. That client never returns.
func TestInterruptedWriteThroughMDSIsRepairedDuringGrace(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 2, GracePeriod: time.Hour})
	saved, unsaved := generateData(1, 8*kibibyte), generateData(2, kibibyte)
	scripted := c.NewScriptedClient("writer")
	file := scripted.CreateFile("file", saved)
	file.ReturnLayout()
	c.WaitUntilVerified()

	set, err := c.Admin().GetMirrors(c.newContext(), file.ID)
	require.NoError(t, err)
	leadingMirror, laggingServer := harness.Mirror{Address: set.Mirrors[0].NFSAddress, Handle: set.Mirrors[0].Handle}, set.Mirrors[1].ServerName
	c.applyToNodes(c.PauseNode, laggingServer)
	written := make(chan error, 1)
	go func() {
		args := &nfs4.WriteArgs{StateID: nfs4.AnonymousStateID, Offset: uint64(len(saved)), Data: unsaved}
		written <- c.callOnFile(scripted, "file", nfs4.Operation{Args: args, Result: new(nfs4.WriteResult)})
	}()
	harness.WaitUntil(t, "one mirror has the write", func() bool { return len(c.ReadMirror(leadingMirror)) > len(saved) })
	c.applyToNodes(c.KillNode, "mds0", laggingServer)
	require.Error(t, <-written)
	c.startNodes("mds0", laggingServer)

	c.WaitForEvents(file.ID, eventlog.KindCopyEnd, 1)
	harness.WaitUntil(t, "the repair ends", func() bool { return c.GetStatus().PendingRepairCount == 0 })
	require.True(t, c.GetStatus().Grace.IsActive, "grace of the client whose write was interrupted")
	require.NoError(t, c.ReadEvents().CheckRepairOrder())
	harness.RequireEqualBytes(t, saved, c.ReadIdenticalMirrors(file.ID)[:len(saved)], "the saved data")
}

// A paused server accepts connections and answers nothing.
func TestServerIsAdmittedWhileAnotherHangs(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{DataServerCount: 3})
	c.applyToNodes(c.KillNode, "mds0", "ds1", "ds2")
	c.applyToNodes(c.PauseNode, "ds0")
	c.startNodes("mds0", "ds1", "ds2")

	files := contentByPath{"file": generateData(1, 8*kibibyte)}
	c.saveFiles(files)
	require.ElementsMatch(t, []string{"ds1", "ds2"}, c.listMirrorServers("file"))
	require.False(t, c.getServerStatus("ds0").IsOnline)
	c.applyToNodes(c.ResumeNode, "ds0")
	c.requireIntact(files)
}
