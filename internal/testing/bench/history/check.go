package history

import (
	"fmt"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/admin"
	"github.com/marrick-sequencing/mirrorfs/internal/ds/eventlog"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxProblemCount limits the problems that a Result describes.
const maxProblemCount = 20

// Cause is the reason for which an injected fault requires the repair of a file.
type Cause string

// The causes of a required repair.
const (
	CauseMissingReclaim Cause = "missing reclaim"
	CauseRetainedReport Cause = "retained error report"
	CauseStaleReport    Cause = "stale error report"
)

// Injection describes a file that a fault made need repair.
type Injection struct {
	Cause Cause
	// EvidenceAt is the earliest time at which the MDS can have the evidence. A
	// repair fence must follow it.
	EvidenceAt int64
	// RevocableAt is the earliest time at which the MDS may take the layout from
	// the disconnected writer. No copy may precede it.
	RevocableAt int64
	// IsDiverged means that the mirrors differ at EvidenceAt, so that a copy must follow.
	IsDiverged bool
	// IsAppend means that they differ only by an unsaved append, so that its removal can replace the copy.
	IsAppend bool
}

// Faults describes everything that was injected.
type Faults struct {
	// Crash contains the death of the MDS. It is nil if the MDS was not killed.
	Crash      *Interval
	Injections map[object.FileID]Injection
	// LostServerAddress is the NFS address of a killed data server, if there is one.
	LostServerAddress string
	// ServerLoss lasts from the kill of that server until the MDS knows that it is dead.
	ServerLoss Interval
}

// Input is the complete record of a run.
type Input struct {
	Faults
	Files          Files
	EventsByServer map[string][]eventlog.Event
	// Before and After are the status before the load and after the last repair.
	// Their counters are compared with the observations.
	Before, After admin.Status
	// ClockTolerance is the largest difference between the clocks of a client and a data server.
	ClockTolerance time.Duration
}

// Result is the verdict of Check.
type Result struct {
	ViolationCount int `json:"repair_order_violation_count"`
	// CleanFileRepairCount is the number of files with a repair fence or a copy,
	// although no injected fault explains it. Cleanly reclaimed files are among them.
	CleanFileRepairCount int    `json:"clean_file_repair_count"`
	CleanFileBytesCopied uint64 `json:"clean_file_bytes_copied"`
	// FalseReportCount is the number of error reports that no injected fault explains.
	FalseReportCount  int    `json:"false_report_count"`
	RepairedFileCount int    `json:"repaired_file_count"`
	CopyCount         int    `json:"copy_count"`
	BytesCopied       uint64 `json:"repair_bytes_copied"`

	AccountingErrorCount int        `json:"accounting_error_count"`
	Accounting           Accounting `json:"accounting"`
	// Problems describes the first violations, clean file repairs, false reports and accounting errors.
	Problems []string `json:"repair_problems"`
}

func (r *Result) addProblem(counter *int, format string, arguments ...any) {
	*counter++
	if len(r.Problems) < maxProblemCount {
		r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
	}
}

func (r *Result) addViolation(id object.FileID, format string, arguments ...any) {
	r.addProblem(&r.ViolationCount, "file %d: %s", id, fmt.Sprintf(format, arguments...))
}

// Check verifies the order and the scope of all repairs of the observed files.
func Check(input Input) Result {
	result := Result{Problems: []string{}}
	repairs := collectRepairs(input, &result)
	for id, file := range input.Files {
		repair := repairs[id]
		checkRequiredRepair(id, file, &input, repair, &result)
		checkReports(id, file, &input, &result)
		if repair == nil {
			continue
		}
		result.RepairedFileCount++
		result.BytesCopied += repair.bytesCopied
		checkCopyTimes(id, file, &input, repair, &result)
		if !input.hasRepairCause(id, file, repair) {
			result.CleanFileBytesCopied += repair.bytesCopied
			result.addProblem(&result.CleanFileRepairCount, "file %d: repaired without a cause (reclaimed: %t, bytes copied: %d)",
				id, file.IsReclaimed, repair.bytesCopied)
		}
	}
	checkAccounting(input, &result)
	return result
}

// hasRepairCause reports whether an injected fault explains the repair of a file. A report
// is no cause by itself, because the client may have invented it.
func (i *Input) hasRepairCause(id object.FileID, file *File, repair *fileRepair) bool {
	if _, isInjected := i.Injections[id]; isInjected {
		return true
	}
	return i.isAfterServerLoss(repair.firstFenceAt) && (file.HasLayoutOn(i.LostServerAddress) || i.wasPlacedOnLostServer(file, repair))
}

func (i *Input) isAfterServerLoss(eventTime int64) bool {
	return i.LostServerAddress != "" && eventTime+i.ClockTolerance.Nanoseconds() >= i.ServerLoss.Start
}

// wasPlacedOnLostServer recognizes a new file whose mirror on the lost server was replaced
// before any client used a layout that listed it. Such a file was created before the server
// was declared dead, and its repair began before its first observed layout.
func (i *Input) wasPlacedOnLostServer(file *File, repair *fileRepair) bool {
	tolerance := i.ClockTolerance.Nanoseconds()
	precedesRepair := func(layout Layout) bool { return layout.Start+tolerance < repair.firstFenceAt }
	return file.Creation.Start <= i.ServerLoss.End+tolerance && !slices.ContainsFunc(file.Layouts, precedesRepair)
}

// checkReports verifies that each error report names a mirror that an injected fault made fail.
func checkReports(id object.FileID, file *File, input *Input, result *Result) {
	if _, isInjected := input.Injections[id]; isInjected {
		return
	}
	for _, report := range file.Reports {
		if report.MirrorAddress != input.LostServerAddress || !input.isAfterServerLoss(report.CreatedAt) {
			result.addProblem(&result.FalseReportCount, "file %d: a client reported %s at %s without an injected fault: %s",
				id, report.MirrorAddress, time.Unix(0, report.CreatedAt).UTC().Format(time.RFC3339Nano), report.Message)
		}
	}
}

func checkRequiredRepair(id object.FileID, file *File, input *Input, repair *fileRepair, result *Result) {
	if repair == nil {
		repair = &fileRepair{}
	}
	injection, isInjected := input.Injections[id]
	latestFenceAt := repair.lastFenceAt + input.ClockTolerance.Nanoseconds()
	isAppendRemoved := injection.IsAppend && repair.lastTruncationAt >= injection.EvidenceAt
	switch {
	case isInjected && repair.lastFenceAt < injection.EvidenceAt:
		result.addViolation(id, "no repair fence followed its %s", injection.Cause)
	case isInjected && injection.IsDiverged && repair.lastFinishedCopyAt < injection.EvidenceAt && !isAppendRemoved:
		result.addViolation(id, "its mirrors differed, but no finished copy followed its %s", injection.Cause)
	case slices.ContainsFunc(file.Reports, func(report Report) bool { return latestFenceAt < report.CreatedAt }):
		result.addViolation(id, "no repair fence followed its error report")
	}
}

func checkCopyTimes(id object.FileID, file *File, input *Input, repair *fileRepair, result *Result) {
	injection, isInjected := input.Injections[id]
	for _, copied := range repair.copies {
		if isInjected && copied.Start < injection.RevocableAt {
			result.addViolation(id, "a copy started %v before the layout of its disconnected writer could be revoked (%s)",
				time.Duration(injection.RevocableAt-copied.Start), injection.Cause)
			continue
		}
		// The overlap must exist whichever clock is ahead.
		certain := Interval{copied.Start + input.ClockTolerance.Nanoseconds(), copied.End - input.ClockTolerance.Nanoseconds()}
		for _, layout := range file.Layouts {
			isRevoked := isInjected && layout.Start < injection.RevocableAt
			if !isRevoked && layout.overlaps(certain) {
				result.addViolation(id, "the copy during %v overlaps the read-write layout during %v", copied, layout.Interval)
			}
		}
	}
}
