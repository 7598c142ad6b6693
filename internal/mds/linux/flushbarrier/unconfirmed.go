package flushbarrier

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// Linux reports no WRITE that is canceled before it is sent. A recall of a used layout therefore
// leaves an unconfirmed mark. A reclaim discards every layout of a host, and an exiting process
// skips its flush meanwhile. Marks on all those files would stop every reader after a restart,
// so a reclaim delays only the changes that a late write-back could undo.

// flushEndTimeout exceeds the time from the return of a layout to the next request of a call whose flush the recall has canceled.
const flushEndTimeout = 2 * time.Second

// AddUnconfirmedMark is AddMark for a recall that has left no sign of an interrupted flush.
func (b *Barrier) AddUnconfirmedMark(now time.Time, client clientstate.Key) (mark *Mark, isNew bool) {
	previous := b.Marks[client]
	isUnconfirmed := previous == nil || previous.IsUnconfirmed()
	mark, isNew = b.AddMark(now, client, nil)
	if isUnconfirmed {
		mark.recallTime = now
	}
	return mark, isNew
}

// IsUnconfirmed reports whether nothing but recalls suggests that a flush was interrupted.
func (m *Mark) IsUnconfirmed() bool { return !m.recallTime.IsZero() }

// RecordRefusedChange records that a truncate of client, or a change of the mtime, was told to retry.
func (b *Barrier) RecordRefusedChange(now time.Time, client clientstate.Key) {
	if b.changeRefusalTimes == nil {
		b.changeRefusalTimes = map[clientstate.Key]time.Time{}
	}
	b.changeRefusalTimes[client] = now
}

// IsFlushedByChange reports whether a truncate of client, or a change of the mtime, that arrives now ends its mark.
// Linux flushes the whole file before the first attempt, so that holds unless the recall has canceled this very flush.
func (b *Barrier) IsFlushedByChange(now time.Time, client clientstate.Key) bool {
	mark := b.Marks[client]
	if mark == nil || !mark.IsUnconfirmed() || now.Sub(b.changeRefusalTimes[client]) < retryTimeout {
		return false
	}
	if !mark.firstRequestTime.IsZero() {
		now = mark.firstRequestTime
	}
	return now.Sub(mark.recallTime) >= flushEndTimeout
}

// RecordReclaimedOpen records that client has reclaimed an open for writing.
func (b *Barrier) RecordReclaimedOpen(now time.Time, client clientstate.Key) {
	if b.reclaimers == nil {
		b.reclaimers = map[clientstate.Key]time.Time{}
	}
	b.reclaimers[client] = now
}

// HasReclaimDelayElapsed reports whether the latest reclaim of client is at least WriteBackTimeout old.
func (b *Barrier) HasReclaimDelayElapsed(now time.Time, client clientstate.Key) bool {
	return now.Sub(b.reclaimers[client]) >= WriteBackTimeout
}

// EndReclaimDelay undoes RecordReclaimedOpen, and reports whether there was anything to undo.
func (b *Barrier) EndReclaimDelay(client clientstate.Key) bool {
	_, wasDelaying := b.reclaimers[client]
	delete(b.reclaimers, client)
	return wasDelaying
}

// IsBlockingChanges is IsBlocking for a write or a truncate. holder has the file's write intent, or is zero.
// Among several hosts that have reclaimed an open, only holder had a layout, so the others wait for it alone.
func (b *Barrier) IsBlockingChanges(client, holder clientstate.Key) bool {
	switch {
	case len(b.Marks) > 0:
		return b.hasEarlierMark(client)
	case !b.reclaimers[client].IsZero():
		return holder != client && !b.reclaimers[holder].IsZero()
	}
	return len(b.reclaimers) > 0
}
