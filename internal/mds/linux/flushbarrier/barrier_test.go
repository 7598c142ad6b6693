package flushbarrier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const writer, other clientstate.Key = 100, 101

var (
	startTime = time.Unix(1_000_000, 0)

	idleMirror     = Mirror{FlushState: object.FlushState{WriteCount: 1, IdleDuration: idlePeriod}}
	busyMirror     = Mirror{FlushState: object.FlushState{WriteCount: 1}}
	flushingMirror = Mirror{FlushState: object.FlushState{WriteCount: 1, IsFlushing: true}}
)

func TestMarkExpiresOnlyAfterTheWriteBack(t *testing.T) {
	var barrier Barrier
	mark, _ := barrier.AddMark(startTime, writer, nil)
	deadline := startTime.Add(WriteBackTimeout)
	require.False(t, mark.IsExpired(deadline.Add(-1), nil))
	require.True(t, mark.IsExpired(deadline, Mirrors{idleMirror}))
	require.False(t, mark.IsExpired(deadline, Mirrors{flushingMirror}))
	require.True(t, mark.IsExpired(deadline.Add(maxWriteBackDuration), Mirrors{flushingMirror}))
	require.False(t, mark.IsExpired(deadline.Add(maxWriteBackDuration), Mirrors{{IsUnreachable: true}}))

	barrier.RecordWriteRequest(deadline, writer)
	require.False(t, mark.IsExpired(deadline, nil))
	barrier.PostponeMark(deadline, writer)
	require.False(t, mark.IsExpired(deadline.Add(retryTimeout-1), nil))
	require.True(t, mark.IsExpired(deadline.Add(retryTimeout), nil))
}

func TestSuspicionNeverReplacesAConfirmedMark(t *testing.T) {
	var barrier Barrier
	mark, _ := barrier.AddMark(startTime, writer, &Grant{Epoch: 1})
	require.NotNil(t, mark.Suspect)
	barrier.AddMark(startTime, writer, nil)
	require.Nil(t, mark.Suspect)
	barrier.AddMark(startTime, writer, &Grant{Epoch: 2})
	require.Nil(t, mark.Suspect)
}

func TestRequestIsHeldOnlyShortlyBeforeTheDeadline(t *testing.T) {
	var barrier Barrier
	mark, _ := barrier.AddMark(startTime, writer, nil)
	require.False(t, barrier.IsEndingBeforeRetry(getTimeAt(50), getTimeAt(50)))
	require.True(t, barrier.IsEndingBeforeRetry(getTimeAt(70), getTimeAt(65)))
	require.False(t, barrier.IsEndingBeforeRetry(getTimeAt(90), getTimeAt(65)))
	mark.AdvanceTimer(getTimeAt(70), false)
	mark.AdvanceTimer(getTimeAt(71), true)
	require.False(t, barrier.IsEndingBeforeRetry(getTimeAt(71), getTimeAt(65)))
}

func TestQuotaExemptionIsLimited(t *testing.T) {
	var mark Mark
	require.True(t, mark.IsExemptFromQuota(5))
	require.True(t, mark.IsExemptFromQuota(4+quotaAllowanceBytes))
	require.False(t, mark.IsExemptFromQuota(5+quotaAllowanceBytes))
}

func TestRecallWaitsForIdleWriterWithinLimits(t *testing.T) {
	for _, testCase := range []struct {
		name             string
		grant            Grant
		mirrors          Mirrors
		expectedDeferral time.Duration
	}{
		{"idle", Grant{}, Mirrors{idleMirror, idleMirror}, 0},
		{"just opened", Grant{Time: startTime}, Mirrors{{}, {}}, idlePeriod},
		{"before the first write of a flush", Grant{IsForFlush: true}, Mirrors{{}, {}}, idleTimeout},
		{"between flushes", Grant{}, Mirrors{busyMirror, busyMirror}, idleTimeout},
		{"one mirror lacks a write", Grant{}, Mirrors{idleMirror, {}}, maxRecallDeferral},
		{"flushing", Grant{}, Mirrors{flushingMirror, idleMirror}, maxRecallDeferral},
		{"after a failed write", Grant{}, Mirrors{flushingMirror, {FlushState: object.FlushState{HasFailedWrite: true}}}, idlePeriod},
	} {
		var deferral time.Duration
		for deferral <= maxRecallDeferral && !testCase.grant.IsRecallDue(startTime.Add(deferral), testCase.mirrors) {
			deferral += 50 * time.Millisecond
		}
		require.Equal(t, testCase.expectedDeferral, deferral, testCase.name)
	}
}

func TestReportIsExpectedAfterAFailureOrAStalledFlush(t *testing.T) {
	flushing := Mirrors{flushingMirror, flushingMirror}
	require.False(t, Mirrors{busyMirror, busyMirror}.IsReportExpected(nil))
	require.True(t, flushing.IsReportExpected(nil))
	require.True(t, flushing.IsReportExpected(flushing))
	require.False(t, flushing.IsReportExpected(Mirrors{flushingMirror, {}}))
	require.True(t, Mirrors{idleMirror, {IsUnreachable: true}}.IsReportExpected(Mirrors{{}, {}}))
}

func TestFailedWriteExcusesAFlushOnlyIfLinuxHasReceivedIt(t *testing.T) {
	grant := Grant{Policy: object.FailAllWrites}
	statistics := make([]nfs4.IOStatistics, 1)
	statistics[0].Update.Write.BytesRequested = 8
	require.True(t, grant.WasInterrupted(&nfs4.FlexFilesReturn{IOStatistics: statistics}, true))
	statistics[0].Update.Write.BytesNotDelivered = 4
	require.False(t, grant.WasInterrupted(&nfs4.FlexFilesReturn{IOStatistics: statistics}, true))
}

func TestStatisticsRevealInterruptedFlush(t *testing.T) {
	complete := nfs4.IOLatency{BytesRequested: 8, BytesCompleted: 8}
	for _, testCase := range []struct {
		name                                   string
		writes                                 []nfs4.IOLatency
		isForFlush, wasRecalled, isInterrupted bool
	}{
		{name: "complete", writes: []nfs4.IOLatency{complete, complete}, wasRecalled: true},
		{name: "complete beside a read layout", writes: []nfs4.IOLatency{complete, {}, complete}},
		{name: "uncommitted", writes: []nfs4.IOLatency{complete, {BytesRequested: 8}}, isInterrupted: true},
		{name: "last write unsent to one mirror", writes: []nfs4.IOLatency{complete, {BytesRequested: 4, BytesCompleted: 4}}, isInterrupted: true},
		{name: "nothing sent to one mirror", writes: []nfs4.IOLatency{complete, {}}, isInterrupted: true},
		{name: "unused until close"},
		{name: "in use without a request", wasRecalled: true, isInterrupted: true},
		{name: "flush without a request", isForFlush: true, isInterrupted: true},
	} {
		statistics := make([]nfs4.IOStatistics, len(testCase.writes))
		for index, write := range testCase.writes {
			statistics[index].Update.Write = write
		}
		grant := Grant{Locations: make([]recovery.Location, 2), IsForFlush: testCase.isForFlush}
		require.Equal(t, testCase.isInterrupted, grant.WasInterrupted(&nfs4.FlexFilesReturn{IOStatistics: statistics}, testCase.wasRecalled), testCase.name)
	}
}

func TestMarkedHostsWriteInTheOrderOfTheirMarks(t *testing.T) {
	var barrier Barrier
	barrier.AddMark(startTime, other, nil)
	barrier.AddMark(getTimeAt(1), writer, nil)
	barrier.AddMark(getTimeAt(2), other, nil)
	require.False(t, barrier.IsBlockingChanges(other, 0))
	require.True(t, barrier.IsBlockingChanges(writer, 0))
	require.True(t, barrier.IsBlocking(other))
	barrier.RemoveMark(other)
	require.False(t, barrier.IsBlockingChanges(writer, 0))
}

func TestSecondReclaimRestartsTheDelay(t *testing.T) {
	var barrier Barrier
	barrier.RecordReclaimedOpen(startTime, writer)
	barrier.RecordReclaimedOpen(getTimeAt(70), writer)
	require.False(t, barrier.HasReclaimDelayElapsed(getTimeAt(80), writer))
	require.True(t, barrier.HasReclaimDelayElapsed(getTimeAt(150), writer))
}
