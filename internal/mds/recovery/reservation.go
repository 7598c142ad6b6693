package recovery

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
)

// maxReservedDuration keeps a writer that saves nothing from starving the others. One
// with Intent.UsesWriteBack then gets a longer grant, and any other loses its reservation.
const maxReservedDuration = 20 * time.Second

// reservation is the part of Record.InterruptedWriter's claim that is not stored.
type reservation struct {
	// deadline ends the wait for the writer's request.
	deadline time.Time
	// grantTime is the time of the latest reserved grant, and usedDuration the time that
	// the reserved grants before it took. A commit or any other grant clears both.
	grantTime    time.Time
	usedDuration time.Duration
	// willRepeat means that the writer has said that it still has its unfinished writes,
	// and that a pending append is one of them.
	willRepeat bool
}

// ReturnUnfinished is ReturnIntent for a client that still has unsaved writes, and asks
// for the next grant. That is no evidence: it repeats those writes on every mirror.
func (q *grantQueue) ReturnUnfinished(client clientstate.Key) {
	if !q.IsHeldBy(client) {
		return
	}
	if q.reserveGrantForRepetition(client); q.InterruptedWriter == client {
		q.reservation.willRepeat = true
		q.setWriterExpectedBack(true)
		q.ReturnIntent(client)
	} else {
		// The next writer needs a size that covers whatever part of them has landed.
		q.AbandonIntent(client)
	}
}

// RecordCommit records that the holder has saved data up to the offset end, so it may reserve further grants.
func (q *grantQueue) RecordCommit(end uint64) {
	q.reservation, q.damagedWrites = reservation{}, damagedWrites{}
	// Without a layout, the holder needs a grant for any writes that this commit does not cover.
	if q.holder.hasLayout() {
		q.unsavedReclaimer = 0
	}
	// A revoked holder's commit can arrive between its fence and the choice of the source.
	q.round.recordedSize = max(q.round.recordedSize, end)
	if q.hasPendingAppend() && end > q.PendingAppend.Offset {
		q.tail.clearPendingAppend()
	}
}

func (q *grantQueue) setWriterExpectedBack(isExpected bool) {
	if q.isWriterExpectedBack != isExpected {
		q.isWriterExpectedBack = isExpected
		q.markChanged()
	}
}

// ReleaseReservation gives up the next grant if it is reserved for client.
func (q *grantQueue) ReleaseReservation(client clientstate.Key) {
	if q.InterruptedWriter == client {
		q.setWriterExpectedBack(false)
	}
	q.endReservation(client)
}

// endReservation is ReleaseReservation for a client that may still return with its unfinished writes.
func (q *grantQueue) endReservation(client clientstate.Key) {
	switch {
	case q.InterruptedWriter == 0 || q.InterruptedWriter != client:
	case q.IsUnverified && q.Evidence == 0 && !q.HasIntent():
		// Plan ends it, after the verification that recovers the size.
		q.reservation.deadline, q.unsavedReclaimer = q.environment.Now(), 0
	case q.HasIntent():
		q.cancelReservation()
	default:
		q.expireReservation()
	}
}

// reserveNextGrant lets an interrupted writer finish before any other writer or a
// truncate. After one of those it would have to discard its writes.
func (q *grantQueue) reserveNextGrant(client clientstate.Key) {
	if client != ServerWriter && q.reservation.usedDuration < maxReservedDuration {
		q.InterruptedWriter, q.AbsentWriter = client, AbsentWriter{}
		q.isWriterExpectedBack = q.isWriterExpectedBack || q.unsavedReclaimer == client
		q.markChanged()
	}
}

// reserveGrantForRepetition is reserveNextGrant for a holder that will repeat its unfinished writes. It keeps the AbsentWriter.
func (q *grantQueue) reserveGrantForRepetition(client clientstate.Key) {
	absent := q.AbsentWriter
	if q.reserveNextGrant(client); q.InterruptedWriter == client {
		// The next grant's commits cover the unfinished writes, but those may extend the file before that.
		q.AbsentWriter = absent
		q.RecordChangedRange(absent.Size, absent.Size+1)
	}
}

// cancelReservation ends a reservation without its grant, so no commit will cover the unfinished writes.
func (q *grantQueue) cancelReservation() {
	if q.InterruptedWriter != q.AbsentWriter.Client {
		q.AbsentWriter = AbsentWriter{}
	}
	q.clearReservation()
}

// expireReservation is cancelReservation after the timeout. A writer that still has its unfinished writes becomes
// the AbsentWriter. Its ChangedRanges start empty, because the reservation has excluded every other writer.
func (q *grantQueue) expireReservation() {
	client := q.InterruptedWriter
	isExpectedBack := q.isWriterExpectedBack
	q.cancelReservation()
	// Length may include a torn append, whose removal would leave the file shorter than AbsentWriter.Size.
	if isExpectedBack && q.AbsentWriter.Client == 0 && !q.hasPendingAppend() {
		q.earlierAbsentWriter = earlierAbsentWriter{}
		q.AbsentWriter = q.newAbsentWriter(client, max(q.Length, q.round.recordedSize))
	}
}

func (q *grantQueue) clearReservation() {
	q.InterruptedWriter = 0
	q.reservation.willRepeat, q.isWriterExpectedBack = false, false
	q.reservation.deadline = time.Time{}
	q.markChanged()
}

func (q *grantQueue) hasNextGrant(client clientstate.Key) bool {
	if q.InterruptedWriter != 0 {
		return q.InterruptedWriter == client
	}
	return q.isNextWaiter(client)
}

// consumeReservation accounts for a grant to client. One grant counts for at most
// Timing.ReservationTimeout, because a longer wait is an outage and not the writer's fault.
func (q *grantQueue) consumeReservation(intent Intent) {
	if q.InterruptedWriter != intent.Client {
		q.reservation = reservation{}
	} else {
		now := q.environment.Now()
		if previous := q.reservation.grantTime; !previous.IsZero() {
			q.reservation.usedDuration += min(now.Sub(previous), q.timing.ReservationTimeout)
		}
		q.reservation.grantTime = now
		q.recordHandover(intent.Client)
	}
	if intent.UsesWriteBack && q.reservation.usedDuration >= maxReservedDuration {
		// This client reaches every mirror that the server does, so either no writer could save
		// anything or recalls cancel its slow writes. Another client's grant would discard them.
		q.reservation.usedDuration = 0
		q.ExtendHold(maxReservedDuration)
	}
	q.activityExtension = 0
	q.clearReservation()
}

// isReservationUnclaimed reports whether the timeout runs for an interrupted writer that has
// not asked for its grant. It starts when another request waits. The reservation field is not stored,
// so while it is set the timeout runs without a waiter, which keeps the file in memory.
func (q *grantQueue) isReservationUnclaimed() bool {
	isTimed := len(q.waiters) > 0 || q.reservation != reservation{}
	return isTimed && q.InterruptedWriter != 0 && !q.HasIntent() && !slices.Contains(q.waiters, q.InterruptedWriter)
}

// minForwardedRecallTimeout exceeds the 2.5 s in which a Go client leaves a silent forwarder or follower.
const minForwardedRecallTimeout = 3 * time.Second

// getRecallTimeout keeps the failure of a forwarding server from costing the holder its unsaved writes.
func (q *grantQueue) getRecallTimeout() time.Duration {
	if q.timing.RecallTimeout < minForwardedRecallTimeout && q.Intent.UsesWriteBack && q.timing.IsForwarded(q.Intent.Client) {
		return minForwardedRecallTimeout
	}
	return q.timing.RecallTimeout
}

// RecordUnsavedWrites records that client, which is reclaiming, still has writes to the file that it has not saved.
func (q *grantQueue) RecordUnsavedWrites(client clientstate.Key) {
	if q.IsHeldBy(client) {
		q.unsavedReclaimer = client
	}
	// A file without an intent does not stay in memory, so this statement must be in its record.
	if q.InterruptedWriter == client {
		q.setWriterExpectedBack(true)
	}
}

// WithdrawUnsavedWrites undoes RecordUnsavedWrites for a client that has saved its writes without another grant.
func (q *grantQueue) WithdrawUnsavedWrites(client clientstate.Key) {
	if q.unsavedReclaimer == client {
		q.unsavedReclaimer = 0
	}
	if q.InterruptedWriter == client {
		q.setWriterExpectedBack(false)
		if deadline := q.environment.Now().Add(q.getReservationTimeout()); deadline.Before(q.reservation.deadline) {
			q.reservation.deadline = deadline
		}
	}
}

// getReservationTimeout gives a writer that is known to have unsaved writes as long as if it had kept its layout.
func (q *grantQueue) getReservationTimeout() time.Duration {
	if q.isWriterExpectedBack {
		return max(q.timing.ReservationTimeout, q.timing.RecallTimeout)
	}
	return q.timing.ReservationTimeout
}

// extendByReplyDelay starts a timeout again while client waits for a withheld reply. It returns
// its layout only after the reply to its commit, and asks for the next only after that to its return.
func (q *grantQueue) extendByReplyDelay(deadline time.Time, client clientstate.Key, timeout time.Duration) time.Time {
	if extended := q.timing.GetReplyDelayTime(client).Add(timeout); extended.After(deadline) {
		return extended
	}
	return deadline
}

// maxActivityExtension keeps a client that can send but not receive from blocking a file for its whole lease.
const maxActivityExtension = 20 * time.Second

// minLateHandoverExtension is the extension from which a handover counts as late.
const minLateHandoverExtension = 5 * time.Second

// extendByActivity starts a timeout again at each message from client, which is then slow and has not failed.
// The limit starts again at each of its late handovers, which show that it receives, and is working through a backlog of files.
func (q *grantQueue) extendByActivity(deadline time.Time, client clientstate.Key, timeout time.Duration) time.Time {
	extension := max(0, q.timing.GetReceiveTime(client).Add(timeout).Sub(deadline))
	backlogExtension := q.timing.GetLateHandoverTime(client).Add(maxActivityExtension).Sub(deadline)
	extension = min(extension, max(0, maxActivityExtension-q.activityExtension, backlogExtension))
	q.activityExtension += extension
	return deadline.Add(extension)
}

// recordHandover follows the return of a layout, or a reserved grant. A prompt one extends no timeout
// of another file, because a client without a backlog has no reason to be late there.
func (q *grantQueue) recordHandover(client clientstate.Key) {
	if q.activityExtension >= minLateHandoverExtension {
		q.timing.RecordLateHandover(client)
	}
}

// updateReservationDeadline returns the time at which an unclaimed reservation expires.
func (q *grantQueue) updateReservationDeadline(now time.Time) time.Time {
	deadline := cmp.Or(q.reservation.deadline, now.Add(q.getReservationTimeout()))
	deadline = q.extendByReplyDelay(deadline, q.InterruptedWriter, q.getReservationTimeout())
	if q.isWriterExpectedBack {
		deadline = q.extendByActivity(deadline, q.InterruptedWriter, q.getReservationTimeout())
	}
	// A writer in grace may not have found the new leader yet, so its timeout has not started.
	if !q.timing.IsInGrace(q.InterruptedWriter) {
		q.reservation.deadline = deadline
	}
	return deadline
}

// RecordRefusal records that client was refused a grant permanently, and so discards its unfinished writes.
func (q *grantQueue) RecordRefusal(client clientstate.Key) {
	if q.InterruptedWriter == client {
		q.reservation.willRepeat, q.unsavedReclaimer = false, 0
		q.setWriterExpectedBack(false)
		q.round.notBefore = time.Time{}
	}
}
