package kernel

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
)

const (
	writePattern           = `nfs4_(pnfs_)?(write|commit|commit_ds):`
	successfulWritePattern = `nfs4_pnfs_write: error=0`
	// failedWritePattern matches a WRITE or COMMIT that failed or that a recall canceled.
	failedWritePattern = `nfs4_pnfs_(write|commit_ds): error=-`
)

// Each subtest makes a write fail, and never calls fsync for it. Each fails without the mount option sync.
func TestCloseSavesDataAfterAFailedWrite(t *testing.T) {
	runOnVersions(t, clientVersions, func(t *testing.T, g *guest) {
		g.runSubtest(t, "killed", func(t *testing.T, g *guest) {
			m := g.mountWithSync(t)
			closeThroughFault(m, m.cluster.KillNode, m.cluster.StartNode)
		})
		g.runSubtest(t, "restarted", func(t *testing.T, g *guest) {
			m := g.mountWithSync(t)
			closeThroughFault(m, m.cluster.Cluster.RestartNode, skipNodeAction)
		})
		g.runSubtest(t, "paused", func(t *testing.T, g *guest) {
			m := g.mountWithSync(t)
			closeThroughFault(m, skipNodeAction, m.cluster.ResumeNode)
		})
		g.runSubtest(t, "recalled", checkCloseUnderRecalls)
	})
}

func skipNodeAction(string) error { return nil }

func (g *guest) mountWithSync(t *testing.T) *mount {
	cluster := clustertest.Start(t, clustertest.Options{DataServerCount: 4})
	return g.mountWithOptions(t, cluster, cluster.MDSAddresses()[0], syncMountOptions)
}

// closeThroughFault pauses the server of one mirror, and calls injectFault while a write waits for it.
func closeThroughFault(m *mount, injectFault, removeFault func(server string) error) {
	const name = "output.bam"
	t, content := m.t, generateBytes(1, 300*kibibyte)
	file := m.createFile(name, generateBytes(2, kibibyte))
	server := m.explainFile(name).Mirrors[0].ServerName
	m.guest.clearTrace(t)
	require.NoError(t, m.cluster.PauseNode(server))
	closed := startCall(func() error { return errors.Join(file.Write(0, content), file.Close()) })
	waitUntil(t, "the other mirror has the write", func() bool { return len(m.guest.readTrace(t).selectEvents(successfulWritePattern)) > 0 })
	require.NoError(t, injectFault(server))
	require.NoError(t, <-closed)
	require.NotEmpty(t, m.requireNoWriteAfterClose().selectEvents(failedWritePattern))

	require.NoError(t, removeFault(server))
	require.NoError(t, m.cluster.WaitUntilReady(t.Context()))
	m.requireContent(name, content)
}

// checkCloseUnderRecalls needs no fault: another client writes to the end of the same file.
func checkCloseUnderRecalls(t *testing.T, g *guest) {
	const name, size = "shared.h5", 4 * mebibyte
	m := g.mountWithSync(t)
	content := generateBytes(0, size+1)
	require.NoError(t, m.createFile(name, content).Close())
	other, err := m.cluster.NewClient(client.Options{}).OpenFile(t.Context(), "/"+name, unix.O_RDWR, 0)
	require.NoError(t, err)
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	stopped := startCall(func() (err error) {
		for err == nil && ctx.Err() == nil {
			_, err = other.WriteAt(content[size:], size)
			err = errors.Join(err, other.Sync())
		}
		return errors.Join(err, other.Close())
	})

	var expected []byte
	var seed byte
	waitUntil(t, "a recall cancels a write", func() bool {
		seed++
		expected = overwriteBytes(content, 0, generateBytes(seed, size))
		g.clearTrace(t)
		file := m.openFile(name, unix.O_WRONLY)
		require.NoError(t, errors.Join(file.Write(0, expected[:size]), file.Close()))
		return len(m.requireNoWriteAfterClose().selectEvents(failedWritePattern)) > 0
	})
	stopWriter()
	require.NoError(t, <-stopped)
	m.requireContent(name, expected)
}

// requireNoWriteAfterClose must follow close at once, and returns the trace up to then. Each unsaved
// page references the open file, so Linux sends CLOSE only after its last write.
func (m *mount) requireNoWriteAfterClose() trace {
	m.t.Helper()
	events := m.guest.readTrace(m.t)
	waitUntil(m.t, "Linux sends CLOSE", func() bool { return len(m.guest.readTrace(m.t).selectEvents(`nfs4_close:`)) > 0 })
	writeCount := len(m.guest.readTrace(m.t).selectEvents(writePattern))
	require.Equal(m.t, len(events.selectEvents(writePattern)), writeCount, "WRITE and COMMIT count at the return of close, and at the CLOSE")
	return events
}
