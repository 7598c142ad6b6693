package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

func TestP5LayoutWaitsForReclaimOfPreviousWriter(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{GracePeriod: longPeriod, RecallTimeout: time.Second})
	writer := cluster.NewScriptedClient("writer")
	file := writer.CreateFile("file", savedContent)
	competitor := cluster.NewScriptedClient("competitor")
	contended := competitor.OpenFile("file")

	cluster.RestartMDS()
	competitor.Connect()
	contended.ReclaimOpen()
	require.ErrorIs(t, contended.TryGetLayout(), nfs4.ErrGrace, "layout granted before the client's own RECLAIM_COMPLETE")
	competitor.CompleteReclaim()
	for start := time.Now(); time.Since(start) < observationPeriod; {
		require.Error(t, contended.TryGetLayout(), "layout granted over an unreclaimed write intent")
	}

	// The slow writer has lost nothing, and its late report still counts.
	appended := harness.GenerateData(3, blockSize)
	expected := slices.Concat(savedContent, appended)
	cluster.WriteMirrors(file.Mirrors[:1], uint64(len(savedContent)), appended)
	writer.Connect()
	file.ReclaimOpen()
	file.ReportErrorsInGrace(file.Devices[1])
	require.Error(t, contended.TryGetLayout(), "layout granted before the previous writer's RECLAIM_COMPLETE")
	writer.CompleteReclaim()

	contended.GetLayout()
	requireFenced(t, cluster, file.Mirrors)
	contended.ReturnLayout()
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(file.ID, expected)
}

func TestP5LayoutWaitsForGraceOfAbsentWriter(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{GracePeriod: shortPeriod})
	file := cluster.NewScriptedClient("writer").CreateFile("file", savedContent)
	divergeMirror(cluster, file.Mirrors[1])

	restartTime := time.Now()
	cluster.RestartMDS()
	contended := cluster.NewScriptedClient("competitor").OpenFile("file")
	contended.GetLayout()
	require.GreaterOrEqual(t, time.Since(restartTime), shortPeriod, "layout granted over an unreclaimed write intent")
	requireFenced(t, cluster, file.Mirrors)

	expected := harness.GenerateData(3, 2*len(savedContent))
	contended.SaveData(0, expected)
	contended.ReturnLayout()
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(file.ID, expected)
}
