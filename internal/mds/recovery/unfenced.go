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
// Invariant: the next fence of the mirror undoes such writes and clears this state, unless
// some remain. A mirror that has it after a fence therefore supplies no data. It
// remains a copy target. See journal/revoked-writes.md.
type UnfencedState struct {
	// RevokeTime is by the clock of the mirror's server, in Unix nanoseconds.
	// It is zero if the mirror has no unfenced state.
	RevokeTime int64
	// HasBaseline means that the file went on without the mirror. Baseline then holds
	// the length, the digest and the write epoch and count of the first source.
	HasBaseline bool
	Baseline    object.Status
}

// getBaseline returns the value of object.Fence.Baseline.
func (e *UnfencedState) getBaseline() *object.Status {
	if !e.HasBaseline {
		return nil
	}
	return new(e.Baseline)
}

// DisableUndo follows a restore, because the mirror may have been repaired and have saved data from after the
// backup. No object has the length of the resulting baseline, so its later writes are detected but never undone.
func (e *UnfencedState) DisableUndo() {
	if e.HasBaseline {
		e.Baseline.Length = math.MaxUint64
	}
}

// hasRevokedWrites reports whether a mirror with status has a write that the
// baseline lacks. The count misses one if the mirror also lacks a write of the
// baseline. The time covers that case.
func (e *UnfencedState) hasRevokedWrites(status object.Status) bool {
	hasMoreWrites := status.GetLastWrite().Compare(e.Baseline.GetLastWrite()) > 0
	// A write with a lower epoch than the baseline's is from before the revoked grant.
	hasLaterWrite := status.WriteEpoch == e.Baseline.WriteEpoch && status.WriteTime > e.RevokeTime
	return e.HasBaseline && !status.HasSameContent(e.Baseline) && (hasMoreWrites || hasLaterWrite)
}

// hasUnfencedState reports whether the mirror has, or may have, writes of a revoked writer.
func (m *Mirror) hasUnfencedState() bool { return m.UnfencedState.RevokeTime != 0 }

// canSupplyData reports whether a copy may read from the mirror.
func (m *Mirror) canSupplyData() bool { return m.isFenced() && !m.hasUnfencedState() }

func (m *Mirror) isQuarantined() bool { return m.isFenced() && m.hasUnfencedState() }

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
			// The source's unsaved writes become part of the file, and no receipt covers them.
			mirror.HasUnwitnessedWrites = true
			mirror.UnfencedState = UnfencedState{RevokeTime: unknownRevokeTime}
			if sample := t.environment.GetClockSample(mirror.Store); sample != nil {
				mirror.UnfencedState.RevokeTime = sample.EstimateServerTime(t.environment.Now())
			}
		}
	}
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
	if !mirror.hasUnfencedState() {
		return
	}
	status := mirror.round.status
	// RevokeTime is extrapolated, so it is too high by the time for which the server's clock had stopped.
	status.WriteTime += t.environment.GetClockSample(mirror.Store).StoppedDuration.Nanoseconds()
	if mirror.round.status.WriteTime == object.BaselineWriteTime || !mirror.UnfencedState.hasRevokedWrites(status) {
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
		mirror.UnfencedState = UnfencedState{}
		t.recordEvent(Event{Kind: EventAccept, Store: mirror.Store})
		t.resetRound()
	}
	return len(unfenced) > 0
}
