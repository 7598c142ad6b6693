package history

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	cleanFile object.FileID = iota + 2
	reportedFile
	staleFile
	deadFile
	interruptedFile
)

const repairEpoch = 7

// addRepair logs a fence at start on both servers, and then a copy from start+1 to start+4.
func addRepair(input *Input, file object.FileID, start int64, epoch object.Epoch) {
	source, target := object.ID{File: file, Serial: 1}, object.ID{File: file, Serial: 2}
	for server, side := range map[string]eventlog.Event{
		"source": {Role: eventlog.RoleSource, Object: source, PeerObject: target},
		"target": {Role: eventlog.RoleTarget, Object: target, PeerObject: source},
	} {
		side.Epoch, side.MinimumEpoch, side.WriteEpoch, side.WriteCount = epoch, epoch, 5, 3
		fence, copyStart, copyEnd := side, side, side
		fence.Kind, fence.TimeNanoseconds, fence.Role = eventlog.KindRepairFence, start, ""
		copyStart.Kind, copyStart.TimeNanoseconds = eventlog.KindCopyStart, start+1
		copyEnd.Kind, copyEnd.TimeNanoseconds, copyEnd.Bytes, copyEnd.IsFinished = eventlog.KindCopyEnd, start+4, 4096, true
		input.EventsByServer[server] = append(input.EventsByServer[server], fence, copyStart, copyEnd)
	}
}

func removeEvents(input *Input, server string, file object.FileID, kinds ...eventlog.Kind) {
	input.EventsByServer[server] = slices.DeleteFunc(input.EventsByServer[server], func(event eventlog.Event) bool {
		return event.Object.File == file && (len(kinds) == 0 || slices.Contains(kinds, event.Kind))
	})
}

func removeRepairs(input *Input, file object.FileID, kinds ...eventlog.Kind) {
	removeEvents(input, "source", file, kinds...)
	removeEvents(input, "target", file, kinds...)
}

func findEvent(input *Input, server string, kind eventlog.Kind) *eventlog.Event {
	events := input.EventsByServer[server]
	return &events[slices.IndexFunc(events, func(event eventlog.Event) bool { return event.Object.File == reportedFile && event.Kind == kind })]
}

// newCorrectRestart describes a crash at time 100, with a grace period until 200.
func newCorrectRestart() *Input {
	newLayouts := func(intervals ...Interval) (layouts []Layout) {
		for _, interval := range intervals {
			layouts = append(layouts, Layout{interval, []string{"source:1", "target:1"}})
		}
		return layouts
	}
	newReports := func(isAcknowledged bool) []Report { return []Report{{"target:1", 50, isAcknowledged, ""}} }
	input := &Input{
		Faults: Faults{Crash: &Interval{100, 101}, Injections: map[object.FileID]Injection{
			reportedFile: {Cause: CauseRetainedReport, EvidenceAt: 110, RevocableAt: 110, IsDiverged: true},
			staleFile:    {Cause: CauseStaleReport, EvidenceAt: 110, RevocableAt: 70},
			deadFile:     {Cause: CauseMissingReclaim, EvidenceAt: 200, RevocableAt: 200, IsDiverged: true},
		}},
		Files: Files{
			cleanFile:       {Layouts: newLayouts(Interval{10, 111}, Interval{115, 300}), IsReclaimed: true},
			reportedFile:    {Layouts: newLayouts(Interval{10, 50}, Interval{130, 300}), Reports: newReports(true), IsReclaimed: true},
			staleFile:       {Layouts: newLayouts(Interval{10, 111}, Interval{130, 300}), Reports: newReports(true), IsReclaimed: true},
			deadFile:        {Layouts: newLayouts(Interval{10, Never}), Reports: newReports(false)},
			interruptedFile: {Creation: Interval{99, 130}, Layouts: newLayouts(Interval{130, 300})},
		},
		EventsByServer: map[string][]eventlog.Event{},
		After:          admin.Status{ReclaimedIntentCount: 2, UnreclaimedIntentCount: 1, AcceptedReportCount: 1, RejectedReportCount: 1},
	}
	addRepair(input, staleFile, 75, repairEpoch-1)
	for _, file := range []object.FileID{reportedFile, staleFile} {
		addRepair(input, file, 120, repairEpoch)
	}
	addRepair(input, deadFile, 210, repairEpoch)
	return input
}

func TestCorrectRestartPasses(t *testing.T) {
	require.Equal(t, Result{
		RepairedFileCount: 3, CopyCount: 4, BytesCopied: 4 * 4096, Problems: []string{},
		Accounting: Accounting{
			ReclaimedIntents: Comparison{2, 2, 2}, UnreclaimedIntents: Comparison{1, 1, 1},
			AcceptedReports: Comparison{1, 1, 1}, RejectedReports: Comparison{1, 1, 1},
		},
	}, Check(*newCorrectRestart()))
}

func TestOnlyTheRemovalOfAnAppendReplacesTheCopy(t *testing.T) {
	listProblems := func(isAppend bool, finalLength uint64) []string {
		input := newCorrectRestart()
		injection := input.Injections[reportedFile]
		injection.IsAppend = isAppend
		input.Injections[reportedFile] = injection
		removeRepairs(input, reportedFile, eventlog.KindCopyStart, eventlog.KindCopyEnd)
		first := findEvent(input, "source", eventlog.KindRepairFence)
		first.Length = 8192
		second := *first
		second.Epoch++
		second.Length = finalLength
		input.EventsByServer["source"] = append(input.EventsByServer["source"], second)
		return Check(*input).Problems
	}
	require.Empty(t, listProblems(true, 4096))
	require.Len(t, listProblems(true, 8192), 1)
	require.Len(t, listProblems(false, 4096), 1)
}

func TestWritesMayFollowTheFenceThatStoppedACopy(t *testing.T) {
	input := newCorrectRestart()
	stopped := *findEvent(input, "source", eventlog.KindCopyEnd)
	stopped.TimeNanoseconds, stopped.Error, stopped.WriteCount = 140, "fenced", 4
	addRepair(input, reportedFile, 125, repairEpoch+1)
	input.EventsByServer["source"] = append(input.EventsByServer["source"], stopped)
	require.Empty(t, Check(*input).Problems)
}

func TestDeletionThatStoppedACopyIsNoWrite(t *testing.T) {
	input := newCorrectRestart()
	stopped := *findEvent(input, "source", eventlog.KindCopyEnd)
	stopped.Error, stopped.IsDeleted, stopped.WriteEpoch, stopped.WriteCount = "fenced", true, 0, 0
	input.EventsByServer["source"] = append(input.EventsByServer["source"], stopped)
	require.Empty(t, Check(*input).Problems)
}

func TestLossOfAServerExplainsOnlyTheRepairsOfItsFiles(t *testing.T) {
	input := &Input{
		Files:          Files{cleanFile: {Layouts: []Layout{{Interval{10, 20}, []string{"source:1", "lost:1"}}}}},
		EventsByServer: map[string][]eventlog.Event{},
	}
	addRepair(input, cleanFile, 30, repairEpoch)
	input.LostServerAddress, input.ServerLoss = "lost:1", Interval{25, 26}
	require.Empty(t, Check(*input).Problems)
	input.ServerLoss = Interval{31, 32}
	require.Equal(t, 1, Check(*input).CleanFileRepairCount, "repair before the loss")
	input.ServerLoss = Interval{25, 26}
	for report, expectedCount := range map[Report]int{{"lost:1", 27, true, ""}: 0, {"lost:1", 24, true, ""}: 1, {"source:1", 27, true, ""}: 1} {
		input.Files[cleanFile].Reports = []Report{report}
		require.Equal(t, expectedCount, Check(*input).FalseReportCount, "%+v", report)
	}
	input.LostServerAddress = "other:1"
	result := Check(*input)
	require.Equal(t, 1, result.CleanFileRepairCount)
	require.EqualValues(t, 4096, result.CleanFileBytesCopied)
}

func TestLossOfAServerExplainsTheRepairOfAFilePlacedDuringIt(t *testing.T) {
	countCleanRepairs := func(loss Interval, layoutStart int64) int {
		file := &File{Creation: Interval{10, 12}, Layouts: []Layout{{Interval{layoutStart, layoutStart + 5}, []string{"source:1", "target:1"}}}}
		input := &Input{Faults: Faults{LostServerAddress: "lost:1", ServerLoss: loss}, Files: Files{cleanFile: file}, EventsByServer: map[string][]eventlog.Event{}}
		addRepair(input, cleanFile, 30, repairEpoch)
		return Check(*input).CleanFileRepairCount
	}
	require.Zero(t, countCleanRepairs(Interval{9, 11}, 40))
	require.Zero(t, countCleanRepairs(Interval{13, 14}, 40))
	require.Equal(t, 1, countCleanRepairs(Interval{5, 9}, 40), "created after the loss")
	require.Equal(t, 1, countCleanRepairs(Interval{9, 11}, 15), "placed on other servers")
}

func TestPlantedViolationsAreFound(t *testing.T) {
	getViolations := func(result Result) int { return result.ViolationCount }
	getCleanRepairs := func(result Result) int { return result.CleanFileRepairCount }
	getAccountingErrors := func(result Result) int { return result.AccountingErrorCount }
	moveRepair := func(file object.FileID, start int64) func(*Input) {
		return func(input *Input) {
			removeRepairs(input, file)
			addRepair(input, file, start, repairEpoch)
		}
	}
	inventReport := func(input *Input) {
		input.Files[cleanFile].Reports = []Report{{"target:1", 110, true, "EIO"}}
		addRepair(input, cleanFile, 310, repairEpoch)
	}
	for _, test := range []struct {
		name            string
		plant           func(*Input)
		getCount        func(Result) int
		expectedProblem string
	}{
		{"source not fenced", func(input *Input) { removeEvents(input, "source", reportedFile, eventlog.KindRepairFence) }, getViolations, "the source, has no earlier repair fence"},
		{"target not fenced", func(input *Input) { removeEvents(input, "target", reportedFile, eventlog.KindRepairFence) }, getViolations, "the target, has no earlier repair fence"},
		{"fence of an older round", func(input *Input) { findEvent(input, "target", eventlog.KindRepairFence).Epoch-- }, getViolations, "no earlier repair fence"},
		{"source logged nothing", func(input *Input) { removeEvents(input, "source", reportedFile) }, getViolations, "no server logged being the source"},
		{"write before the copy", func(input *Input) { findEvent(input, "source", eventlog.KindCopyStart).WriteCount++ }, getViolations, "accepted a client write"},
		{"write during the copy", func(input *Input) { findEvent(input, "target", eventlog.KindCopyEnd).WriteEpoch++ }, getViolations, "accepted a client write"},
		{"write that failed the copy", func(input *Input) {
			end := findEvent(input, "source", eventlog.KindCopyEnd)
			end.Error, end.WriteEpoch = "fenced", repairEpoch+1
		}, getViolations, "accepted a client write"},
		{"copy that succeeds after a deletion", func(input *Input) {
			end := findEvent(input, "source", eventlog.KindCopyEnd)
			end.IsDeleted, end.WriteEpoch, end.WriteCount = true, 0, 0
		}, getViolations, "accepted a client write"},
		{"copy outlives its epoch", func(input *Input) { findEvent(input, "target", eventlog.KindCopyEnd).MinimumEpoch++ }, getViolations, "but the minimum epoch is"},
		{"copy under a layout", moveRepair(reportedFile, 150), getViolations, "overlaps the read-write layout"},
		{"layout granted during a copy", moveRepair(reportedFile, 127), getViolations, "overlaps the read-write layout"},
		{"copy before the report was sent", moveRepair(reportedFile, 105), getViolations, "could be revoked (retained error report)"},
		{"copy within grace", moveRepair(deadFile, 190), getViolations, "could be revoked (missing reclaim)"},
		{"copy before the recall timeout", moveRepair(staleFile, 60), getViolations, "could be revoked (stale error report)"},
		{"report ignored", func(input *Input) { removeRepairs(input, reportedFile) }, getViolations, "no repair fence followed its retained error report"},
		{"missing reclaim treated as clean", func(input *Input) { removeRepairs(input, deadFile) }, getViolations, "no repair fence followed its missing reclaim"},
		{"stale report dropped", moveRepair(staleFile, 75), getViolations, "no repair fence followed its stale error report"},
		{"diverged file not copied", func(input *Input) { removeRepairs(input, deadFile, eventlog.KindCopyEnd) }, getViolations, "no finished copy"},
		{"report of an ordinary client ignored", func(input *Input) { input.Files[cleanFile].Reports = []Report{{"target:1", 150, true, ""}} }, getViolations, "followed its error report"},
		{"clean file fenced", func(input *Input) {
			addRepair(input, cleanFile, 112, repairEpoch)
			removeRepairs(input, cleanFile, eventlog.KindCopyStart, eventlog.KindCopyEnd)
		}, getCleanRepairs, "without a cause (reclaimed: true"},
		{"interrupted create repaired", moveRepair(interruptedFile, 120), getCleanRepairs, "without a cause (reclaimed: false"},
		{"invented report", inventReport, func(result Result) int { return result.FalseReportCount }, "without an injected fault: EIO"},
		{"repair after an invented report", inventReport, getCleanRepairs, "without a cause (reclaimed: true"},
		{"stale report accepted", func(input *Input) { input.After.AcceptedReportCount, input.After.RejectedReportCount = 2, 0 }, getAccountingErrors, "counts 0 rejected reports"},
		{"report not counted", func(input *Input) { input.After.AcceptedReportCount-- }, getAccountingErrors, "counts 0 accepted reports"},
		{"report not acknowledged", func(input *Input) { input.Files[reportedFile].Reports[0].IsAcknowledged = false }, getAccountingErrors, "never acknowledged"},
		{"reclaim dropped", func(input *Input) { input.After.ReclaimedIntentCount-- }, getAccountingErrors, "counts 1 reclaimed intents"},
		{"unknown unreclaimed intent", func(input *Input) { input.After.UnreclaimedIntentCount++ }, getAccountingErrors, "counts 2 unreclaimed intents"},
		{"layout not reclaimed", func(input *Input) { input.Files[cleanFile].IsReclaimed = false }, getAccountingErrors, "did not reclaim it"},
		{"intent left", func(input *Input) { input.After.WriteIntentCount = 1 }, getAccountingErrors, "1 write intents remain"},
		{"restart that was not injected", func(input *Input) { input.Crash, input.After.Term = nil, 2 }, getAccountingErrors, "term changed"},
	} {
		t.Run(test.name, func(t *testing.T) {
			input := newCorrectRestart()
			test.plant(input)
			result := Check(*input)
			require.Positive(t, test.getCount(result))
			require.Contains(t, strings.Join(result.Problems, "\n"), test.expectedProblem)
		})
	}
}

func TestClockToleranceExcusesOnlySmallerOverlaps(t *testing.T) {
	input := newCorrectRestart()
	input.Files[reportedFile].Layouts[1].Start = 122 // The copy lasts from 121 to 124.
	input.ClockTolerance = 2
	require.Equal(t, 2, Check(*input).ViolationCount, "one for each side of the copy")
	input.ClockTolerance = 3
	require.Empty(t, Check(*input).Problems)
}

func TestArchivesGiveTheSameVerdict(t *testing.T) {
	input := newCorrectRestart()
	input.Files[reportedFile].Layouts[1].Start = 122
	expected := Check(*input)
	var paths []string
	for id, file := range input.Files {
		paths = append(paths, filepath.Join(t.TempDir(), "history"))
		require.NoError(t, Archive{Files: Files{id: file}}.Save(paths[len(paths)-1]))
	}
	require.NoError(t, input.LoadArchives(paths))
	require.Equal(t, expected, Check(*input))
}

func TestMissingEventLogIsAnError(t *testing.T) {
	input := Input{After: admin.Status{DataServers: []admin.DataServer{{Name: "ds7"}}}}
	require.ErrorContains(t, input.LoadEventLogs(t.TempDir()), "ds7")
}
