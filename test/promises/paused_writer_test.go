package promises

import (
	"context"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/client"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// startLeaseCluster returns a cluster in which only lease expiry revokes a writer.
func startLeaseCluster(t *testing.T, dataServerCount int) *harness.Cluster {
	return harness.Start(t, clustertest.Options{
		DataServerCount: dataServerCount, LeasePeriod: shortPeriod, GracePeriod: shortPeriod, RecallTimeout: longPeriod,
	})
}

// waitForRepairFences returns once each of mirrors has a repair fence after the grant of its filehandle.
// A stall during the writer's first save can have caused earlier ones.
func waitForRepairFences(t *testing.T, cluster *harness.Cluster, file object.FileID, mirrors []harness.Mirror) {
	t.Helper()
	for _, mirror := range mirrors {
		grantEpoch, _, err := filehandle.DecodeGrant(mirror.Handle)
		require.NoError(t, err)
		serverName := cluster.FindDataServer(mirror.Address).Name
		harness.WaitUntil(t, serverName+" has a repair fence", func() bool {
			return slices.ContainsFunc(cluster.ReadEvents().SelectFile(file).SelectKind(eventlog.KindRepairFence), func(event harness.Event) bool {
				return event.ServerName == serverName && event.Epoch > grantEpoch
			})
		})
	}
}

func TestPausedWriterResumedAfterRepairChangesNoMirror(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t, 3)
	writer := startPausedWriter(t, cluster)
	file := cluster.ExplainFile(writerFileName).File
	waitForRepairFences(t, cluster, file, writer.mirrors)
	cluster.WaitUntilVerified()

	writer.resumeProcess(t)
	expected := generateWriterContent()
	requireFenced(t, cluster, writer.mirrors)
	cluster.RequireMirrors(file, expected)

	// The old filehandles stay useless under a new writer and across restarts.
	successor := cluster.NewScriptedClient("successor").CreateFile(writerFileName, savedContent)
	copy(expected, savedContent)
	requireFenced(t, cluster, writer.mirrors)
	successor.ReturnLayout()
	require.False(t, writer.finishSync(t), "the resumed writer overwrote the data of its successor")
	for _, mirror := range writer.mirrors {
		cluster.RestartNode(cluster.FindDataServer(mirror.Address).Name)
	}
	cluster.RestartMDS()
	requireFenced(t, cluster, writer.mirrors)
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(file, expected)
	actual, err := cluster.NewClient(client.Options{}).ReadFile(harness.NewContext(t), writerFileName)
	require.NoError(t, err)
	harness.RequireEqualBytes(t, expected, actual, "a client reads unexpected content")
}

// The repair copies the whole file to a third server, while the old filehandles
// are replayed without interruption from the fence to the end.
func TestPausedWriterResumedDuringCopyChangesNoMirror(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t, 3)
	writer := startPausedWriter(t, cluster)
	file := cluster.ExplainFile(writerFileName).File
	leavingServer := cluster.FindDataServer(writer.mirrors[0].Address).Name
	require.NoError(t, cluster.Admin().MoveMirror(harness.NewContext(t), writerFileName, leavingServer))
	waitForRepairFences(t, cluster, file, writer.mirrors)

	ctx, stopReplays := context.WithCancel(t.Context())
	defer stopReplays()
	var replays errgroup.Group
	for _, mirror := range writer.mirrors {
		replays.Go(func() error { return replayWrites(ctx, cluster, mirror) })
	}
	cluster.WaitForEvents(file, eventlog.KindCopyStart, 1)
	writer.resumeProcess(t)
	cluster.WaitUntilVerified()
	stopReplays()
	require.NoError(t, replays.Wait())

	requireFenced(t, cluster, writer.mirrors)
	require.False(t, hasMirrorOn(cluster, writerFileName, leavingServer))
	require.NoError(t, cluster.ReadEvents().CheckRepairOrder())
	requireUnchangedUntilNewLayout(t, cluster, writer, file)
}

// requireUnchangedUntilNewLayout requires that the old layout changed nothing.
// Nobody else has written, so the writer must then save its overwrite under a
// new layout.
func requireUnchangedUntilNewLayout(t *testing.T, cluster *harness.Cluster, writer *writerProcess, file object.FileID) {
	t.Helper()
	expected := generateWriterContent()
	cluster.RequireMirrors(file, expected)
	require.True(t, writer.finishSync(t), "Sync returned ErrDataLost, although no other client changed the file")
	copy(expected, writerOverwrite)
	cluster.WaitUntilVerified()
	cluster.RequireMirrors(file, expected)
}

// replayWrites writes all over the file until ctx ends, and returns an error unless every write is refused.
func replayWrites(ctx context.Context, cluster *harness.Cluster, mirror harness.Mirror) error {
	for offset := uint64(0); ; offset = (offset + 1<<20 + 1) % writerFileSize {
		switch err := cluster.TryWriteMirror(ctx, mirror, offset, []byte("stale write")); {
		case ctx.Err() != nil:
			return nil
		case !isRefusal(err):
			return fmt.Errorf("old filehandle is not fenced on %s: write result %v", mirror.Address, fmt.Sprint(err))
		}
	}
}

// One mirror hangs, so the repair cannot fence it and has no other target. The
// resumed writer's bytes are waiting in its socket when that server continues.
func TestPausedWriterResumedDuringBlockedRepairChangesNoMirror(t *testing.T) {
	t.Parallel()
	cluster := startLeaseCluster(t, 2)
	writer := startPausedWriter(t, cluster)
	file := cluster.ExplainFile(writerFileName).File
	hungServer := cluster.FindDataServer(writer.mirrors[1].Address).Name
	require.NoError(t, cluster.PauseNode(hungServer))
	waitForRepairFences(t, cluster, file, writer.mirrors[:1])
	harness.WaitUntil(t, "the write intent is released", func() bool { return cluster.GetStatus().WriteIntentCount == 0 })

	writer.resumeProcess(t)
	cluster.WaitForEvents(file, eventlog.KindWriteRefused, 1)
	requireFenced(t, cluster, writer.mirrors[:1])
	require.Equal(t, 1, cluster.GetStatus().PendingRepairCount)

	require.NoError(t, cluster.ResumeNode(hungServer))
	cluster.WaitUntilVerified()
	requireFenced(t, cluster, writer.mirrors)
	require.NoError(t, cluster.ReadEvents().CheckRepairOrder())
	requireUnchangedUntilNewLayout(t, cluster, writer, file)
}
