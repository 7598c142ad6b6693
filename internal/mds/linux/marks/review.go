package marks

import (
	"math/rand/v2"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
)

const (
	// pollInterval separates the checks for the end of a mark.
	pollInterval = 250 * time.Millisecond
	// The queries about a suspect grant follow after one to two times suspectDelay, unless they are needed
	// sooner. After a restart, those about all open files would otherwise delay the clients.
	suspectDelay = 10 * time.Second
)

// watchMark reviews mark in the background until it ends.
func (t *Tracker) watchMark(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) {
	delay := suspectDelay + rand.N(suspectDelay)
	if mark.Suspect == nil {
		delay = 0
	}
	t.startReview(entry, delay, func() bool {
		t.reviewMark(entry, client, mark)
		return entry.Barrier.Marks[client] == mark
	})
}

// startReview calls review after delay, and again for as long as it returns true. entry stays in memory meanwhile.
func (t *Tracker) startReview(entry *filestate.Entry, delay time.Duration, review func() bool) {
	t.Files.Pin(entry)
	time.AfterFunc(delay, func() {
		select {
		case <-t.opensAttached:
		case <-t.ctx.Done():
			return
		}
		t.Files.Resume(entry)
		defer t.Files.Unlock(entry)
		for isPending := review(); isPending && t.SleepUnlocked(entry, pollInterval); {
			isPending = review()
		}
	})
}

// reviewMark removes mark if its writer has saved or lost its pages. It unlocks entry meanwhile.
func (t *Tracker) reviewMark(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) {
	if !t.ExamineSuspect(entry, client, mark) {
		return
	}
	file := entry.File.ID
	now := time.Now()
	isInGrace := t.Sessions.IsInGrace(client)
	mark.AdvanceTimer(now, isInGrace || t.getHost(client).hasDelayedFlush())
	t.storeMark(now, file, client, mark)
	if isInGrace {
		// The host has not reclaimed its opens.
		return
	}
	if t.hasSyncedAllPages(entry, client, mark) {
		t.finishMark(entry, client)
		return
	}
	isPending := mark.IsDue(now) && t.isWriteBackPending(entry, mark)
	hasTimedOut := isPending && mark.DirtyRange.HasTimedOut(now)
	isDue := mark.IsDue(now) && !isPending
	t.Files.Suspend(entry)
	isClosed := !t.opens.HasWriteOpen(client, file)
	isRunning := isDue && !isClosed && t.ProbeClient(client, file)
	t.Files.Resume(entry)
	isPollingLock := mark.IsPollingLock(now)
	var mirrors flushbarrier.Mirrors
	if grant := flushquery.FindLayoutGrant(entry, client); (isRunning || isPollingLock) && grant != nil {
		mirrors = t.Flushes.QueryFlush(entry, grant)
	}
	switch {
	case entry.Barrier.Marks[client] != mark:
	case isClosed:
		t.CloseMark(entry, client)
	case mark.HasExceededPauseLimit() || hasTimedOut:
		t.Records.RecordLoss(file)
		t.RemoveMark(entry, client)
	case isDue && !isRunning:
		// A host that resumes needs time to start its write-back.
		entry.Barrier.PostponeMark(time.Now(), client)
	case isRunning && mark.IsExpired(time.Now(), mirrors), isPollingLock && mark.IsFlushedByLockAttempts(time.Now(), mirrors):
		t.finishMark(entry, client)
	}
}

// finishMark removes the mark of a host that has no write to finish. A grant that is reserved for it would only delay the waiters.
func (t *Tracker) finishMark(entry *filestate.Entry, client clientstate.Key) {
	if layout := entry.Layouts[client]; layout == nil || !layout.HasWrite {
		entry.File.AbandonIntent(client)
	}
	entry.File.ReleaseReservation(client)
	t.Scheduler.Schedule(entry)
	t.RemoveMark(entry, client)
}

func (t *Tracker) RemoveMark(entry *filestate.Entry, client clientstate.Key) {
	if entry.Barrier.Marks[client].Suspect == nil {
		t.Records.DeleteMark(entry.File.ID, client)
	}
	entry.Barrier.RemoveMark(client)
	entry.WakeWaiters()
}

// CloseMark ends the mark of a client that has no open for writing. Each unsaved
// page references its open file, so Linux closes it only after the last write.
// The opens of a lost client end too, but after its record.
func (t *Tracker) CloseMark(entry *filestate.Entry, client clientstate.Key) {
	endReclaimDelay(entry, client)
	delete(entry.Barrier.Repetitions, client)
	t.RemoveGuard(entry, client)
	if mark := entry.Barrier.Marks[client]; mark != nil && !mark.IsWriterLost && t.Sessions.HasClient(client) {
		t.RemoveMark(entry, client)
	}
}

// ExpediteSuspect examines the suspect grant of client, if it has one, now. Once the
// file's record no longer holds that grant, a restart would lose the suspicion.
func (t *Tracker) ExpediteSuspect(entry *filestate.Entry, client clientstate.Key) {
	if mark := entry.Barrier.Marks[client]; mark != nil && mark.Suspect != nil {
		t.StartTask(entry, func() { t.ExamineSuspect(entry, client, mark) })
	}
}

// ExamineSuspect confirms or removes a mark whose grant is suspect, and ends the mark of a lost
// writer. It unlocks entry meanwhile, and reports whether mark remains.
func (t *Tracker) ExamineSuspect(entry *filestate.Entry, client clientstate.Key, mark *flushbarrier.Mark) bool {
	isCurrent := func() bool { return entry.Barrier.Marks[client] == mark && t.ctx.Err() == nil }
	if grant := mark.Suspect; grant != nil && isCurrent() {
		switch mirrors := t.Flushes.QueryFlush(entry, grant); {
		case !isCurrent() || mark.Suspect != grant:
		case mirrors.HasUnfinishedFlush():
			t.addMark(entry, client, nil)
		default:
			t.RemoveMark(entry, client)
		}
	}
	if isCurrent() && mark.Suspect == nil && (mark.IsWriterLost || !t.Sessions.HasClient(client)) {
		t.Records.RecordLoss(entry.File.ID)
		t.RemoveMark(entry, client)
	}
	return isCurrent()
}
