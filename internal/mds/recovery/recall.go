package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"

// needsRecall reports whether a recall is in progress, or a waiter needs one.
func (q *grantQueue) needsRecall() bool {
	return q.holder.state == holderRecalled || q.HasIntent() && q.hasConflictingWaiter()
}

// RecordRecallAnswer records that client has accepted or postponed a recall of its layout.
func (q *grantQueue) RecordRecallAnswer(client clientstate.Key) {
	if q.IsHeldBy(client) {
		q.holder.answeredRecallEpoch = q.GrantEpoch
	}
}

// planRecall takes the intent from its holder, for a waiter or for a repair that
// hasRepairWork. Its result applies unless it leaves the holder revoked.
func (q *grantQueue) planRecall(hasRepairWork bool) Action {
	now := q.environment.Now()
	switch q.holder.state {
	case holderUnreclaimed, holderReclaiming, holderReclaimingLayout:
		return Action{Blocker: Blocker{Cause: BlockedByGrace, Client: q.Intent.Client}}
	case holderReclaimed:
		// The holder has no layout to recall, so it cannot finish its writes first.
		q.holder.revoke()
		q.reserveNextGrant(q.Intent.Client)
	case holderActive:
		recallTime := q.trust.pauseTime
		if q.hasConflictingWaiter() {
			recallTime = q.holder.grantTime.Add(q.timing.MinimumHold)
			if !hasRepairWork {
				recallTime = recallTime.Add(q.holder.extendedHold)
			}
		}
		if now.Before(recallTime) {
			return Action{Kind: ActionWait, Until: recallTime}
		}
		q.holder.state, q.holder.recallDeadline = holderRecalled, now.Add(q.getRecallTimeout())
		q.effects.RecalledWriter = q.Intent.Client
	case holderRecalled:
		q.holder.recallDeadline = q.extendByReplyDelay(q.holder.recallDeadline, q.Intent.Client, q.getRecallTimeout())
		if q.Intent.UsesWriteBack {
			q.holder.recallDeadline = q.extendByActivity(q.holder.recallDeadline, q.Intent.Client, q.getRecallTimeout())
		}
		if !now.Before(q.holder.recallDeadline) {
			q.revokeIntent(EvidenceRecallTimeout)
			// A holder that answers is connected. A failover may have delayed the recall or
			// the return, or a write hangs. Linux does not depend on consecutive grants.
			if q.holder.answeredRecallEpoch == q.GrantEpoch && !q.Intent.SavesWithoutCommit {
				q.reserveNextGrant(q.Intent.Client)
			}
		}
	}
	return Action{Kind: ActionWait, Until: q.holder.recallDeadline, Blocker: Blocker{Cause: BlockedByRecall, Client: q.Intent.Client}}
}

// recordPausedDuration gives the next extendDeadlinesByPause its starting point.
func (q *grantQueue) recordPausedDuration() {
	q.hadDeadline = q.holder.state == holderRecalled || !q.reservation.deadline.IsZero()
	if q.hadDeadline {
		q.pausedDuration = q.timing.GetPausedDuration()
	}
}

// extendDeadlinesByPause keeps a pause of the server from counting against a client, whose
// return or request may be waiting in a socket buffer.
func (q *grantQueue) extendDeadlinesByPause() {
	if !q.hadDeadline {
		return
	}
	pause := max(0, q.timing.GetPausedDuration()-q.pausedDuration)
	if q.holder.state == holderRecalled {
		q.holder.recallDeadline = q.holder.recallDeadline.Add(pause)
	}
	if !q.reservation.deadline.IsZero() {
		q.reservation.deadline = q.reservation.deadline.Add(pause)
	}
}
