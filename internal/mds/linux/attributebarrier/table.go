// Package attributebarrier keeps the size current for a Linux host whose lock is on another file, which package sizerefresh cannot do.
//
// After its RENAME, REMOVE, SETXATTR or REMOVEXATTR of a file, Linux sets an attribute barrier: it discards the size from each
// GETATTR that it began earlier. An append sends only one GETATTR, and would then write at the cached size.
// So a GETATTR that may overlap such an operation is refused, and further operations wait for its retry.
// The file that a RENAME replaces gets a barrier too, as does one whose silly-renamed link is closed.
package attributebarrier

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// RefusalDelay precedes the reply to a refused GETATTR, which Linux then retries at once. It exceeds replyProcessingMargin.
	RefusalDelay = 100 * time.Millisecond
	// replyProcessingMargin is the time allowed for a reply to reach the process that waits for it.
	replyProcessingMargin = 50 * time.Millisecond
	// getAttrRetryTimeout limits how long an operation waits for the retry of a refused GETATTR.
	getAttrRetryTimeout = time.Second
	// minRetryWait covers two retries, because an admitted GETATTR may be another process's.
	minRetryWait = 250 * time.Millisecond
)

// Key names one file on one host.
type Key struct {
	Client clientstate.Key
	File   object.FileID
}

// Barrier is the state of one Key.
type Barrier struct {
	referenceCount int
	// operationCount is the number of running operations that set the barrier.
	operationCount int
	// refusalEndTime is the earliest arrival of a GETATTR that follows all completed operations.
	refusalEndTime time.Time
	// admissionTime is the earliest start of another operation.
	admissionTime time.Time
	// lastRefusalTime is when a GETATTR was last refused.
	lastRefusalTime time.Time
}

// Table holds the barriers that are in use. Its mutex guards their fields too.
type Table struct {
	mutex        sync.Mutex
	barrierByKey map[Key]*Barrier
}

// AcquireBarrier returns the entry for key, which exists until getAttrRetryTimeout after the call of release.
func (t *Table) AcquireBarrier(key Key) (barrier *Barrier, release func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.barrierByKey == nil {
		t.barrierByKey = map[Key]*Barrier{}
	}
	if barrier = t.barrierByKey[key]; barrier == nil {
		barrier = new(Barrier)
		t.barrierByKey[key] = barrier
	}
	barrier.referenceCount++
	return barrier, func() {
		time.AfterFunc(getAttrRetryTimeout, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			if barrier.referenceCount--; barrier.referenceCount == 0 {
				delete(t.barrierByKey, key)
			}
		})
	}
}

// BeginOperation waits for the admissionTime of each of keys, for at most getAttrRetryTimeout in total. Call finish when its reply is sent.
func (t *Table) BeginOperation(keys ...Key) (finish func()) {
	barriers, releases := make([]*Barrier, len(keys)), make([]func(), len(keys))
	for index, key := range keys {
		barriers[index], releases[index] = t.AcquireBarrier(key)
	}
	deadline := time.Now().Add(getAttrRetryTimeout)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for time.Now().Before(deadline) {
		var delay time.Duration
		for _, barrier := range barriers {
			delay = max(delay, time.Until(barrier.admissionTime))
		}
		if delay == 0 {
			break
		}
		t.mutex.Unlock()
		time.Sleep(min(delay, replyProcessingMargin))
		t.mutex.Lock()
	}
	for _, barrier := range barriers {
		barrier.operationCount++
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		for index, barrier := range barriers {
			barrier.operationCount--
			barrier.refusalEndTime = time.Now().Add(replyProcessingMargin)
			releases[index]()
		}
	}
}

// AdmitGetAttr reports whether a completed GETATTR that arrived at startTime overlapped no operation.
func (t *Table) AdmitGetAttr(barrier *Barrier, startTime time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if barrier.operationCount > 0 || startTime.Before(barrier.refusalEndTime) {
		barrier.admissionTime = time.Now().Add(getAttrRetryTimeout)
		barrier.lastRefusalTime = time.Now()
		return false
	}
	barrier.admissionTime = time.Now().Add(max(replyProcessingMargin, minRetryWait-time.Since(barrier.lastRefusalTime)))
	return true
}
