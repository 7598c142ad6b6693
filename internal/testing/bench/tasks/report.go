package tasks

import (
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/bench/workload"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// Report is the result of a run.
type Report struct {
	TasksPerSecond   float64 `json:"tasks_per_second"`
	CreatesPerSecond float64 `json:"creates_per_second"`
	workload.Findings
	// StaleLookupCount counts the lookups that missed a name after its creation on another mount had returned.
	StaleLookupCount uint64 `json:"stale_lookup_count"`
	// Task counts from the time at which a task was due. Open covers existing files.
	Task   Latency `json:"task"`
	Open   Latency `json:"open"`
	Create Latency `json:"create"`
	Rename Latency `json:"rename"`
}

// Latency describes the successful operations of one kind.
type Latency struct {
	Count     uint64  `json:"count"`
	P50MS     float64 `json:"p50_ms"`
	P99MS     float64 `json:"p99_ms"`
	MaximumMS float64 `json:"maximum_ms"`
}

// CheckFindings returns an error if a task failed or read a wrong byte.
func (r *Report) CheckFindings() error {
	if r.ErrorCount == 0 && r.WrongByteCount == 0 {
		return nil
	}
	return fmt.Errorf("error count %d, wrong byte count %d: %s", r.ErrorCount, r.WrongByteCount, strings.Join(r.Problems, "; "))
}

// measurements is safe for concurrent use. The zero value is empty.
type measurements struct {
	mutex                          sync.Mutex
	findings                       workload.Findings
	staleLookupCount               uint64
	tasks, opens, creates, renames histogram.Histogram
}

// recordLatency adds an operation to latencies, which is a field of m, unless it failed with err.
func (m *measurements) recordLatency(latencies *histogram.Histogram, start time.Time, err error) {
	if err != nil {
		return
	}
	duration := time.Since(start)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	latencies.Record(duration)
}

func (m *measurements) recordTask(dueTime time.Time, err error) {
	m.recordLatency(&m.tasks, dueTime, err)
	if err != nil {
		m.addFindings(workload.Findings{ErrorCount: 1, Problems: []string{err.Error()}})
	}
}

func (m *measurements) addFindings(findings workload.Findings) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.findings.Merge(findings)
}

func (m *measurements) recordStaleLookup() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.staleLookupCount++
}

// buildReport follows the end of all tasks.
func (m *measurements) buildReport(elapsed time.Duration) Report {
	return Report{
		TasksPerSecond:   float64(m.tasks.GetCount()) / elapsed.Seconds(),
		CreatesPerSecond: float64(m.creates.GetCount()) / elapsed.Seconds(),
		Findings:         m.findings,
		StaleLookupCount: m.staleLookupCount,
		Task:             summarizeLatencies(m.tasks),
		Open:             summarizeLatencies(m.opens),
		Create:           summarizeLatencies(m.creates),
		Rename:           summarizeLatencies(m.renames),
	}
}

func summarizeLatencies(latencies histogram.Histogram) Latency {
	return Latency{
		Count:     latencies.GetCount(),
		P50MS:     histogram.ToMilliseconds(latencies.GetQuantile(0.5)),
		P99MS:     histogram.ToMilliseconds(latencies.GetQuantile(0.99)),
		MaximumMS: histogram.ToMilliseconds(latencies.Maximum),
	}
}
