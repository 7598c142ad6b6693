package scenarios

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// sendLateWrites replays the handles of file's layout. Each write must be
// refused, unless its server is among the removed ones.
func (c *cluster) sendLateWrites(file *harness.ScriptedFile, removedServers ...string) {
	c.t.Helper()
	for _, mirror := range file.Mirrors {
		err := c.TryWriteMirror(c.newContext(), mirror, 0, generateData(99, 8*kibibyte))
		if server := c.FindDataServer(mirror.Address).Name; !slices.Contains(removedServers, server) {
			require.True(c.t, errors.Is(err, nfs3.ErrAccess) || errors.Is(err, nfs3.ErrStale), "late write to %s: %v", server, err)
		}
	}
}

// Scenario 4: a writer stops, loses its lease, and sends its writes after the repair.
func TestLateWriteChangesNoCurrentMirror(t *testing.T) {
	t.Parallel()
	for _, testCase := range []struct {
		name                 string
		isDraining, isPaused bool
	}{
		{name: "all mirrors reachable"},
		{name: "during a drain", isDraining: true},
		{name: "one mirror unreachable", isPaused: true},
		{name: "draining mirror unreachable", isDraining: true, isPaused: true},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, clustertest.Options{LeasePeriod: shortLeasePeriod, RecallTimeout: time.Hour})
			files := contentByPath{"file": generateData(1, mebibyte)}
			scripted := c.NewScriptedClient("writer")
			file := scripted.CreateFile("file", files["file"])
			server := c.FindDataServer(file.Mirrors[1].Address).Name
			c.WriteMirrors(file.Mirrors[1:], 0, generateData(2, 8*kibibyte))
			var removedServers []string
			if testCase.isPaused {
				c.applyToNodes(c.PauseNode, server)
				removedServers = []string{server}
			}
			if testCase.isDraining {
				c.setServerState(server, admin.ServerDraining)
			}
			require.Empty(t, c.ReadEvents().SelectKind(eventlog.KindCopyStart), "copies while the writer has its lease")
			scripted.Disconnect()

			harness.WaitUntil(t, "the file is repaired", func() bool { return c.ExplainFile("file").State == "clean" })
			if testCase.isPaused {
				c.applyToNodes(c.ResumeNode, server)
			}
			c.sendLateWrites(file, removedServers...)
			scripted.Connect()
			scripted.CompleteReclaim()
			require.Error(t, file.TryCommitLayout(c.newContext(), 2*mebibyte))
			c.requireIntact(files)
			if testCase.isPaused || testCase.isDraining {
				require.NotContains(t, c.listMirrorServers("file"), server)
				c.waitForObjectCount(server, 0)
			}
		})
	}
}

// Scenario 6: the writer of a damaged file ignores the recall.
func TestWriterThatIgnoresRecallIsNamedAndFenced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clustertest.Options{})
	files := contentByPath{"file": generateData(1, mebibyte)}
	file := c.NewScriptedClient("unresponsive-writer").CreateFile("file", files["file"])
	c.WriteMirrors(file.Mirrors[:1], 0, generateData(2, 8*kibibyte))
	file.ReportErrors(file.Devices[0])

	harness.WaitUntil(t, "status names the blocking client", func() bool {
		return slices.ContainsFunc(c.GetStatus().BlockedRepairs, func(blocked admin.BlockedRepair) bool {
			return blocked.File == file.ID && strings.Contains(blocked.Reason, "unresponsive-writer")
		})
	})
	c.WaitUntilVerified()
	c.sendLateWrites(file)
	c.requireIntact(files)
}

// Scenario 6: writers that reopen or alternate without a gap do not starve a repair.
func TestBusyWritersDoNotStarveRepair(t *testing.T) {
	t.Parallel()
	for _, writerCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("%d writers", writerCount), func(t *testing.T) {
			t.Parallel()
			const size = 24 * mebibyte
			c := startCluster(t, clustertest.Options{DataServerCount: 2})
			content := generateData(1, size)
			c.saveFiles(contentByPath{"file": content})
			c.attachFaultyDisk(c.addDataServer()).limitWriteRate(slowCopyBytesPerSecond)
			var writers writerGroup
			for index := range writerCount {
				regionSize := size / writerCount
				writers = append(writers, startWriter(t, c.NewClient(client.Options{}), workload{
					path: "file", seed: uint64(index), isFixedSize: true, isReopening: true,
					baseOffset: index * regionSize, initialContent: content[index*regionSize:][:regionSize],
				}))
			}

			c.destroyDataServer("ds0")
			harness.WaitUntil(t, "the repair completes while the writers run", func() bool {
				return slices.Equal(c.listMirrorServers("file"), []string{"ds1", "ds2"}) && c.ExplainFile("file").State != "repairing"
			})
			writers.waitForSaves(5)
			for _, w := range writers {
				w.finish()
			}
			c.requireIntact(contentByPath{"file": content})
		})
	}
}
