package workload

import (
	"fmt"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// maxProblemCount limits the problems that a Result describes.
const maxProblemCount = 20

// Findings counts what the application and the final check saw.
type Findings struct {
	// ErrorCount counts failed operations, and files with a wrong name, size or redundancy.
	ErrorCount uint64 `json:"error_count"`
	// WrongByteCount counts saved bytes that are missing or different on a mirror or in a read.
	WrongByteCount uint64 `json:"wrong_byte_count"`
	// UnreadByteCount is the part of WrongByteCount that no mirror returned.
	UnreadByteCount  uint64 `json:"unread_byte_count"`
	CheckedFileCount uint64 `json:"checked_file_count"`
	CheckedByteCount uint64 `json:"checked_byte_count"`
	// SampledFileCount is the number of files that were checked just before their deletion.
	SampledFileCount uint64 `json:"sampled_file_count"`
	// Problems describes the first errors and wrong bytes.
	Problems []string `json:"problems,omitempty"`
}

// Merge adds the findings of other.
func (f *Findings) Merge(other Findings) {
	f.ErrorCount += other.ErrorCount
	f.WrongByteCount += other.WrongByteCount
	f.UnreadByteCount += other.UnreadByteCount
	f.CheckedFileCount += other.CheckedFileCount
	f.CheckedByteCount += other.CheckedByteCount
	f.SampledFileCount += other.SampledFileCount
	f.Problems = append(f.Problems, other.Problems[:min(len(other.Problems), maxProblemCount-len(f.Problems))]...)
}

// AddError counts one error.
func (f *Findings) AddError(format string, arguments ...any) {
	f.Merge(Findings{ErrorCount: 1, Problems: []string{fmt.Sprintf(format, arguments...)}})
}

func (f *Findings) addWrongBytes(path string, count uint64) {
	if count > 0 {
		f.Merge(Findings{WrongByteCount: count, Problems: []string{fmt.Sprintf("%s: %d wrong bytes", path, count)}})
	}
}

// Latencies holds the time from the scheduled start to the end of every operation.
type Latencies struct {
	// Writes is indexed by the second in which each write was saved.
	Writes histogram.Timeline `json:"writes"`
	// UnwatchedWrites has the writes to files without a mirror on Config.WatchedAddress, if that is set.
	UnwatchedWrites histogram.Timeline `json:"unwatched_writes,omitempty"`
	// Creates covers the replacement of a file: write, close, rename, delete and create.
	Creates histogram.Histogram `json:"creates"`
	Reads   histogram.Histogram `json:"reads"`
	// Unissued has the wait of the operations that were due but still queued when the run ended.
	Unissued    histogram.Histogram `json:"unissued"`
	DeleteCount uint64              `json:"delete_count"`
	// LongestOperation counts from the actual start of an operation, so it omits the wait behind earlier ones.
	LongestOperation time.Duration `json:"longest_operation_ns"`
	// ClientTimesByPhase has one duration for each client in each phase.
	ClientTimesByPhase map[string]histogram.Histogram `json:"client_times,omitempty"`
}

// The keys of Latencies.ClientTimesByPhase. phaseLoad has a client's longest write, and the others the time until it had finished.
const (
	phaseOpen  = "open"
	phaseLoad  = "longest_write"
	phaseClose = "close"
	phaseCheck = "check"
)

func (l *Latencies) mergeClientTimes(phase string, other histogram.Histogram) {
	if l.ClientTimesByPhase == nil {
		l.ClientTimesByPhase = map[string]histogram.Histogram{}
	}
	times := l.ClientTimesByPhase[phase]
	times.Merge(other)
	l.ClientTimesByPhase[phase] = times
}

// Merge adds the latencies of other, whose run started at the same time.
func (l *Latencies) Merge(other Latencies) {
	l.Writes.Merge(other.Writes)
	l.UnwatchedWrites.Merge(other.UnwatchedWrites)
	l.Creates.Merge(other.Creates)
	l.Reads.Merge(other.Reads)
	l.Unissued.Merge(other.Unissued)
	l.DeleteCount += other.DeleteCount
	l.LongestOperation = max(l.LongestOperation, other.LongestOperation)
	for phase, times := range other.ClientTimesByPhase {
		l.mergeClientTimes(phase, times)
	}
}

// Progress is the state of a running load.
type Progress struct {
	SavedWriteCount uint64
	// LongestWrite is the highest write latency so far.
	LongestWrite time.Duration
	// WatchedByteCount is the size of the existing files that have had a mirror on Config.WatchedAddress.
	WatchedByteCount int64
}

// Merge adds the progress of other.
func (p *Progress) Merge(other Progress) {
	p.SavedWriteCount += other.SavedWriteCount
	p.LongestWrite = max(p.LongestWrite, other.LongestWrite)
	p.WatchedByteCount += other.WatchedByteCount
}

// measurements is shared by all clients of one Load. The mutex guards every field.
type measurements struct {
	mutex     sync.Mutex
	latencies Latencies
	findings  Findings
	progress  Progress
}

func (m *measurements) update(change func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	change()
}

func (m *measurements) addFindings(findings Findings) {
	m.update(func() { m.findings.Merge(findings) })
}

func (m *measurements) recordClientTime(phase string, duration time.Duration) {
	var times histogram.Histogram
	times.Record(duration)
	m.update(func() { m.latencies.mergeClientTimes(phase, times) })
}

func (m *measurements) addError(path string, err error) {
	m.update(func() { m.findings.AddError("%s: %v", path, err) })
}
