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
	// isReleased means that ReleaseReservation has set deadline, so the writer is not expected back.
	isReleased bool
}

// ReturnUnfinished is ReturnIntent for a client that still has unsaved writes, and asks
// for the next grant. That is no evidence: it repeats those writes on every mirror.
func (f *File) ReturnUnfinished(client clientstate.Key) {
	if !f.IsHeldBy(client) {
		return
	}
	if f.reserveGrantForRepetition(client); f.InterruptedWriter == client {
		f.reservation.willRepeat = true
		f.ReturnIntent(client)
	} else {
		// The next writer needs a size that covers whatever part of them has landed.
		f.AbandonIntent(client)
	}
}

// RecordCommit records that the holder has saved data up to the offset end, so it may reserve further grants.
func (f *File) RecordCommit(end uint64) {
	f.reservation, f.damagedWrites = reservation{}, damagedWrites{}
	// A revoked holder's commit can arrive between its fence and the choice of the source.
	f.round.recordedSize = max(f.round.recordedSize, end)
	if f.hasPendingAppend() && end > f.PendingAppend.Offset {
		f.clearPendingAppend()
	}
}

// ReleaseReservation gives up the next grant if it is reserved for client.
func (f *File) ReleaseReservation(client clientstate.Key) {
	switch {
	case f.InterruptedWriter == 0 || f.InterruptedWriter != client:
	case f.IsUnverified && f.Evidence == 0 && !f.HasIntent():
		// Plan ends it, after the verification that recovers the size.
		f.reservation.deadline, f.reservation.isReleased = f.environment.Now(), true
	default:
		f.cancelReservation()
	}
}

// reserveNextGrant lets an interrupted writer finish before any other writer or a
// truncate. After one of those it would have to discard its writes.
func (f *File) reserveNextGrant(client clientstate.Key) {
	if client != ServerWriter && f.reservation.usedDuration < maxReservedDuration {
		f.InterruptedWriter, f.AbsentWriter = client, AbsentWriter{}
		f.markChanged()
	}
}

// reserveGrantForRepetition is reserveNextGrant for a holder that will repeat its unfinished writes. It keeps the AbsentWriter.
func (f *File) reserveGrantForRepetition(client clientstate.Key) {
	absent := f.AbsentWriter
	if f.reserveNextGrant(client); f.InterruptedWriter == client {
		// The next grant's commits cover the unfinished writes, but those may extend the file before that.
		f.AbsentWriter = absent
		f.RecordChangedRange(absent.Size, absent.Size+1)
	}
}

// cancelReservation ends a reservation without its grant, so no commit will cover the unfinished writes.
func (f *File) cancelReservation() {
	if f.InterruptedWriter != f.AbsentWriter.Client {
		f.AbsentWriter = AbsentWriter{}
	}
	f.clearReservation()
}

// expireReservation is cancelReservation after the timeout. A writer that still has its unfinished writes becomes
// the AbsentWriter. Its ChangedRanges start empty, because the reservation has excluded every other writer.
func (f *File) expireReservation() {
	client := f.InterruptedWriter
	isExpectedBack := f.reservation.willRepeat && !f.reservation.isReleased
	f.cancelReservation()
	// Length may include a torn append, whose removal would leave the file shorter than AbsentWriter.Size.
	if isExpectedBack && f.AbsentWriter.Client == 0 && !f.hasPendingAppend() {
		f.earlierAbsentWriter = earlierAbsentWriter{}
		f.AbsentWriter = f.newAbsentWriter(client, max(f.Length, f.round.recordedSize))
	}
}

func (f *File) clearReservation() {
	f.InterruptedWriter = 0
	f.reservation.willRepeat, f.reservation.isReleased = false, false
	f.reservation.deadline = time.Time{}
	f.markChanged()
}

func (f *File) hasNextGrant(client clientstate.Key) bool {
	if f.InterruptedWriter != 0 {
		return f.InterruptedWriter == client
	}
	return f.isNextWaiter(client)
}

// consumeReservation accounts for a grant to client. One grant counts for at most
// Timing.ReservationTimeout, because a longer wait is an outage and not the writer's fault.
func (f *File) consumeReservation(intent Intent) {
	if f.InterruptedWriter != intent.Client {
		f.reservation = reservation{}
	} else {
		now := f.environment.Now()
		if previous := f.reservation.grantTime; !previous.IsZero() {
			f.reservation.usedDuration += min(now.Sub(previous), f.timing.ReservationTimeout)
		}
		f.reservation.grantTime = now
	}
	if intent.UsesWriteBack && f.reservation.usedDuration >= maxReservedDuration {
		// This client reaches every mirror that the server does, so either no writer could save
		// anything or recalls cancel its slow writes. Another client's grant would discard them.
		f.reservation.usedDuration = 0
		f.ExtendHold(maxReservedDuration)
	}
	f.activityExtension = 0
	f.clearReservation()
}

// isReservationUnclaimed reports whether the timeout runs for an interrupted writer that has
// not asked for its grant. It starts when another request waits. f.reservation is not stored,
// so while it is set the timeout runs without a waiter, which keeps the file in memory.
func (f *File) isReservationUnclaimed() bool {
	isTimed := len(f.waiters) > 0 || f.reservation != reservation{}
	return isTimed && f.InterruptedWriter != 0 && !f.HasIntent() && !slices.Contains(f.waiters, f.InterruptedWriter)
}

// minForwardedRecallTimeout exceeds the 2.5 s in which a Go client leaves a silent forwarder or follower.
const minForwardedRecallTimeout = 3 * time.Second

// getRecallTimeout keeps the failure of a forwarding server from costing the holder its unsaved writes.
func (f *File) getRecallTimeout() time.Duration {
	if f.timing.RecallTimeout < minForwardedRecallTimeout && f.Intent.UsesWriteBack && f.timing.IsForwarded(f.Intent.Client) {
		return minForwardedRecallTimeout
	}
	return f.timing.RecallTimeout
}

// getReservationTimeout gives a writer that is known to have unsaved writes as long as if it had kept its layout.
func (f *File) getReservationTimeout() time.Duration {
	if f.reservation.willRepeat {
		return max(f.timing.ReservationTimeout, f.timing.RecallTimeout)
	}
	return f.timing.ReservationTimeout
}

// extendByReplyDelay starts a timeout again while client waits for a withheld reply. It returns
// its layout only after the reply to its commit, and asks for the next only after that to its return.
func (f *File) extendByReplyDelay(deadline time.Time, client clientstate.Key, timeout time.Duration) time.Time {
	if extended := f.timing.GetReplyDelayTime(client).Add(timeout); extended.After(deadline) {
		return extended
	}
	return deadline
}

// maxActivityExtension keeps a client that can send but not receive from blocking a file for its whole lease.
const maxActivityExtension = 20 * time.Second

// extendByActivity starts a timeout again at each message from client, which is then slow and has not failed.
func (f *File) extendByActivity(deadline time.Time, client clientstate.Key, timeout time.Duration) time.Time {
	extension := max(0, f.timing.GetReceiveTime(client).Add(timeout).Sub(deadline))
	extension = min(extension, maxActivityExtension-f.activityExtension)
	f.activityExtension += extension
	return deadline.Add(extension)
}

// planReservationTimeout ends an unclaimed reservation after getReservationTimeout.
// action is the plan apart from that.
//
// A due verification comes first, because it recovers the size of the unfinished writes
// for the next writer. A repair does so before any grant, and may take long.
func (f *File) planReservationTimeout(action Action) Action {
	now := f.environment.Now()
	deadline := cmp.Or(f.reservation.deadline, now.Add(f.getReservationTimeout()))
	deadline = f.extendByReplyDelay(deadline, f.InterruptedWriter, f.getReservationTimeout())
	if f.reservation.willRepeat {
		deadline = f.extendByActivity(deadline, f.InterruptedWriter, f.getReservationTimeout())
	}
	// A writer in grace may not have found the new leader yet, so its timeout has not started.
	if !f.timing.IsInGrace(f.InterruptedWriter) {
		f.reservation.deadline = deadline
	}
	isIdle := action.Kind == ActionNone
	switch isExpired := !now.Before(deadline); {
	case isExpired && (isIdle || f.Evidence != 0):
		f.expireReservation()
		return f.planMirrors() // A fence or a copy must wait until the changed record is durable.
	case isIdle:
		return Action{Kind: ActionWait, Until: deadline, Blocker: action.Blocker}
	}
	return action
}
