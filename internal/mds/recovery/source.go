package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// establishSource makes Record.Source a fenced mirror that holds all saved data, and the
// round sourceChosen. Until it can, it returns the step that leads there.
func (p *repairPlanner) establishSource() Action {
	candidates := p.selectMirrors(func(mirror *Mirror) bool { return mirror.canSupplyData() && mirror.IsComplete() })
	if len(candidates) == 0 {
		action := p.planComposite((*Mirror).canSupplyData)
		if action.Blocker.Cause == BlockedByNoTarget {
			return p.stall(action.Blocker) // A waiting writer lacks space.
		}
		return action
	}
	p.trust.confirmAdoptedWrites(candidates)
	source := slices.MaxFunc(candidates, p.compareSources)
	if source.isDamaged() {
		if action := p.planHealing(source, candidates); action.Kind != ActionNone {
			return action
		}
		// A complete mirror that could not supply a block ends before it, so the block was never saved.
		// Without that copy, only a mirror that cannot be an old disk may outrank the source.
		if intact := slices.DeleteFunc(slices.Clone(candidates), func(mirror *Mirror) bool {
			return mirror.isDamaged() || p.placer.refusesCopies(source) && mirror.mayHideRollback()
		}); len(intact) > 0 {
			source = slices.MaxFunc(intact, p.compareSources)
		}
	}
	if action, isNeeded := p.trust.planConfirmation(source, candidates); isNeeded {
		return action
	}
	if source.IsSuspect {
		if action, isNeeded := p.planRollbackCheck(source, p.hasComparableMirror(source)); isNeeded {
			return action
		}
		if !p.trust.hasIdenticalMirror(source) {
			p.trust.recordUncomparedSource(source)
		}
	}
	p.trust.publish(source)
	source = p.avoidSlowSource(source)
	p.trust.designateSource(source)
	p.trust.recordBaseline(source)
	p.trust.recordAdoptedWrites(source)
	p.tail.recoverSize(source.round.status.Length)
	p.recordEvent(Event{Kind: EventSource, Store: source.Store})
	p.placer.dataBytes = source.round.status.DataBlockCount * object.BlockSize
	p.round.source, p.HasUndecidedWrites = sourceChosen, false
	for _, mirror := range p.selectMirrors((*Mirror).isFenced) {
		mirror.isDamageReported = mirror.isDamaged()
		mirror.round.hasRefusedCopies = p.placer.refusesCopies(mirror)
	}
	return Action{}
}

// avoidSlowSource replaces a source that is leaving, or on a slow or draining server, with a mirror
// that has the same content, if there is one. The copy then reads a mirror that stays,
// and reveals its damage before the other is dropped. Copies from a slow disk time out,
// and the file's writer waits for them. See journal/runbook-trial.md.
func (p *repairPlanner) avoidSlowSource(source *Mirror) *Mirror {
	isAvoided := func(mirror *Mirror) bool {
		return mirror.IsLeaving || p.getServer(mirror).IsSlow || p.getServer(mirror).IsDraining
	}
	if !isAvoided(source) {
		return source
	}
	return cmp.Or(p.findMirror(func(mirror *Mirror) bool {
		return mirror.isFenced() && isCertainlyComplete(mirror) && !mirror.HasError && !isAvoided(mirror) &&
			mirror.round.status.HasSameContent(source.round.status)
	}), source)
}

// compareSources orders complete mirrors; the greatest is the best source.
// A rollback loses saved data and an error does not, so the signs of one come first.
func (p *repairPlanner) compareSources(a, b *Mirror) int {
	prefer := func(isPreferred func(*Mirror) bool) int {
		switch first, second := isPreferred(a), isPreferred(b); {
		case first == second:
			return 0
		case first:
			return 1
		}
		return -1
	}
	// Unsaved writes can give an old disk the higher write count, so that decides only without a witness.
	if order := cmp.Or(prefer(func(mirror *Mirror) bool { return !mirror.mayHideRollback() }), compareWrites(a, b)); a.IsSuspect && b.IsSuspect && order != 0 {
		return order
	}
	return cmp.Or(
		prefer(func(mirror *Mirror) bool { return !mirror.IsSuspect }),
		prefer(func(mirror *Mirror) bool { return !mirror.isDamaged() }),
		prefer(func(mirror *Mirror) bool { return !mirror.HasError }),
		prefer(func(mirror *Mirror) bool { return mirror.round.status.Length >= p.round.recordedSize }),
		prefer(func(mirror *Mirror) bool { return mirror.Serial == p.Source }),
		compareWrites(a, b))
}

// planHealing returns a copy that leads to the repair of source's damaged blocks,
// if there is one. They come from the other complete mirrors, the best first, or
// else from a composite.
func (p *repairPlanner) planHealing(source *Mirror, complete []*Mirror) Action {
	blockSources := slices.DeleteFunc(slices.Clone(complete), func(mirror *Mirror) bool { return mirror == source || mirror.round.hasHealed })
	if len(blockSources) > 0 && !p.placer.refusesCopies(source) {
		return p.planCopy(object.CopyDamagedBlocks, slices.MaxFunc(blockSources, p.compareSources), source)
	}
	if slices.ContainsFunc(complete, func(mirror *Mirror) bool { return !mirror.isDamaged() }) {
		return Action{}
	}
	if action := p.planComposite(func(mirror *Mirror) bool { return mirror.canSupplyData() && !mirror.isDamaged() }); action.Kind != ActionNone {
		return action
	}
	// A replaced mirror with damage of its own can supply the other blocks, once it is complete. It stays so only if the next layout lists it.
	return p.planComposite(func(mirror *Mirror) bool {
		isBase := mirror.Coverage == CoverageFull && p.placer.isRetained(mirror) && !p.placer.isDegraded(mirror)
		return mirror.canSupplyData() && !mirror.IsComplete() && !mirror.mayHideRollback() && (isBase || !mirror.isDamaged())
	})
}

// hasComparableMirror reports whether the choice of source over another complete mirror shows
// that it has that mirror's writes. A copy transfers no write count, so a mirror that got the
// latest writes by a copy ranks below an old disk that has only some of them.
func (p *repairPlanner) hasComparableMirror(source *Mirror) bool {
	return p.findMirror(func(other *Mirror) bool {
		status := other.round.status
		return other != source && other.canSupplyData() && other.IsComplete() &&
			(status.WriteEpoch == p.GrantEpoch || status.Length == 0 || status.HasSameContent(source.round.status))
	}) != nil
}

// planRollbackCheck handles a best source whose server restarted with unverified
// writes. The ranges written to a partial mirror win. The repair waits for unreachable
// mirrors unless the source's writes are witnessed, or isCompared: it has at least the
// writes of another complete mirror, and only one of the two disks can be old.
func (p *repairPlanner) planRollbackCheck(source *Mirror, isCompared bool) (action Action, isNeeded bool) {
	for _, other := range p.selectMirrors((*Mirror).ReceivesWrites) {
		switch {
		case !other.isFenced():
			// An earlier source has unsaved writes that readers may have seen, which no comparison covers.
			isEarlierSource := other.Serial == p.Source && !other.HasUnwitnessedWrites && other.LinuxWriteBoot == 0
			if source.mayHideRollback() && (!isCompared || isEarlierSource) && p.getServer(other).State != ServerDead {
				return blockOnServer(other), true
			}
			if source.mayHideLinuxWriteLoss() && !isCompared {
				return p.trust.blockOnConfirmation(source), true
			}
		case other.Coverage != CoveragePartial, other.round.hasHealed, other.isDamaged(), other.hasUnfencedState():
		case !other.IsSuspect || compareWrites(other, source) >= 0:
			if other.IsSuspect {
				p.trust.recordUncomparedSource(other)
			}
			if source.isSuspended() {
				return Action{Blocker: blockOnFailedCopy(source)}, true
			}
			return p.planCopy(object.CopyWrittenRanges, other, source), true
		}
	}
	return Action{}, false
}
