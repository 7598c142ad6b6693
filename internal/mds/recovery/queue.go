package recovery

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// grantQueue decides which client writes next, and takes the intent from the one that has it.
//
// Invariants:
//   - A file has at most one intent. Two writers could reach the mirrors in different
//     orders, which would make them differ without any error.
//   - An intent is released only after its holder's layout return or after a fence, because
//     until then a write may be in flight that its writer will count as saved.
//   - Record.InterruptedWriter precedes all waiters, because any other change would force it to
//     discard its unsaved writes. The waiters follow in their order of arrival, so none starves.
//
// It maintains Record.Intent, InterruptedWriter, Succession and AbsentWriter.
type grantQueue struct {
	*fileState
	trust *mirrorTrust
	tail  *tailTracker

	holder  holder
	waiters []clientstate.Key
	// hasRefusedWriter means that a writer has waited since the latest grant or failed copy. It is no waiter between its requests.
	hasRefusedWriter bool
	reservation      reservation

	// unsavedReclaimer has stated in its reclaim that it has unsaved writes, and has not withdrawn that, committed under a layout or had a grant since.
	unsavedReclaimer clientstate.Key
	// activityExtension is what extendByActivity has added since the latest grant.
	activityExtension time.Duration
	// If hadDeadline, a client had a deadline after the latest Plan, at which
	// Timing.GetPausedDuration returned pausedDuration.
	hadDeadline    bool
	pausedDuration time.Duration

	// committedWrite is the holder's last committed write. It is zero if the holder may have uncommitted writes of an earlier grant.
	committedWrite object.WritePosition
	// earliestWriteTime precedes the writes that the holder has yet to commit. It is in Unix nanoseconds.
	earliestWriteTime int64
	damagedWrites     damagedWrites
}

// AddWaiter queues a request that waits for the intent. Waiters are served in order.
func (q *grantQueue) AddWaiter(client clientstate.Key) {
	q.waiters = append(q.waiters, client)
	q.hasRefusedWriter = q.hasRefusedWriter || client != AttributeWaiter
	if client == q.InterruptedWriter {
		q.reservation.deadline = time.Time{}
	}
}

// RemoveWaiter undoes one AddWaiter.
func (q *grantQueue) RemoveWaiter(client clientstate.Key) {
	index := slices.Index(q.waiters, client)
	q.waiters = slices.Delete(q.waiters, index, index+1)
}

// ExtendHold protects the latest grant from waiters, but not from a repair, for duration.
func (q *grantQueue) ExtendHold(duration time.Duration) { q.holder.extendedHold = duration }

// EndExtendedHold undoes ExtendHold, and reports whether that can make a recall due.
func (q *grantQueue) EndExtendedHold() bool {
	wasExtended := q.holder.extendedHold > 0
	q.holder.extendedHold = 0
	return wasExtended && q.hasConflictingWaiter()
}

// CanSetAttributes reports whether an AttributeWaiter may proceed.
func (q *grantQueue) CanSetAttributes() bool {
	return !q.HasIntent() && q.hasNextGrant(AttributeWaiter)
}

func (q *grantQueue) isNextWaiter(client clientstate.Key) bool {
	return len(q.waiters) == 0 || q.waiters[0] == client
}

func (q *grantQueue) hasConflictingWaiter() bool {
	return slices.ContainsFunc(q.waiters, func(client clientstate.Key) bool { return client != q.Intent.Client })
}

func (q *grantQueue) hasWaitingWriter() bool {
	return slices.ContainsFunc(q.waiters, func(client clientstate.Key) bool { return client != AttributeWaiter })
}

// isNextWriter reports whether the next grant belongs to client. A holder gets one only
// to continue a cleanly reclaimed intent: with evidence, a fence must come first.
func (q *grantQueue) isNextWriter(client clientstate.Key) bool {
	if q.IsHeldBy(client) {
		return q.holder.state == holderReclaimed && q.Evidence == 0
	}
	return !q.HasIntent() && q.hasNextGrant(client)
}

// recordHolder makes the client of intent the holder of the new grant, which follows the one with previousEpoch.
func (q *grantQueue) recordHolder(intent Intent, previousEpoch object.Epoch) {
	now := q.environment.Now()
	q.committedWrite = object.WritePosition{}
	if !q.IsHeldBy(intent.Client) {
		q.Intent, q.sizeLimit = intent, 0
		if q.InterruptedWriter != intent.Client {
			q.earliestWriteTime = now.UnixNano()
			q.committedWrite.Epoch = q.GrantEpoch
		}
	}
	q.recordWriter(intent.Client, previousEpoch)
	q.ClearRevokedSizeLimit(intent.Client)
	if !intent.UsesWriteBack && intent.Client != ServerWriter {
		q.AbsentWriter = AbsentWriter{}
	}
	q.holder = holder{state: holderActive, grantTime: now}
	q.hasRefusedWriter, q.unsavedReclaimer = false, 0
	q.consumeReservation(intent)
}

// resolvePendingAppend reports whether client's next grant need not wait for a pending append.
func (q *grantQueue) resolvePendingAppend(client clientstate.Key) bool {
	if q.InterruptedWriter == client && q.reservation.willRepeat {
		return true // It writes the same bytes again, so the append can stay pending.
	}
	if q.hasPendingAppend() && q.IsHeldBy(client) {
		// A restart has interrupted the append, and its removal needs a file without an intent.
		q.holder.revoke()
		q.reserveNextGrant(client)
	}
	return q.tail.RemoveTornAppend()
}

// CanRelayWrite reports whether DescribeGrant still equals the layout that client has. After new evidence,
// it could omit a lost mirror, or give a restarted one writes that hide its rollback.
func (q *grantQueue) CanRelayWrite(client clientstate.Key) bool {
	hasNewEvidence := q.Evidence != 0 && q.trust.evidenceAge != evidenceBeforeGrant
	return q.IsHeldBy(client) && q.holder.hasLayout() && !hasNewEvidence
}
