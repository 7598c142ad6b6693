package flushbarrier

import (
	"slices"
	"sync"
	"time"
)

// The flusher thread also writes for a host with sync, if a write is throttled between its copy and its flush. A probe tells
// the two apart: it makes the page dirty again, and that write then repeats it at once. See journal/false-linux-sync-declaration.md.
const (
	// maxProbeCount limits the writes that a correct host repeats within probeWindow.
	maxProbeCount = 4
	// maxLateRepetitionCount allows for a correct host that was paused or killed during a probe within probeWindow.
	maxLateRepetitionCount = 1
	probeWindow            = 10 * time.Minute
)

// WriteBacks holds the recent probes of one host's write-backs, and their results. It is safe for concurrent use.
type WriteBacks struct {
	mutex                           sync.Mutex
	probeTimes, lateRepetitionTimes []time.Time
}

// AdmitProbe reports whether a write-back at now should be probed.
func (w *WriteBacks) AdmitProbe(now time.Time) bool {
	return w.addRecentTime(&w.probeTimes, now, maxProbeCount)
}

// RecordLateRepetition reports whether the results up to now show that a mount of the host lacks the option sync.
func (w *WriteBacks) RecordLateRepetition(now time.Time) (lacksSync bool) {
	return !w.addRecentTime(&w.lateRepetitionTimes, now, maxLateRepetitionCount)
}

// addRecentTime appends now to times, unless maxCount of them are within probeWindow.
func (w *WriteBacks) addRecentTime(times *[]time.Time, now time.Time, maxCount int) (isAdded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*times = slices.DeleteFunc(*times, func(earlier time.Time) bool { return now.Sub(earlier) > probeWindow })
	if isAdded = len(*times) < maxCount; isAdded {
		*times = append(*times, now)
	}
	return isAdded
}
