package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// planComposite rebuilds a complete mirror from usable mirrors, none of which is
// complete: it writes the partial mirrors of a composite over its first mirror.
func (p *repairPlanner) planComposite(isUsable func(*Mirror) bool) Action {
	p.round.hasFailedOverlay = p.hasOverlayMetDamage
	parts := p.trust.findComposite(func(mirror *Mirror) bool { return isUsable(mirror) && (!p.hasOverlayMetDamage || !mirror.isDamaged()) })
	if parts == nil {
		return Action{Blocker: Blocker{Cause: BlockedByNoSource}}
	}
	if awaited := p.trust.findMirrorAwaitedBy(parts); awaited != nil {
		return blockOnServer(awaited)
	}
	if index := slices.IndexFunc(parts, (*Mirror).mayHideLinuxWriteLoss); index >= 0 && p.trust.hasDeadMirror((*Mirror).IsComplete) {
		return p.trust.blockOnConfirmation(parts[index])
	}
	if last := parts[len(parts)-1]; last.IsSuspect {
		p.trust.recordUncomparedSource(last)
	}
	if p.placer.refusesCopies(parts[0]) {
		p.round.hasFailedOverlay = true
		return p.planCopyOfBase(parts, isUsable)
	}
	return p.planCopy(object.CopyWrittenRanges, parts[1], parts[0])
}

// planCopyOfBase replaces the first mirror of a composite, which cannot take the
// writes of the others, with an identical one. It was usually replaced because its server is full.
func (p *repairPlanner) planCopyOfBase(parts composite, isUsable func(*Mirror) bool) Action {
	base := parts[0]
	if base.isDamaged() {
		return Action{Blocker: Blocker{Cause: BlockedByNoSource}} // A copy would have zeros in place of the damage.
	}
	target := p.findMirror(func(mirror *Mirror) bool {
		hasNoCoverage := mirror.Coverage == CoverageEmpty || mirror.Coverage == CoverageLost
		return hasNoCoverage && mirror.isFenced() && !mirror.isSuspended() && p.getServer(mirror).isWritable()
	})
	if target == nil {
		for _, part := range parts {
			p.placer.dataBytes = max(p.placer.dataBytes, part.round.status.DataBlockCount*object.BlockSize)
		}
		if p.addTarget(parts[1:]) || p.addTarget(nil) {
			return Action{Kind: ActionFence, Fences: p.listRepairFences()}
		}
		return Action{Blocker: p.explainMissingTarget()}
	}
	if target.HasCurrentBlocks {
		target.HasCurrentBlocks = false
		p.markChanged()
	}
	if !target.round.status.HasSameContent(base.round.status) {
		action := p.planCopy(object.CopyDifferences, base, target)
		action.Copy.IsUrgent = true
		return action
	}
	target.Coverage, target.Until, target.UnfencedState = CoverageFull, base.Until, UnfencedState{}
	target.IsSuspect, target.HasUnwitnessedWrites, target.LinuxWriteBoot = base.IsSuspect, base.mayHideRollback(), 0
	target.failures = copyFailures{}
	p.markChanged()
	return p.planComposite(isUsable)
}
