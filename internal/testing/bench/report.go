package bench

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/crash"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/history"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// reportVersion is the version of the JSON form of a Report.
const reportVersion = 1

// Report is the result of a run, or of several that were merged.
type Report struct {
	Version         int       `json:"version"`
	ClientCount     int       `json:"clients"`
	OpenFileCount   int       `json:"open_files"`
	DataServerCount int       `json:"data_servers"`
	WriteSize       int       `json:"write_size"`
	Rate            float64   `json:"rate"`
	IsClosedLoop    bool      `json:"closed_loop"`
	StartTime       time.Time `json:"start_time"`
	DurationSeconds int       `json:"duration_seconds"`
	Seed            uint64    `json:"seed"`
	Faults          string    `json:"faults"`

	Figures
	workload.Findings
	// Result is nil if repairs were not checked, and its JSON fields are then absent.
	*history.Result
	crash.Measurements
	Timeline []Second `json:"timeline"`
	// ClientTimesByPhase summarizes that field of Latencies.
	ClientTimesByPhase map[string]ClientTimes `json:"client_times"`
	// Latencies is the source of Figures and Timeline.
	Latencies workload.Latencies `json:"histograms"`
}

// Figures summarizes the latencies of a run.
type Figures struct {
	SavedWritesPerSecond float64 `json:"saved_writes_per_second"`
	CreatesPerSecond     float64 `json:"creates_per_second"`
	DeletesPerSecond     float64 `json:"deletes_per_second"`
	ReadsPerSecond       float64 `json:"reads_per_second"`
	P50MS                float64 `json:"p50_ms"`
	P99MS                float64 `json:"p99_ms"`
	P999MS               float64 `json:"p999_ms"`
	CreateP99MS          float64 `json:"create_p99_ms"`
	ReadP99MS            float64 `json:"read_p99_ms"`
	LongestStallMS       float64 `json:"longest_stall_ms"`
	LongestOperationMS   float64 `json:"longest_operation_ms"`
	UnissuedCount        uint64  `json:"unissued_operation_count"`
}

// Second describes the writes that were saved in one second of the run.
type Second struct {
	Index           int     `json:"second"`
	SavedWriteCount uint64  `json:"saved_writes"`
	P99MS           float64 `json:"p99_ms"`
	MaximumMS       float64 `json:"max_ms"`
}

func newReport(config Config, dataServerCount int) *Report {
	load := config.Load
	return &Report{
		Version: reportVersion, ClientCount: load.ClientCount, OpenFileCount: load.OpenFileCount, DataServerCount: dataServerCount,
		WriteSize: load.WriteSize, Rate: load.Rate, IsClosedLoop: load.Rate == 0,
		StartTime: config.StartTime, DurationSeconds: int(load.Duration / time.Second), Seed: load.Seed, Faults: config.Faults,
	}
}

func getQuantileMS(latencies histogram.Histogram, fraction float64) float64 {
	return histogram.ToMilliseconds(latencies.GetQuantile(fraction))
}

// ClientTimes has the times that half, 90% and all of the clients have not exceeded.
type ClientTimes struct {
	P50MS float64 `json:"p50_ms"`
	P90MS float64 `json:"p90_ms"`
	MaxMS float64 `json:"max_ms"`
}

// deriveFigures sets Figures, ClientTimesByPhase and Timeline from Latencies.
func (r *Report) deriveFigures() {
	latencies, seconds := r.Latencies, float64(r.DurationSeconds)
	writes := latencies.Writes.Sum(0, len(latencies.Writes))
	// Leaving out the operations that never started would hide the worst waits of an overload.
	writes.Merge(latencies.Unissued)
	r.Figures = Figures{
		SavedWritesPerSecond: float64(latencies.Writes.Sum(0, r.DurationSeconds).GetCount()) / seconds,
		CreatesPerSecond:     float64(latencies.Creates.GetCount()) / seconds,
		DeletesPerSecond:     float64(latencies.DeleteCount) / seconds,
		ReadsPerSecond:       float64(latencies.Reads.GetCount()) / seconds,
		P50MS:                getQuantileMS(writes, 0.5),
		P99MS:                getQuantileMS(writes, 0.99),
		P999MS:               getQuantileMS(writes, 0.999),
		CreateP99MS:          getQuantileMS(latencies.Creates, 0.99),
		ReadP99MS:            getQuantileMS(latencies.Reads, 0.99),
		LongestStallMS:       histogram.ToMilliseconds(max(writes.Maximum, latencies.Creates.Maximum, latencies.Reads.Maximum)),
		LongestOperationMS:   histogram.ToMilliseconds(latencies.LongestOperation),
		UnissuedCount:        latencies.Unissued.GetCount(),
	}
	r.ClientTimesByPhase = map[string]ClientTimes{}
	for phase, times := range latencies.ClientTimesByPhase {
		r.ClientTimesByPhase[phase] = ClientTimes{getQuantileMS(times, 0.5), getQuantileMS(times, 0.9), histogram.ToMilliseconds(times.Maximum)}
	}
	r.Timeline = make([]Second, len(latencies.Writes))
	for index, second := range latencies.Writes {
		r.Timeline[index] = Second{index, second.GetCount(), getQuantileMS(second, 0.99), histogram.ToMilliseconds(second.Maximum)}
	}
}

// Check returns an error that names every count which must be zero and is not.
func (r *Report) Check() error { return checkCounts(r.Findings, r.Result) }

// CheckRepairs is Report.Check for repairs alone.
func CheckRepairs(repairs *history.Result) error { return checkCounts(workload.Findings{}, repairs) }

func checkCounts(findings workload.Findings, repairs *history.Result) error {
	var failures []string
	requireZero := func(name string, count uint64) {
		if count != 0 {
			failures = append(failures, fmt.Sprintf("%s is %d", name, count))
		}
	}
	requireZero("error_count", findings.ErrorCount)
	requireZero("wrong_byte_count", findings.WrongByteCount)
	if repairs != nil {
		requireZero("repair_order_violation_count", uint64(repairs.ViolationCount))
		requireZero("clean_file_repair_count", uint64(repairs.CleanFileRepairCount))
		requireZero("false_report_count", uint64(repairs.FalseReportCount))
		requireZero("accounting_error_count", uint64(repairs.AccountingErrorCount))
	}
	if len(failures) > 0 {
		return fmt.Errorf("the benchmark failed: %s", strings.Join(failures, ", "))
	}
	return nil
}

// Merge combines the reports of instances that shared one cluster and one start time.
func Merge(reports []*Report) (*Report, error) {
	if len(reports) == 0 {
		return nil, errors.New("no reports to merge")
	}
	first := reports[0]
	merged := *first
	merged.ClientCount, merged.OpenFileCount, merged.Rate = 0, 0, 0
	var findings workload.Findings
	var latencies workload.Latencies
	for index, report := range reports {
		switch {
		case report.Version != reportVersion:
			return nil, fmt.Errorf("report %d has version %d, but this program supports version %d", index+1, report.Version, reportVersion)
		case report.Result != nil:
			return nil, fmt.Errorf("report %d had the exclusive use of its cluster, so it shared it with no other report", index+1)
		case report.DurationSeconds < 1 || report.describeSchedule() != first.describeSchedule():
			return nil, fmt.Errorf("report %d has %s, but report 1 has %s", index+1, report.describeSchedule(), first.describeSchedule())
		}
		merged.ClientCount += report.ClientCount
		merged.OpenFileCount += report.OpenFileCount
		merged.Rate += report.Rate
		findings.Merge(report.Findings)
		latencies.Merge(report.Latencies)
	}
	merged.Findings, merged.Latencies = findings, latencies
	merged.deriveFigures()
	return &merged, nil
}

// describeSchedule returns the parameters on which merged reports must agree.
func (r *Report) describeSchedule() string {
	return fmt.Sprintf("start time %s, duration %d s, write size %d and closed loop %t",
		r.StartTime.UTC().Format(time.RFC3339Nano), r.DurationSeconds, r.WriteSize, r.IsClosedLoop)
}
