package promises

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/localcluster/clustertest"
	"github.com/marrick-sequencing/mirrorfs/test/harness"
)

// A leader whose followers are paused can record nothing durably.
func TestP2ReplyAndRepairWaitForDurableEvidence(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{MDSMemberCount: 3})
	writer := cluster.NewScriptedClient("writer")
	file := writer.CreateFile("file", savedContent)
	expected := divergeMirror(cluster, file.Mirrors[0])

	cluster.PauseFollowers()
	ctx, cancel := context.WithTimeout(t.Context(), observationPeriod)
	defer cancel()
	err := file.TryReturnLayout(ctx, file.Devices[1])
	_, isErrorReply := errors.AsType[nfs4.Status](err)
	assert.False(t, err == nil || isErrorReply, "report acknowledged before its evidence was durable: reply %v", err)
	<-ctx.Done()
	require.Empty(t, cluster.ReadEvents(), "repair started before its evidence was durable")

	// The client still has the unacknowledged report, and sends it again.
	cluster.RestartMDS()
	writer.Connect()
	file.ReclaimOpen()
	file.ReportErrorsInGrace(file.Devices[1])
	writer.CompleteReclaim()
	cluster.WaitUntilVerified()
	requireRepaired(t, cluster, file.ID, savedContent)
	cluster.RequireMirrors(file.ID, expected)
}

// The mirrors are identical and the reclaim is clean, so only the evidence can cause the repair.
func TestP2AcknowledgedEvidenceSurvivesMDSRestart(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{RecallTimeout: longPeriod})
	writer := cluster.NewScriptedClient("writer")
	file := writer.CreateFile("file", savedContent)
	file.ReportErrors(file.Devices[1])

	cluster.RestartMDS()
	writer.Connect()
	file.ReclaimOpen()
	writer.CompleteReclaim()
	cluster.WaitUntilVerified()
	requireRepaired(t, cluster, file.ID, savedContent)
}

func TestP2CopyWaitsForFence(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, clustertest.Options{RecallTimeout: time.Second})
	file := cluster.NewScriptedClient("writer").CreateFile("file", savedContent)
	expected := divergeMirror(cluster, file.Mirrors[0])

	// The writer ignores the recall, so only a fence can stop it.
	file.ReportErrors(file.Devices[1])
	cluster.WaitForEvents(file.ID, eventlog.KindCopyStart, 1)
	requireFenced(t, cluster, file.Mirrors)
	require.ErrorIs(t, file.TryCommitLayout(harness.NewContext(t), 1<<20), nfs4.ErrBadLayout)

	cluster.WaitUntilVerified()
	requireRepaired(t, cluster, file.ID, savedContent)
	cluster.RequireMirrors(file.ID, expected)
}

func TestP2CopyWaitsForWriteIntent(t *testing.T) {
	t.Parallel()
	for name, restartsMDS := range map[string]bool{"layout held": false, "reclaim outstanding": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := harness.Start(t, clustertest.Options{RecallTimeout: longPeriod, GracePeriod: longPeriod})
			writer := cluster.NewScriptedClient("writer")
			file := writer.CreateFile("file", savedContent)
			expected := divergeMirror(cluster, file.Mirrors[0])
			file.ReportErrors(file.Devices[1])
			if restartsMDS {
				cluster.RestartMDS()
			}

			time.Sleep(observationPeriod)
			require.Empty(t, cluster.ReadEvents().SelectKind(eventlog.KindCopyStart), "copy started under an open write intent")
			// The intent is really open: its holder can still write.
			cluster.WriteMirrors(file.Mirrors, 0, savedContent)

			if restartsMDS {
				writer.Connect()
				file.ReclaimOpen()
				writer.CompleteReclaim()
			} else {
				file.ReturnLayout()
			}
			cluster.WaitUntilVerified()
			requireRepaired(t, cluster, file.ID, savedContent)
			cluster.RequireMirrors(file.ID, expected)
		})
	}
}
