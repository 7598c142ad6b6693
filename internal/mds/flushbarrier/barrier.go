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
	// writeBackTimeout exceeds two write-back periods, each the sum of Linux's default dirty_expire_centisecs
	// and dirty_writeback_centisecs. On 6.1 the first pass starts at the last page of the interrupted flush.
	writeBackTimeout = 80 * time.Second
	// retryTimeout exceeds the longest interval at which Linux repeats a delayed request.
	retryTimeout = 20 * time.Second
	// requestTimeout exceeds the time from a request for a layout to its refusal or its first write.
	requestTimeout = 5 * time.Second
	// maxWriteBackDuration ends the mark of a writer that never pauses, this long after its deadline.
	maxWriteBackDuration = time.Minute
	// maxBlockedDuration ends a mark, this long after its deadline, although its host's write-back
	// is blocked on another file. Two hosts can otherwise wait for each other's marks forever.
	maxBlockedDuration = 10 * time.Minute
	// quotaAllowanceBytes is the growth beyond its quota that a marked file is allowed.
	quotaAllowanceBytes = 1 << 30
)

// Mark says that a Linux host may hold pages of an interrupted flush.
type Mark struct {
	// Suspect is the grant that ended without a report from its holder, until its mirrors have been
	// asked about an interruption. A mark is durable exactly if Suspect is nil.
	Suspect *Grant
	// IsWriterLost means that the host's lease has ended.
	IsWriterLost bool
	// deadline is the time by which the host has started its write-back.
	deadline time.Time
	// requestTime is the start of the latest write request, whose data the mirrors may not have seen yet.
	requestTime time.Time
	// sizeLimit is the file size at which the quota applies again, or zero before the quota is reached.
	sizeLimit uint64
}

func (m *Mark) extendDeadline(deadline time.Time) {
	if deadline.After(m.deadline) {
		m.deadline = deadline
	}
}

// IsDue reports whether a running host has started its write-back.
func (m *Mark) IsDue(now time.Time) bool { return !now.Before(m.deadline) }

// IsExpired reports whether a running host has finished its write-back. mirrors
// describes its current grant, and is empty if it has none.
//
// delayTime is when a flush of the host was last told to retry, for any file. One thread writes back
// all files of a mount, so after that retry this file can still need a whole write-back period.
func (m *Mark) IsExpired(now, delayTime time.Time, mirrors Mirrors) bool {
	if now.Sub(delayTime) < retryTimeout+writeBackTimeout/2 && now.Sub(m.deadline) < maxBlockedDuration {
		return false
	}
	isIdle := mirrors.isIdle() && now.Sub(m.requestTime) >= requestTimeout
	return m.IsDue(now) && !mirrors.hasFailure() && (isIdle || now.Sub(m.deadline) >= maxWriteBackDuration)
}

// IsExemptFromQuota reports whether the writer of a file of size bytes may write although its quota is
// reached. close may have succeeded already, so a refusal would lose the data without an error.
func (m *Mark) IsExemptFromQuota(size uint64) bool {
	if m.sizeLimit == 0 {
		m.sizeLimit = size + quotaAllowanceBytes
	}
	return size < m.sizeLimit
}

// Barrier holds the marks of one file. Its zero value has none.
type Barrier struct {
	Marks map[clientstate.Key]*Mark
	// hasRefusedChange means that a current mark has delayed a write or a truncate.
	hasRefusedChange bool
	// hasStarvedChange means that an earlier mark did, and that no queued change has succeeded since.
	hasStarvedChange bool
}

// AddMark records that a flush of client was interrupted or, if suspect is not nil, that it may have been.
// isNew reports whether client had no mark, and isConfirmed whether the mark must now become durable.
func (b *Barrier) AddMark(now time.Time, client clientstate.Key, suspect *Grant) (mark *Mark, isNew, isConfirmed bool) {
	mark = b.Marks[client]
	if isNew = mark == nil; isNew {
		mark = &Mark{}
		if b.Marks == nil {
			b.Marks = map[clientstate.Key]*Mark{}
		}
		b.Marks[client] = mark
	}
	if mark.Suspect != nil && suspect != nil && mark.Suspect.Epoch != suspect.Epoch {
		suspect = nil // The earlier grant would never be examined.
	}
	if isNew || mark.Suspect != nil {
		mark.Suspect = suspect
		isConfirmed = suspect == nil
	}
	mark.extendDeadline(now.Add(writeBackTimeout))
	return mark, isNew, isConfirmed
}

// RemoveMark ends the mark of client.
func (b *Barrier) RemoveMark(client clientstate.Key) {
	delete(b.Marks, client)
	b.hasStarvedChange = b.hasStarvedChange || b.hasRefusedChange
	b.hasRefusedChange = false
}

// RecordClose records that a marked writer has closed the file, so it starves nobody.
func (b *Barrier) RecordClose() {
	b.hasRefusedChange = false
	b.hasStarvedChange = false
}

// RecordWriteRequest records that client asks for a layout, or writes through the metadata server.
func (b *Barrier) RecordWriteRequest(now time.Time, client clientstate.Key) {
	if mark := b.Marks[client]; mark != nil {
		mark.requestTime = now
	}
}

// PostponeMark keeps the mark of a client that cannot write now, until it has had time to try again.
func (b *Barrier) PostponeMark(now time.Time, client clientstate.Key) {
	if mark := b.Marks[client]; mark != nil {
		mark.extendDeadline(now.Add(retryTimeout))
	}
}

// IsBlocking reports whether a request of client must wait. A marked client does not,
// because it needs attributes and a layout for its write-back.
func (b *Barrier) IsBlocking(client clientstate.Key) bool {
	return len(b.Marks) > 0 && b.Marks[client] == nil
}

// AdmitQueuedChange reports whether a write or a truncate of client that was queued before
// the current marks may proceed. Its own recall has usually caused them.
//
// A writer that never pauses is interrupted by every recall, so a change waits for one
// mark only. It began before the interrupted call returned, so either order is valid.
func (b *Barrier) AdmitQueuedChange(client clientstate.Key) bool {
	if b.IsBlocking(client) && !b.hasStarvedChange {
		b.hasRefusedChange = true
		return false
	}
	return true
}

// RecordChange records that a write grant or a truncate of client has succeeded.
func (b *Barrier) RecordChange(client clientstate.Key) {
	if b.Marks[client] == nil {
		b.hasStarvedChange = false
	}
}
