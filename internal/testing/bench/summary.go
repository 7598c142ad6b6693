package bench

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
)

// PrintSummary writes the report for people.
func (r *Report) PrintSummary(output io.Writer) {
	printRow := newRowPrinter(output)
	schedule := fmt.Sprintf("open loop at %.0f writes/s", r.Rate)
	if r.IsClosedLoop {
		schedule = fmt.Sprintf("closed loop with %d operations per client", workload.ClosedLoopDepth)
	}
	fmt.Fprintf(output, "\nLoad: %d clients, %d open files, %d data servers, %d s, %s\n",
		r.ClientCount, r.OpenFileCount, r.DataServerCount, r.DurationSeconds, schedule)
	printRow("Saved writes", "%.0f/s of %s, one commit each", r.SavedWritesPerSecond, humanize.IBytes(uint64(r.WriteSize)))
	printRow("Write latency", "p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms", r.P50MS, r.P99MS, r.P999MS)
	printRow("Creates", "%.0f/s, p99 %.1f ms, with %.0f deletes/s", r.CreatesPerSecond, r.CreateP99MS, r.DeletesPerSecond)
	printRow("Reads", "%.0f/s, p99 %.1f ms", r.ReadsPerSecond, r.ReadP99MS)
	printRow("Longest stall", "%.0f ms, or %.0f ms without the wait behind earlier operations", r.LongestStallMS, r.LongestOperationMS)
	printRow("Queued at the end", "%d operations", r.UnissuedCount)

	if restart := r.MDSRestart; restart != nil {
		fmt.Fprintf(output, "Metadata server restart at %.1f s, with a grace period of %g s\n", restart.KilledAtSeconds, restart.GracePeriodMS/1000)
		printRow("Reclaim", "%.0f ms", restart.ReclaimMS)
		printRow("Disconnected clients", "%d current and %d stale reports; saved and closed after %.0f ms",
			restart.RetainedReportCount, restart.StaleReportCount, restart.DisconnectedClientWaitMS)
		printRow("Dead client", "%d files; a write to one waited %.0f ms", restart.DeadClientFileCount, restart.DeadClientFileWaitMS)
	}
	if kill := r.DataServerKill; kill != nil {
		fmt.Fprintf(output, "Loss of data server %s at %.1f s\n", kill.ServerName, kill.KilledAtSeconds)
		printRow("Full redundancy", "after %.0f ms, for %s of lost mirrors", kill.FullRedundancyMS, humanize.IBytes(uint64(kill.LostMirrorBytes)))
		printRow("p99 of other files", "%.1f ms before, %.1f ms during the repair, %.1f ms from the kill to the end",
			kill.OtherFilesP99BeforeMS, kill.OtherFilesP99RepairMS, kill.OtherFilesP99AfterMS)
	}

	fmt.Fprintln(output, "Checks")
	printRow("Wrong bytes", "%d in %d files (%s) on every mirror, and %d files before their deletion",
		r.WrongByteCount, r.CheckedFileCount, humanize.IBytes(r.CheckedByteCount), r.SampledFileCount)
	printRow("Errors", "%d", r.ErrorCount)
	for _, problem := range r.Findings.Problems {
		printRow("Problem", "%s", problem)
	}
	if r.Result == nil {
		printRow("Repair order", "not checked on a shared cluster; see bench check-repairs")
	} else {
		PrintRepairs(output, r.Result)
	}
	if r.Check() == nil {
		fmt.Fprintln(output, "All checks passed.")
	}
}

// PrintRepairs writes the verdict on the repairs for people.
func PrintRepairs(output io.Writer, r *history.Result) {
	printRow, accounting := newRowPrinter(output), r.Accounting
	printRow("Repair order", "%d violations in %d repaired files, with %d copies of %s in total",
		r.ViolationCount, r.RepairedFileCount, r.CopyCount, humanize.IBytes(r.BytesCopied))
	printRow("Clean files repaired", "%d, with %d bytes copied", r.CleanFileRepairCount, r.CleanFileBytesCopied)
	printRow("Write intents", "%s reclaimed, %s unreclaimed, %d left", formatComparison(accounting.ReclaimedIntents),
		formatComparison(accounting.UnreclaimedIntents), accounting.FinalWriteIntentCount)
	printRow("Error reports", "%s accepted, %s rejected, %d without an injected fault",
		formatComparison(accounting.AcceptedReports), formatComparison(accounting.RejectedReports), r.FalseReportCount)
	for _, problem := range r.Problems {
		printRow("Problem", "%s", problem)
	}
}

func newRowPrinter(output io.Writer) func(label, format string, arguments ...any) {
	return func(label, format string, arguments ...any) {
		fmt.Fprintf(output, "  %-22s %s\n", label, fmt.Sprintf(format, arguments...))
	}
}

// formatComparison adds the clients' range to the count of the metadata server, unless that is the only value in it.
func formatComparison(comparison history.Comparison) string {
	if comparison.Minimum == comparison.Actual && comparison.Maximum == comparison.Actual {
		return fmt.Sprint(comparison.Actual)
	}
	return fmt.Sprintf("%d (clients: %d to %d)", comparison.Actual, comparison.Minimum, comparison.Maximum)
}
