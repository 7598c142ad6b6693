package flushbarrier

import (
	"slices"
	"sync"
	"time"
)

// With the option sync, the periodic write-back finds a page only in the microseconds between the copy and the flush
// of a write. Among many hosts that happens daily, but hardly three times on one. See journal/false-linux-sync-declaration.md.
const (
	minWriteBackCount = 3
	writeBackWindow   = 10 * time.Minute
)

// WriteBacks holds the times at which a host has written back a page that no call was flushing. It is safe for concurrent use.
type WriteBacks struct {
	mutex sync.Mutex
	times []time.Time
}

// RecordWriteBack reports whether the write-backs up to now show that a mount of the host lacks the option sync.
func (w *WriteBacks) RecordWriteBack(now time.Time) (lacksSync bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.times = append(slices.DeleteFunc(w.times, func(earlier time.Time) bool { return now.Sub(earlier) > writeBackWindow }), now)
	return len(w.times) >= minWriteBackCount
}
