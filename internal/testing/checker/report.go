package checker

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/faults"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/load"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// Report is the outcome of a run. docs/checker.md defines its fields.
type Report struct {
	Seed                      uint64  `json:"seed"`
	ClientCount               int     `json:"client_count"`
	DurationMS                float64 `json:"duration_ms"`
	SavedWritesPerSecond      float64 `json:"saved_writes_per_second"`
	P99MS                     float64 `json:"p99_ms"`
	LongestStallMS            float64 `json:"longest_stall_ms"`
	ErrorCount                int64   `json:"error_count"`
	RepairOrderViolationCount int64   `json:"repair_order_violation_count"`
	CleanFileRepairCount      int64   `json:"clean_file_repair_count"`
	faults.Result
	load.Totals
}

func newReport(seed uint64, clientCount int, elapsed time.Duration, totals load.Totals, result faults.Result) *Report {
	counts := totals.ViolationCountsByCheck
	return &Report{
		Seed: seed, ClientCount: clientCount, DurationMS: histogram.ToMilliseconds(elapsed),
		SavedWritesPerSecond:      float64(totals.SavedWriteCount) / elapsed.Seconds(),
		P99MS:                     histogram.ToMilliseconds(totals.P99SaveTime),
		LongestStallMS:            histogram.ToMilliseconds(totals.LongestCall),
		ErrorCount:                counts[model.CheckError] + counts[model.CheckLiveness],
		RepairOrderViolationCount: counts[model.CheckRepairOrder],
		CleanFileRepairCount:      counts[model.CheckCleanFile],
		Result:                    result, Totals: totals,
	}
}

// Check returns an error if a promise was broken.
func (r *Report) Check() error {
	if len(r.Violations) == 0 {
		return nil
	}
	first := r.Violations[0]
	return fmt.Errorf("seed %d: violation of %s in %s: %s", r.Seed, first.Check, first.Subject, first.Description)
}

// PrintSummary prints the report for people.
func (r *Report) PrintSummary(output io.Writer) {
	fmt.Fprintf(output, "Load:       seed %d, %d clients, %.0f s, %d calls (%d through mounts), test cases %v\n",
		r.Seed, r.ClientCount, r.DurationMS/1000, r.CallCount, r.MountCallCount, r.TestCaseCountsByKind)
	fmt.Fprintf(output, "Faults:     %d client crashes, %v\n", r.ClientCrashCount, r.FaultCountsByKind)
	fmt.Fprintf(output, "Writes:     %d saved, %d unsaved, %d lease errors, %d cutoff errors, p99 of a save %.1f ms, longest call %.0f ms (%s)\n",
		r.SavedWriteCount, r.UnsavedChangeCount, r.LeaseErrorCount, r.CutoffErrorCount, r.P99MS, r.LongestStallMS, r.LongestCallName)
	fmt.Fprintf(output, "Checked:    %s read, %d mirror sets, %d cleanly reclaimed files, %d repair expectations\n",
		humanize.IBytes(uint64(r.CheckedByteCount)), r.MirrorCheckCount, r.CleanFileCount, r.RepairExpectationCount)
	if len(r.Violations) == 0 {
		fmt.Fprintln(output, "Violations: none")
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(output, "Violation:  %v\n", violation)
	}
}
