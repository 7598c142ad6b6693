package marks

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// GuardFile starts or extends the guard against a killed write of host. successor is about to open or lock the file.
func (t *Tracker) GuardFile(entry *filestate.Entry, host, successor clientstate.Key, mustWait bool, deadline time.Time) {
	guard := entry.Barrier.Guards[host]
	if guard == nil {
		guard = new(flushbarrier.Guard)
		t.watchGuard(entry, host, guard)
	}
	if deadline.After(guard.Deadline) {
		guard.Deadline = deadline
	}
	if mustWait {
		guard.AddWaiter(time.Now(), successor)
	}
	t.Records.StoreGuard(entry.File.ID, host, guard)
}

func (t *Tracker) restoreGuard(file object.FileID, host clientstate.Key, guard *flushbarrier.Guard) error {
	entry, err := t.Files.Lock(file)
	if err != nil {
		return err
	}
	defer t.Files.Unlock(entry)
	guard.Deadline = time.Now().Add(flushbarrier.WriteBackTimeout)
	t.watchGuard(entry, host, guard)
	return nil
}

// watchGuard adds guard, and removes it once host has closed the file or has had time for its write-back.
func (t *Tracker) watchGuard(entry *filestate.Entry, host clientstate.Key, guard *flushbarrier.Guard) {
	if entry.Barrier.Guards == nil {
		entry.Barrier.Guards = map[clientstate.Key]*flushbarrier.Guard{}
	}
	entry.Barrier.Guards[host] = guard
	t.startReview(entry, 0, func() bool {
		if entry.Barrier.Guards[host] == guard && !t.isGuardNeeded(entry, host, guard) && entry.Barrier.Guards[host] == guard {
			t.RemoveGuard(entry, host)
		}
		return entry.Barrier.Guards[host] == guard
	})
}

// isGuardNeeded unlocks entry meanwhile.
func (t *Tracker) isGuardNeeded(entry *filestate.Entry, host clientstate.Key, guard *flushbarrier.Guard) bool {
	file, deadline := entry.File.ID, guard.Deadline
	isInGrace, isDue := t.Sessions.IsInGrace(host), time.Now().After(deadline)
	t.Files.Suspend(entry)
	isOpen := isInGrace || t.opens.HasWriteOpen(host, file)
	isStalled := isInGrace || isOpen && isDue && (t.getHost(host).hasDelayedFlush() || !t.ProbeClient(host, file))
	t.Files.Resume(entry)
	if isStalled {
		guard.Deadline = time.Now().Add(flushbarrier.WriteBackTimeout)
	}
	return isOpen && !isDue || guard.Deadline.After(deadline)
}

// RemoveGuard ends the guard against host, if there is one.
func (t *Tracker) RemoveGuard(entry *filestate.Entry, host clientstate.Key) {
	if entry.Barrier.Guards[host] != nil {
		delete(entry.Barrier.Guards, host)
		t.Records.DeleteGuard(entry.File.ID, host)
		entry.WakeWaiters()
	}
}

// AdmitWriter ends the wait of client for the guards, because it appends or has an exclusive lock.
func (t *Tracker) AdmitWriter(entry *filestate.Entry, client clientstate.Key) {
	for host, guard := range entry.Barrier.Guards {
		if index := slices.Index(guard.Waiters, client); index >= 0 {
			guard.Waiters = slices.Delete(guard.Waiters, index, index+1)
			t.Records.StoreGuard(entry.File.ID, host, guard)
			entry.WakeWaiters()
		}
	}
}

// RecordChange precedes the save of a change by client of the bytes from startOffset up to endOffset.
func (t *Tracker) RecordChange(entry *filestate.Entry, client clientstate.Key, startOffset, endOffset uint64) {
	for host, guard := range entry.Barrier.Guards {
		// The change of a waiter began before the guard, and so before the end of the killed write.
		if host != client && startOffset < endOffset && !slices.Contains(guard.Waiters, client) {
			guard.Changed = guard.Changed.AddRange(object.Range{Offset: startOffset, Length: endOffset - startOffset}).GetSuperset()
			t.Records.StoreGuard(entry.File.ID, host, guard)
		}
	}
}
