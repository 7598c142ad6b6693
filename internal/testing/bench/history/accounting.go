package history

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Comparison holds a counter of the MDS and the range that the clients'
// observations permit. The range is wider than one value only by the requests
// that were in flight at the crash, or by reports that may share a request.
type Comparison struct {
	Actual  uint64 `json:"mds"`
	Minimum uint64 `json:"clients_minimum"`
	Maximum uint64 `json:"clients_maximum"`
}

// countCase adds a case that the MDS must have counted, or only may have.
func (c *Comparison) countCase(isCertain bool) {
	c.Maximum++
	if isCertain {
		c.Minimum++
	}
}

// Accounting compares the intents and reports of the clients with the counters of the MDS.
type Accounting struct {
	ReclaimedIntents      Comparison `json:"reclaimed_intents"`
	UnreclaimedIntents    Comparison `json:"unreclaimed_intents"`
	AcceptedReports       Comparison `json:"accepted_reports"`
	RejectedReports       Comparison `json:"rejected_reports"`
	FinalWriteIntentCount int        `json:"final_write_intent_count"`
}

func checkAccounting(input Input, result *Result) {
	accounting, errorCount := &result.Accounting, &result.AccountingErrorCount
	for id, file := range input.Files {
		cause := input.Injections[id].Cause
		if input.Crash != nil {
			countIntent(id, file, input.Faults, result)
		}
		if cause != CauseMissingReclaim {
			countReports(id, file, cause, result)
		}
	}

	before, after := input.Before, input.After
	accounting.AcceptedReports.Actual, accounting.RejectedReports.Actual = after.AcceptedReportCount, after.RejectedReportCount
	switch {
	case input.Crash != nil:
		accounting.ReclaimedIntents.Actual, accounting.UnreclaimedIntents.Actual = after.ReclaimedIntentCount, after.UnreclaimedIntentCount
	case before.Term == after.Term:
		accounting.AcceptedReports.Actual -= before.AcceptedReportCount
		accounting.RejectedReports.Actual -= before.RejectedReportCount
	default:
		result.addProblem(errorCount, "the MDS term changed from %d to %d without an injected crash", before.Term, after.Term)
	}
	for name, comparison := range map[string]Comparison{
		"reclaimed intents": accounting.ReclaimedIntents, "unreclaimed intents": accounting.UnreclaimedIntents,
		"accepted reports": accounting.AcceptedReports, "rejected reports": accounting.RejectedReports,
	} {
		if comparison.Actual < comparison.Minimum || comparison.Actual > comparison.Maximum {
			result.addProblem(errorCount, "the MDS counts %d %s, expected %d to %d", comparison.Actual, name, comparison.Minimum, comparison.Maximum)
		}
	}
	if accounting.FinalWriteIntentCount = after.WriteIntentCount; after.WriteIntentCount != 0 {
		result.addProblem(errorCount, "%d write intents remain after all files were closed", after.WriteIntentCount)
	}
}

// countIntent classifies the intent that a file had at the crash.
func countIntent(id object.FileID, file *File, faults Faults, result *Result) {
	accounting := &result.Accounting
	wasHeld := slices.ContainsFunc(file.Layouts, func(layout Layout) bool {
		return layout.Start < faults.Crash.Start && layout.End > faults.Crash.End
	})
	switch cause := faults.Injections[id].Cause; {
	case cause == CauseStaleReport:
		// The intent was revoked before the crash.
	case cause == CauseMissingReclaim:
		accounting.UnreclaimedIntents.countCase(true)
	case file.IsReclaimed:
		accounting.ReclaimedIntents.countCase(wasHeld || cause == CauseRetainedReport)
	case wasHeld:
		result.addProblem(&result.AccountingErrorCount, "file %d: a live client held its layout at the crash, but did not reclaim it", id)
	}
}

// countReports classifies the reports of a live client. The verdict is known only for an injected report.
func countReports(id object.FileID, file *File, cause Cause, result *Result) {
	for index, report := range file.Reports {
		if !report.IsAcknowledged {
			result.addProblem(&result.AccountingErrorCount, "file %d: the error report for %s was never acknowledged", id, report.MirrorAddress)
		}
		switch isInjected := index == 0 && cause != ""; {
		case isInjected && cause == CauseStaleReport:
			result.Accounting.RejectedReports.countCase(true)
		case isInjected:
			result.Accounting.AcceptedReports.countCase(true)
		default:
			result.Accounting.AcceptedReports.countCase(false)
			result.Accounting.RejectedReports.countCase(false)
		}
	}
}
