package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// roundPhase says whether the repair lets a writer have the file.
type roundPhase uint8

const (
	// phasePlanning means that no copy is in flight. A file with evidence grants nothing,
	// because its repair may have a fence or a copy to perform first.
	phasePlanning roundPhase = iota
	// phaseCopying lasts from StartCopy to ApplyCopy. Nothing is granted, because the
	// copy could overwrite the new writes on its target.
	phaseCopying
	// phasePauseOver means that the latest Plan has spent the pause's budget, or could do
	// nothing. A waiting writer may be granted a layout, although the evidence remains.
	phasePauseOver
)

// sourceState is the progress of a round towards a mirror that holds all saved data.
type sourceState uint8

const (
	// sourceUndecided means that a fence, a copy, a server or the operator may yet provide a
	// source. Record.Source only tells readers which mirror to use, and may change.
	sourceUndecided sourceState = iota
	// sourceMissing means that the latest Plan found none among the fenced mirrors. Only
	// the ranges of PlanSalvage are readable, until another mirror returns.
	sourceMissing
	// sourceChosen means that Record.Source is fenced, and that its content is the file's. It
	// lasts for the rest of the round, because the size and the copies depend on that content.
	sourceChosen
)

// repairRound is one attempt to fence, compare and copy. Each Mirror has its own part, a mirrorRound.
//
// Invariant: all fences and copies of a round carry its epoch, which is above that of every earlier
// grant and round. A fenced mirror thus changes only through this round's copies, so its status
// stays exact. Whatever could outdate a status (a grant, a truncate, new evidence, a restarted
// server or a failed copy) calls fileState.resetRound, and replies with the old epoch are ignored.
type repairRound struct {
	// epoch is zero until the first fence is planned.
	epoch  object.Epoch
	phase  roundPhase
	source sourceState
	// recordedSize is the inode's size at the latest fence or commit.
	recordedSize uint64
	// copyStart is the time of the first copy.
	copyStart time.Time
	// hasFailedOverlay means that the composite cannot be written over its first mirror.
	hasFailedOverlay bool
	// stalledVersion is the registry version at which the repair ran out of work, or zero.
	stalledVersion uint64
	// damageQueryTime is that of the latest FindDamageQuery with a result. isDamageOverwritten means that the source then had no damaged block.
	damageQueryTime     time.Time
	isDamageOverwritten bool
	// notBefore postpones the next verification, or the retry of a failed call.
	notBefore time.Time
}

// reset begins the next round. It inherits a retry delay, and a copy that is still in flight.
func (r *repairRound) reset() {
	r.resumePause()
	*r = repairRound{phase: r.phase, notBefore: r.notBefore}
}

func (r *repairRound) hasSource() bool { return r.source == sourceChosen }

// recordBlocker follows each Plan of a repair.
func (r *repairRound) recordBlocker(cause BlockerCause) {
	switch {
	case r.hasSource():
	case cause == BlockedByNoSource:
		r.source = sourceMissing
	default:
		r.source = sourceUndecided
	}
}

func (r *repairRound) startCopy(now time.Time) {
	r.phase = phaseCopying
	if r.copyStart.IsZero() {
		r.copyStart = now
	}
}

// endCopy is the only transition out of phaseCopying.
func (r *repairRound) endCopy() { r.changePhase(phaseCopying, phasePlanning) }

func (r *repairRound) endPause() { r.changePhase(phasePlanning, phasePauseOver) }

// resumePause undoes an endPause that no grant has followed.
func (r *repairRound) resumePause() { r.changePhase(phasePauseOver, phasePlanning) }

// changePhase does nothing unless the phase is from.
func (r *repairRound) changePhase(from, to roundPhase) {
	if r.phase == from {
		r.phase = to
	}
}
