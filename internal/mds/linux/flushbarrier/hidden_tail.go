package flushbarrier

import (
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/coverage"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// queuedWriteTimeout exceeds the time between two WRITEs that a running host has queued for the metadata server.
const queuedWriteTimeout = 2 * time.Second

// HiddenTail is the end of a file that Linux hosts are flushing through the metadata server. The WRITEs of a flush
// arrive in any order, so other clients get the size up to the first hole. Its zero value hides nothing.
//
// Invariant: no synced write is hidden. A reply that makes a write beyond a hole synced follows a HoleWait.
type HiddenTail struct {
	content coverage.Tracker
	// flushes has an entry for each host with an unstable WRITE since its last COMMIT.
	flushes []tailFlush
	// retryDeadline is the time by which Linux repeats the latest WRITE that was told to retry.
	retryDeadline time.Time
	// delayedWrites lists the WRITEs that were told to retry, and have no other result yet.
	delayedWrites []delayedWrite
	// expiryTime ends the hiding if no COMMIT comes.
	expiryTime time.Time
}

type delayedWrite struct {
	writer clientstate.Key
	offset uint64
}

type tailFlush struct {
	writer    clientstate.Key
	endOffset uint64
}

// IsActive reports whether a flush awaits its COMMIT.
func (t *HiddenTail) IsActive() bool { return len(t.flushes) > 0 }

// HasHoles reports whether a part of the file is hidden.
func (t *HiddenTail) HasHoles() bool { return t.content.GetContiguousLength() < t.content.GetLength() }

// IsBeyondEnd reports whether a WRITE at offset would leave a new hole in an active tail.
func (t *HiddenTail) IsBeyondEnd(offset uint64) bool {
	return t.IsActive() && offset > t.content.GetLength()
}

// GetExpiryTime returns the time from which the missing WRITEs count as lost.
func (t *HiddenTail) GetExpiryTime() time.Time { return t.expiryTime }

// PostponeExpiry keeps the holes hidden for as long as a WRITE that was told to retry is expected.
func (t *HiddenTail) PostponeExpiry() {
	if t.retryDeadline.After(t.expiryTime) {
		t.expiryTime = t.retryDeadline
	}
}

// RecordWrite precedes the update of size for a WRITE of client from offset to endOffset.
func (t *HiddenTail) RecordWrite(now time.Time, client clientstate.Key, size, offset, endOffset uint64, isUnstable bool) {
	if !t.IsActive() {
		if !isUnstable {
			return
		}
		t.content.AddRange(0, size)
	}
	t.content.AddRange(offset, endOffset)
	if isUnstable {
		flush := tailFlush{client, max(endOffset, t.GetFlushEnd(client))}
		t.flushes = append(slices.DeleteFunc(t.flushes, func(old tailFlush) bool { return old.writer == client }), flush)
		t.expiryTime = now.Add(WriteBackTimeout)
	}
}

// RecordDelayedWrite records that the WRITE of client at offset was told to retry.
func (t *HiddenTail) RecordDelayedWrite(now time.Time, client clientstate.Key, offset uint64) {
	t.RecordAnsweredWrite(now, client, offset)
	t.delayedWrites, t.retryDeadline = append(t.delayedWrites, delayedWrite{client, offset}), now.Add(retryTimeout)
}

// RecordAnsweredWrite records that the WRITE of client at offset has succeeded or failed. After its backoff, a delayed
// WRITE waits in the host behind all later ones. So it is still expected for as long as that host keeps writing.
func (t *HiddenTail) RecordAnsweredWrite(now time.Time, client clientstate.Key, offset uint64) {
	t.delayedWrites = slices.DeleteFunc(t.delayedWrites, func(write delayedWrite) bool {
		return write == delayedWrite{client, offset} || now.After(t.retryDeadline)
	})
	if slices.ContainsFunc(t.delayedWrites, func(write delayedWrite) bool { return write.writer == client }) {
		t.retryDeadline = now.Add(retryTimeout)
	}
}

// GetFlushEnd returns the highest end offset of the WRITEs of client that await a COMMIT, or 0.
func (t *HiddenTail) GetFlushEnd(client clientstate.Key) uint64 {
	for _, flush := range t.flushes {
		if flush.writer == client {
			return flush.endOffset
		}
	}
	return 0
}

// ListWriters returns the hosts whose flushes await a COMMIT.
func (t *HiddenTail) ListWriters() (writers []clientstate.Key) {
	for _, flush := range t.flushes {
		writers = append(writers, flush.writer)
	}
	return writers
}

// RevealPrefix records that the holes below endOffset are those of a sparse file.
func (t *HiddenTail) RevealPrefix(endOffset uint64) { t.content.AddRange(0, endOffset) }

// RecordCommit follows the HoleWait of a COMMIT that covers the WRITEs of client up to endOffset.
func (t *HiddenTail) RecordCommit(client clientstate.Key, endOffset uint64) {
	t.flushes = slices.DeleteFunc(t.flushes, func(flush tailFlush) bool { return flush == tailFlush{client, endOffset} })
	if !t.IsActive() {
		t.content = coverage.Tracker{}
	}
}

// LimitSize returns the part of size that client may learn.
func (t *HiddenTail) LimitSize(client clientstate.Key, size uint64) uint64 {
	if !t.HasHoles() {
		return size
	}
	return min(size, max(t.content.GetContiguousLength(), t.GetFlushEnd(client)))
}

// HoleWait waits for the WRITEs that hosts have queued for the holes below EndOffset.
type HoleWait struct {
	EndOffset    uint64
	missingBytes uint64
	deadline     time.Time
	// overtakingWriteCount is the number of WRITEs of a Backlog since the latest WRITE for a hole.
	overtakingWriteCount uint64
	finishedCountByHost  map[clientstate.Key]uint64
	stallDurationByHost  map[clientstate.Key]time.Duration
}

// ObserveStalls precedes IsOver, for each host that is flushing the file. It extends the timeout
// by the growth of totalDuration, the sum of that host's stalls, since the previous call.
func (w *HoleWait) ObserveStalls(now time.Time, host clientstate.Key, totalDuration time.Duration) {
	if w.stallDurationByHost == nil {
		w.stallDurationByHost = map[clientstate.Key]time.Duration{}
	}
	previousDuration, isKnown := w.stallDurationByHost[host]
	if w.deadline = w.deadline.Add(max(0, totalDuration-previousDuration)); !isKnown || w.deadline.Sub(now) > queuedWriteTimeout {
		w.deadline = now.Add(queuedWriteTimeout)
	}
	w.stallDurationByHost[host] = totalDuration
}

// HasHoles reports whether holes remained at the latest call of IsOver.
func (w *HoleWait) HasHoles() bool { return w.missingBytes > 0 }

// IsOver reports whether the holes in tail are filled, or no WRITE is expected for them.
// hasPendingWrite means that a WRITE below EndOffset has arrived, and has no result yet.
func (w *HoleWait) IsOver(now time.Time, tail *HiddenTail, hasPendingWrite bool) bool {
	if missingBytes := tail.content.CountMissing(w.EndOffset); missingBytes != w.missingBytes || hasPendingWrite {
		w.missingBytes, w.deadline, w.overtakingWriteCount = missingBytes, now.Add(queuedWriteTimeout), 0
	}
	return !w.HasHoles() || now.After(w.deadline) && now.After(tail.retryDeadline)
}

// HasHoleIn reports whether a byte from offset up to endOffset is in a hole.
func (t *HiddenTail) HasHoleIn(offset, endOffset uint64) bool {
	return t.content.CountMissing(endOffset) > t.content.CountMissing(offset)
}

// CodeXDR implements xdr.Value. A decoded tail has a single hole, which ends before its last byte, and needs RenewExpiry.
func (t *HiddenTail) CodeXDR(c *xdr.Codec) {
	visibleLength, length := t.content.GetContiguousLength(), t.content.GetLength()
	xdr.Uint64(c, &visibleLength)
	xdr.Uint64(c, &length)
	xdr.SliceFunc(c, &t.flushes, math.MaxInt32, func(c *xdr.Codec, flush *tailFlush) {
		xdr.Uint64(c, &flush.writer)
		xdr.Uint64(c, &flush.endOffset)
	})
	if c.IsDecoding() {
		t.content.AddRange(0, visibleLength)
		t.content.AddRange(length-1, length)
	}
}

// RenewExpiry gives the writers time to continue their flushes after a restart.
func (t *HiddenTail) RenewExpiry(now time.Time) { t.expiryTime = now.Add(WriteBackTimeout) }
