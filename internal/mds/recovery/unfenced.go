package recovery

import (
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// unknownRevokeTime precedes every write, so that any of them may have followed the revocation.
const unknownRevokeTime = math.MinInt64

// UnfencedState records that a mirror was not fenced when its writer was revoked. That
// writer may have gone on writing to it, although it could save nothing more.
//
// Invariant: the next fence of the mirror undoes such writes. It clears this state unless some
// remain, or the undo has also removed writes that the baseline may have. A mirror that has
// it after a fence therefore supplies no data. It remains a copy target. See journal/undo-by-position.md.
type UnfencedState struct {
	// RevokeTime is by the clock of the mirror's server, in Unix nanoseconds.
	// It is zero if the mirror has no unfenced state.
	RevokeTime int64
	// HasBaseline means that the file went on without the mirror. Baseline then holds
	// the length, the digest and the write epoch and count of the first source.
	HasBaseline bool
	Baseline    object.Status

	Position positionState
	// SavedSequence is a sequence number of the mirror's store. It covers every saved write, and none from after the revocation.
	SavedSequence uint64
	// OtherWriterEpoch separates the grants of the revoked writer from earlier ones.
	OtherWriterEpoch object.Epoch
	// FencedWrites is that of object.Undo, or nil. It is immutable, and a pointer so that a Mirror stays comparable.
	FencedWrites *[]object.WriteRecord
}

// positionState says whether a fence may take a mirror back to UnfencedState.SavedSequence.
type positionState uint32

const (
	// positionUnknown means that a saved write may follow SavedSequence, because it had no receipt.
	positionUnknown positionState = iota
	// positionOpen means that no fence has carried SavedSequence, so a late receipt can still raise it.
	positionOpen
	// positionSent means that the mirror may have lost its writes after SavedSequence.
	positionSent
)

// repetitionState makes the next writer with write-back repeat its uncommitted writes once, because they may be a
// revoked writer's that an undo has removed. Its receipts cannot tell: a later write to the same mirror raises them.
type repetitionState uint32

const (
	repetitionNone repetitionState = iota
	// repetitionDue means that commits are refused.
	repetitionDue
	// repetitionRequested is repetitionDue after a refusal under the current grant. The holder's return shows that it has received one.
	repetitionRequested
)

// planUndo returns the value of object.Fence.Undo. The record is synced before any fence is sent.
func (t *mirrorTrust) planUndo(mirror *Mirror) *object.Undo {
	state := &mirror.UnfencedState
	if !state.HasBaseline {
		return nil
	}
	if state.Position == positionOpen {
		state.Position = positionSent
		t.markChanged()
	}
	undo := object.Undo{Baseline: state.Baseline, RevokeTime: state.RevokeTime}
	if state.RevokeTime != unknownRevokeTime {
		// RevokeTime is extrapolated, so it is too high by the time for which the server's clock had stopped.
		undo.RevokeTime -= t.environment.GetClockSample(mirror.Store).StoppedDuration.Nanoseconds()
	}
	if state.Position == positionSent {
		undo.SavedSequence, undo.OtherWriterEpoch = state.SavedSequence, state.OtherWriterEpoch
		if state.FencedWrites != nil {
			undo.FencedWrites = *state.FencedWrites
		}
	}
	return &undo
}

// RecordReceipt precedes a commit of writes that store has acknowledged with sequence. They can be from
// before a revocation. It returns false if the commit must be refused, because an undo may have removed them.
func (q *grantQueue) RecordReceipt(store object.StoreID, sequence uint64) bool {
	if q.Repetition != repetitionNone && q.Intent.UsesWriteBack {
		q.advanceRepetition(repetitionDue, repetitionRequested)
		return false
	}
	mirror := q.findMirrorOnStore(store)
	if mirror == nil || sequence <= mirror.UnfencedState.SavedSequence {
		return true
	}
	switch state := &mirror.UnfencedState; state.Position {
	case positionUnknown:
	case positionOpen:
		state.SavedSequence = sequence
		q.markChanged()
	case positionSent:
		q.refuseCommit()
		return false
	}
	return true
}

func (s *fileState) advanceRepetition(from, to repetitionState) {
	if s.Repetition == from {
		s.Repetition = to
		s.markChanged()
	}
}

// DisableUndo follows a restore, because the mirror may have been repaired and have saved data from after the
// backup. No object has the length of the resulting baseline, so its later writes are detected but never undone.
func (e *UnfencedState) DisableUndo() {
	e.Position = positionUnknown
	if e.HasBaseline {
		e.Baseline.Length = math.MaxUint64
	}
}

// hasUnfencedState reports whether the mirror has, or may have, writes of a revoked writer.
func (m *Mirror) hasUnfencedState() bool { return m.UnfencedState.RevokeTime != 0 }

// canSupplyData reports whether a copy may read from the mirror.
func (m *Mirror) canSupplyData() bool { return m.isFenced() && !m.hasUnfencedState() }

func (m *Mirror) isQuarantined() bool { return m.isFenced() && m.hasUnfencedState() }

// isUndone reports whether the mirror has all saved writes and no revoked ones, but may lack unsaved writes of its baseline.
func (m *Mirror) isUndone() bool {
	return m.isQuarantined() && m.UnfencedState.Position == positionSent && m.round.status.WriteTime == object.UndoneWriteTime
}

// acceptUndoneMirrors is the last resort of a repair. It returns false if no mirror is undone.
func (t *mirrorTrust) acceptUndoneMirrors() bool {
	undone := t.selectMirrors((*Mirror).isUndone)
	for _, mirror := range undone {
		// The baseline had every saved write, and readers have seen its size, so a longer tail must not extend the file.
		if length := max(mirror.UnfencedState.Baseline.Length, t.round.recordedSize); mirror.round.status.Length > length {
			mirror.TruncateLength = length
		}
		t.endQuarantine(mirror)
	}
	return len(undone) > 0
}

// endQuarantine lets mirror supply data. If it may lack writes that the revoked writer has yet to commit, that commit must fail.
func (t *mirrorTrust) endQuarantine(mirror *Mirror) {
	if state := mirror.UnfencedState; state.Position == positionSent {
		t.recordRemovedWrites(EpochRange{After: state.OtherWriterEpoch, Through: t.GrantEpoch})
		// Once another writer has taken the repetition, the revoked one must get no consecutive grant.
		t.Repetition, t.AbsentWriter = repetitionDue, AbsentWriter{}
	}
	mirror.UnfencedState = UnfencedState{}
	t.resetRound()
	t.markChanged()
}

// planLeaseExpiry delays the release of a revoked intent while a reader could still get its writes from an unfenced mirror.
func (t *mirrorTrust) planLeaseExpiry() (action Action, isNeeded bool) {
	leased := t.findMirror(func(mirror *Mirror) bool {
		return t.HasIntent() && mirror.ReceivesWrites() && !mirror.isFenced() && t.environment.Now().Before(t.environment.GetLeaseEnd(mirror.Store))
	})
	if leased == nil {
		return Action{}, false
	}
	return Action{Kind: ActionWait, Until: t.environment.GetLeaseEnd(leased.Store)}, true
}

// markUnfencedMirrors marks the mirrors that the revoked writer can still reach.
func (t *mirrorTrust) markUnfencedMirrors() {
	for _, mirror := range t.selectMirrors((*Mirror).ReceivesWrites) {
		if !mirror.isFenced() {
			t.invalidateReaders()
			mirror.IsSuspect = true
			mirror.UnfencedState = UnfencedState{
				RevokeTime: unknownRevokeTime, SavedSequence: t.environment.GetSavedSequence(mirror.Store), OtherWriterEpoch: t.Succession.getSeriesStart(),
				FencedWrites: t.fencedWrites,
			}
			if mirror.UnfencedState.SavedSequence != 0 && !mirror.mayHideRollback() {
				mirror.UnfencedState.Position = positionOpen
			}
			// The source's unsaved writes become part of the file, and no receipt covers them.
			mirror.HasUnwitnessedWrites = true
			if sample := t.environment.GetClockSample(mirror.Store); sample != nil {
				mirror.UnfencedState.RevokeTime = sample.EstimateServerTime(t.environment.Now())
			}
		}
	}
	t.fencedWrites = nil
}

// recordBaseline gives the status of source to each UnfencedState that has no baseline.
func (t *mirrorTrust) recordBaseline(source *Mirror) {
	status := source.round.status
	for _, mirror := range t.selectMirrors(func(mirror *Mirror) bool { return mirror.hasUnfencedState() && !mirror.UnfencedState.HasBaseline }) {
		mirror.UnfencedState.HasBaseline = true
		mirror.UnfencedState.Baseline = object.Status{Length: status.Length, Digest: status.Digest, WriteEpoch: status.WriteEpoch, WriteCount: status.WriteCount}
		t.markChanged()
	}
}

// checkUnfencedState follows the fence of mirror.
func (t *mirrorTrust) checkUnfencedState(mirror *Mirror) {
	if !mirror.hasUnfencedState() || mirror.isUndone() {
		return
	}
	if undo := t.planUndo(mirror); undo == nil || !undo.IsNeededFor(mirror.round.status) {
		mirror.UnfencedState = UnfencedState{}
		t.markChanged()
	}
}

// explainQuarantine refines the blocker of a repair that lacks data which a quarantined mirror may hold.
func (t *mirrorTrust) explainQuarantine(action Action) Action {
	quarantined := t.findMirror(func(mirror *Mirror) bool { return mirror.isQuarantined() && mirror.Coverage != CoverageLost })
	if cause := action.Blocker.Cause; quarantined == nil || cause != BlockedByNoSource && cause != BlockedByDamage {
		return action
	}
	if awaited := t.findAwaitedMirror(); awaited != nil {
		return blockOnServer(awaited)
	}
	return Action{Blocker: Blocker{Cause: BlockedByRevokedWrites, Store: quarantined.Store}}
}

// AcceptRevokedWrites lets the mirrors with an UnfencedState, or else the unconfirmed ones,
// supply data, at the operator's request. It returns false if there are none.
func (t *mirrorTrust) AcceptRevokedWrites() bool {
	unfenced := t.selectMirrors((*Mirror).hasUnfencedState)
	// A dead mirror supplies nothing, so its revoked writes are not what the repair waits for.
	if !slices.ContainsFunc(unfenced, func(mirror *Mirror) bool { return t.getServer(mirror).State != ServerDead }) && t.AcceptUnconfirmedMirrors() {
		return true
	}
	for _, mirror := range unfenced {
		t.endQuarantine(mirror)
		t.recordEvent(Event{Kind: EventAccept, Store: mirror.Store})
	}
	return len(unfenced) > 0
}
