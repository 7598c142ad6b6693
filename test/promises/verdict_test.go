package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestP3CleanReclaimIsLeftAlone(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{})
	writer := cluster.NewScriptedClient("writer")
	file := writer.CreateFile("file", savedContent)

	// The second restart interrupts the grace period of the first.
	for range 2 {
		cluster.RestartMDS()
		writer.Connect()
		file.ReclaimOpen()
	}
	writer.CompleteReclaim()
	cluster.WaitUntilVerified()
	requireLeftAlone(t, cluster.ReadEvents(), file.ID)

	// The layout from before the restarts is not fenced, and its commit is honored.
	appended := harness.GenerateData(3, blockSize)
	file.SaveData(uint64(len(savedContent)), appended)
	file.Close()
	cluster.WaitUntilVerified()
	requireLeftAlone(t, cluster.ReadEvents(), file.ID)
	cluster.RequireMirrors(file.ID, slices.Concat(savedContent, appended))
}

// Each case has a file with identical mirrors, for which nothing but the verdict
// can cause a repair, and a file with different mirrors.
func TestP3SuspectFileIsRepaired(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		gracePeriod time.Duration
		// reclaimFile is nil for a client that stays absent.
		reclaimFile func(*harness.ScriptedFile)
		// completesReclaim is true if the client sends RECLAIM_COMPLETE.
		completesReclaim bool
	}{
		"error report": {longPeriod, func(file *harness.ScriptedFile) {
			file.ReclaimOpen()
			file.ReportErrorsInGrace(file.Devices[1])
		}, true},
		"missing reclaim of a dead client":    {shortPeriod, nil, false},
		"missing reclaim of a live client":    {longPeriod, func(*harness.ScriptedFile) {}, true},
		"missing reclaim of a stalled client": {shortPeriod, (*harness.ScriptedFile).ReclaimOpen, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, clustertest.Options{GracePeriod: test.gracePeriod})
			writer := cluster.NewScriptedClient("writer")
			files := []*harness.ScriptedFile{writer.CreateFile("identical", savedContent), writer.CreateFile("different", savedContent)}
			divergeMirror(cluster, files[1].Mirrors[0])

			cluster.RestartMDS()
			if test.reclaimFile != nil {
				writer.Connect()
				for _, file := range files {
					test.reclaimFile(file)
				}
			}
			if test.completesReclaim {
				writer.CompleteReclaim()
			} else {
				writer.Disconnect()
			}
			cluster.WaitUntilVerified()
			for _, file := range files {
				requireRepaired(t, cluster, file.ID, savedContent)
				requireFenced(t, cluster, file.Mirrors)
			}
		})
	}
}

// The report names a server that has left the mirror set, and the best source.
// If it were believed, the copy would run in the other direction.
func TestF3StaleReportIsRejectedAndFileIsRepaired(t *testing.T) {
	t.Parallel()
	for name, holdsIntent := range map[string]bool{"from the current writer": true, "from a former writer": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, clustertest.Options{RecallTimeout: time.Second})
			reporter := cluster.NewScriptedClient("reporter")
			reported := reporter.CreateFile("file", savedContent)
			oldDevices := reported.Devices
			leavingServer := cluster.FindDataServer(reported.Mirrors[1].Address).Name
			require.NoError(t, cluster.Admin().MoveMirror(harness.NewContext(t), "file", leavingServer))
			cluster.WaitUntilVerified()

			writer, current := reporter, reported
			if holdsIntent {
				reported.ReturnLayout()
			} else {
				writer = cluster.NewScriptedClient("writer")
				current = writer.OpenFile("file")
			}
			current.GetLayout()
			require.Equal(t, oldDevices[0], current.Devices[0], "first mirror of the new layout")
			require.NotContains(t, current.Devices, oldDevices[1])
			expected := divergeMirror(cluster, current.Mirrors[0])

			restartTime := time.Now()
			cluster.RestartMDS()
			reporter.Connect()
			reported.ReclaimOpen()
			reported.ReportErrorsInGrace(oldDevices...)
			reporter.CompleteReclaim()
			if !holdsIntent {
				writer.Connect()
				current.ReclaimOpen()
				writer.CompleteReclaim()
			}
			status := cluster.WaitUntilVerified()

			sources := cluster.ReadEvents().SelectKind(eventlog.KindCopyStart).SelectRole(eventlog.RoleSource).
				SelectMatching(func(event harness.Event) bool { return event.TimeNanoseconds > restartTime.UnixNano() })
			require.NotEmpty(t, sources, "stale report caused no repair")
			require.Equal(t, cluster.FindDataServer(current.Mirrors[0].Address).Name, sources[0].ServerName,
				"stale report selected the source")
			requireRepaired(t, cluster, current.ID, savedContent)
			cluster.RequireMirrors(current.ID, expected)
			require.EqualValues(t, 1, status.RejectedReportCount)
			require.Zero(t, status.AcceptedReportCount)
		})
	}
}
