package load

import (
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/testing/checker/model"
	"github.com/marrick-sequencing/mirrorfs/internal/testing/histogram"
)

// maxViolationCount limits the violations that Totals describes.
const maxViolationCount = 20

// Totals is what a run has recorded.
type Totals struct {
	TestCaseCountsByKind map[string]int64 `json:"episode_counts"`
	CallCount            int64            `json:"call_count"`
	// MountCallCount counts the calls of the clients that use a mount.
	MountCallCount  int64 `json:"mount_call_count"`
	SavedWriteCount int64 `json:"saved_write_count"`
	// UnsavedChangeCount counts the changes whose client died or lost its lease.
	UnsavedChangeCount int64 `json:"unsaved_change_count"`
	CheckedByteCount   int64 `json:"checked_byte_count"`
	MirrorCheckCount   int64 `json:"mirror_check_count"`
	ClientCrashCount   int64 `json:"client_crash_count"`
	// ForwardedConnectionCount counts the connections of Go clients to the MDS through a data server.
	ForwardedConnectionCount int64 `json:"forwarded_connection_count"`
	// LeaseErrorCount counts the documented errors of clients that may have lost their lease.
	LeaseErrorCount int64 `json:"lease_error_count"`
	// CutoffErrorCount counts them instead for the clients that cut themselves off.
	CutoffErrorCount int64 `json:"cutoff_error_count"`
	WrongByteCount   int64 `json:"wrong_byte_count"`

	ViolationCountsByCheck map[model.Check]int64 `json:"violation_counts"`
	Violations             []model.Violation     `json:"violations"`

	// P99SaveTime covers the calls that save writes, and LongestCall all calls.
	P99SaveTime     time.Duration `json:"-"`
	LongestCall     time.Duration `json:"-"`
	LongestCallName string        `json:"longest_call"`
}

// Recorder accumulates Totals in constant memory. It is safe for concurrent use.
type Recorder struct {
	// SelectViolation, if not nil, decides whether a violation is recorded. It is set before the first use.
	SelectViolation func(model.Violation) bool

	onViolation func(model.Violation)

	mutex     sync.Mutex
	totals    Totals
	saveTimes histogram.Histogram
}

// NewRecorder returns a Recorder that passes each described violation to onViolation.
func NewRecorder(onViolation func(model.Violation)) *Recorder {
	return &Recorder{onViolation: onViolation, totals: Totals{
		TestCaseCountsByKind: map[string]int64{}, ViolationCountsByCheck: map[model.Check]int64{}, Violations: []model.Violation{},
	}}
}

// AddViolations records violations that concern subject.
func (r *Recorder) AddViolations(subject string, violations ...model.Violation) {
	for _, violation := range violations {
		violation.Subject = subject
		if r.SelectViolation != nil && !r.SelectViolation(violation) {
			continue
		}
		r.updateTotals(func(totals *Totals) {
			totals.ViolationCountsByCheck[violation.Check]++
			totals.WrongByteCount += violation.WrongByteCount
			if len(totals.Violations) < maxViolationCount {
				totals.Violations = append(totals.Violations, violation)
				r.onViolation(violation)
			}
		})
	}
}

// GetTotals returns a snapshot.
func (r *Recorder) GetTotals() Totals {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	totals := r.totals
	totals.TestCaseCountsByKind, totals.ViolationCountsByCheck = maps.Clone(totals.TestCaseCountsByKind), maps.Clone(totals.ViolationCountsByCheck)
	totals.P99SaveTime = r.saveTimes.GetQuantile(0.99)
	return totals
}

func (r *Recorder) updateTotals(update func(*Totals)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	update(&r.totals)
}

// recordCall counts a call that began at start and ends now.
func (r *Recorder) recordCall(name string, start model.Time, usesMount bool) {
	duration := time.Duration(model.Now() - start)
	r.updateTotals(func(totals *Totals) {
		totals.CallCount++
		if usesMount {
			totals.MountCallCount++
		}
		if duration > totals.LongestCall {
			totals.LongestCall, totals.LongestCallName = duration, fmt.Sprintf("%s at %v", name, start)
		}
	})
}

func (r *Recorder) recordSave(start model.Time, writeCount int) {
	duration := time.Duration(model.Now() - start)
	r.updateTotals(func(totals *Totals) {
		totals.SavedWriteCount += int64(writeCount)
		r.saveTimes.Record(duration)
	})
}
