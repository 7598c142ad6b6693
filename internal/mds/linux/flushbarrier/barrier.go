// Package flushbarrier decides, without I/O, when requests wait for the unsaved pages of a Linux host.
//
// Linux flushes a file once in close and before a truncate. If a data server error or a
// recall interrupts that flush, the pages become dirty again and the call succeeds. They are
// written by the next periodic write-back, which no server can trigger. Meanwhile other hosts
// would read older data, and the late write would undo their writes and any truncate.
// So such a file gets a Mark, and those requests wait. See journal/linux-close.md.
package flushbarrier

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

const (
	// maxWriteBackDuration ends the mark of a writer that never pauses, this long after its deadline.
	maxWriteBackDuration = time.Minute
	// quotaAllowanceBytes is the growth beyond its quota that a marked file is allowed.
	quotaAllowanceBytes = 1 << 30
)

// Mark says that a Linux host may hold pages of an interrupted flush.
type Mark struct {
	timer
	// Suspect is the grant that ended without a report from its holder, until its mirrors have been
	// asked about an interruption. A mark is durable exactly if Suspect is nil.
	Suspect *Grant
	// IsWriterLost means that the host's lease has ended.
	IsWriterLost bool
	// DirtyRange is nil unless the offsets of dirty pages are known. It is not durable.
	DirtyRange *DirtyRange
	// CauseTime precedes every interruption that the server itself can have caused, as by a recall.
	CauseTime time.Time
	// inheritedGrant is the indirect grant of an earlier term, which the host uses until its reclaim.
	inheritedGrant *IndirectGrant
	// startTime orders the marks of a file.
	startTime time.Time
	// recallTime is the time of the latest recall of an unconfirmed mark, and otherwise zero.
	recallTime time.Time
	// firstRequestTime is the start of the first write request since the latest interruption, or zero.
	firstRequestTime time.Time
	// requestTime is the start of the latest write request, whose data the mirrors may not have seen yet.
	requestTime  time.Time
	lockAttempts lockAttempts
	// sizeLimit is the file size at which the quota applies again, or zero before the quota is reached.
	sizeLimit uint64
}

// IsExpired reports whether a running host has finished its write-back. mirrors
// describes its current grant, and is empty if it has none.
func (m *Mark) IsExpired(now time.Time, mirrors Mirrors) bool {
	isIdle := mirrors.isIdle() && now.Sub(m.requestTime) >= requestTimeout
	return m.IsDue(now) && !mirrors.HasFailure() && (isIdle || now.Sub(m.deadline) >= maxWriteBackDuration)
}

// IsExemptFromQuota reports whether the writer of a file of size bytes may write although its quota is
// reached. close may have succeeded already, so a refusal would lose the data without an error.
func (m *Mark) IsExemptFromQuota(size uint64) bool {
	if m.sizeLimit == 0 {
		m.sizeLimit = size + quotaAllowanceBytes
	}
	return size < m.sizeLimit
}

// Extension is a write through the metadata server, by which Client has given a file Size.
type Extension struct {
	Client clientstate.Key
	Size   uint64
}

// Barrier holds the marks of one file. Its zero value has none.
type Barrier struct {
	Marks map[clientstate.Key]*Mark
	// IndirectGrants has the grant of each host with an indirect layout.
	IndirectGrants map[clientstate.Key]*IndirectGrant
	LastExtension  Extension
	Guards         map[clientstate.Key]*Guard
	Repetitions    map[clientstate.Key]*Repetition
	// HasUncommittedFlush means that the mirrors may hold growth from an interrupted flush, which the size does not cover yet.
	HasUncommittedFlush bool
	// reclaimers holds the time of each host's latest reclaim that still delays changes.
	reclaimers         map[clientstate.Key]time.Time
	changeRefusalTimes map[clientstate.Key]time.Time
}

// AddMark records that a flush of client was interrupted or, if suspect is not nil, that it may have been.
// isNew reports whether client had no mark.
func (b *Barrier) AddMark(now time.Time, client clientstate.Key, suspect *Grant) (mark *Mark, isNew bool) {
	mark = b.Marks[client]
	if isNew = mark == nil; isNew {
		mark = b.createMark(client, now)
	}
	if mark.Suspect != nil && suspect != nil && mark.Suspect.Epoch != suspect.Epoch {
		suspect = nil // The earlier grant would never be examined.
	}
	if isNew || mark.Suspect != nil {
		mark.Suspect = suspect
	}
	mark.resetTimer(now)
	mark.lockAttempts = lockAttempts{}
	mark.recallTime = time.Time{}
	mark.firstRequestTime = time.Time{}
	return mark, isNew
}

// RecordReclaim is AddMark for a grant that client has discarded in a reclaim. The file's record can hold
// that grant through further restarts, which interrupt no flush under it and so do not reset the timer.
func (b *Barrier) RecordReclaim(now time.Time, client clientstate.Key, grant *Grant) (mark *Mark, isNew bool) {
	if mark = b.Marks[client]; mark == nil || mark.discardedEpoch != grant.Epoch {
		mark, isNew = b.AddMark(now, client, grant)
		mark.discardedEpoch = grant.Epoch
	}
	return mark, isNew
}

// RestoreMark adds the mark of client that an earlier term stored with checkpoint.
func (b *Barrier) RestoreMark(now time.Time, client clientstate.Key, checkpoint Checkpoint) *Mark {
	mark := b.createMark(client, now.Add(checkpoint.Remaining-WriteBackTimeout))
	mark.timer = timer{deadline: now.Add(checkpoint.Remaining), updateTime: now, isPaused: true, discardedEpoch: checkpoint.DiscardedEpoch, checkpoint: checkpoint}
	if checkpoint.HasDirtyPages {
		mark.RecordDirtyPages(now)
	}
	// The restart may have delayed a write-back that had started.
	b.PostponeMark(now, client)
	return mark
}

func (b *Barrier) createMark(client clientstate.Key, startTime time.Time) *Mark {
	if b.Marks == nil {
		b.Marks = map[clientstate.Key]*Mark{}
	}
	b.Marks[client] = &Mark{startTime: startTime, CauseTime: startTime}
	return b.Marks[client]
}

// RemoveMark records that client has no flush to repeat.
func (b *Barrier) RemoveMark(client clientstate.Key) {
	if mark := b.Marks[client]; mark != nil && mark.inheritedGrant != nil {
		mark.inheritedGrant.cancel()
	}
	delete(b.Marks, client)
}

// RecordWriteRequest records that client asks for a layout, or writes through the metadata server.
func (b *Barrier) RecordWriteRequest(now time.Time, client clientstate.Key) {
	if mark := b.Marks[client]; mark != nil {
		mark.requestTime = now
		if mark.firstRequestTime.IsZero() {
			mark.firstRequestTime = now
		}
	}
}

// PostponeMark keeps the mark of a client that cannot write now, until it has had time to try again.
func (b *Barrier) PostponeMark(now time.Time, client clientstate.Key) {
	if mark := b.Marks[client]; mark != nil {
		mark.extendDeadline(now.Add(retryTimeout))
	}
}

// IsBlocking reports whether a request of client for the attributes must wait for another host's mark.
func (b *Barrier) IsBlocking(client clientstate.Key) bool {
	return len(b.Marks) > 1 || len(b.Marks) == 1 && b.Marks[client] == nil
}

// hasEarlierMark reports whether a write of client must wait. Marked hosts write back in the order of their marks.
func (b *Barrier) hasEarlierMark(client clientstate.Key) bool {
	own := b.Marks[client]
	for writer, mark := range b.Marks {
		if own == nil || mark.startTime.Before(own.startTime) || mark.startTime.Equal(own.startTime) && writer < client {
			return true
		}
	}
	return false
}

// IsEndingBeforeRetry reports whether all marks are expected to end before Linux would
// repeat a request that is refused at refusalTime.
func (b *Barrier) IsEndingBeforeRetry(now, refusalTime time.Time) bool {
	for _, mark := range b.Marks {
		if mark.isPaused || mark.deadline.Sub(refusalTime) > retryTimeout || now.Sub(mark.deadline) > requestTimeout {
			return false
		}
	}
	return len(b.Marks) > 0
}
