package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// composite is the newest replaced mirror, followed by partial mirrors, oldest first, whose
// coverage reaches the present without a gap. Together they hold all saved data.
type composite []*Mirror

// findComposite returns a composite of usable mirrors, none of which is complete, or nil.
func (f *File) findComposite(isUsable func(*Mirror) bool) composite {
	bases := f.selectMirrors(func(mirror *Mirror) bool { return isUsable(mirror) && mirror.Coverage == CoverageFull })
	if len(bases) == 0 {
		return nil
	}
	parts := composite{slices.MaxFunc(bases, func(a, b *Mirror) int {
		return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(b.failures.count, a.failures.count))
	})}
	for covered := parts[0].Until; covered != 0; covered = parts[len(parts)-1].Until {
		next := f.findMirror(func(mirror *Mirror) bool {
			return isUsable(mirror) && mirror.Coverage == CoveragePartial &&
				mirror.From <= covered && (mirror.Until == 0 || mirror.Until > covered)
		})
		if next == nil {
			return nil
		}
		parts = append(parts, next)
	}
	return parts
}

// findMirrorAwaitedBy returns a complete mirror that is expected back, if a part may hide a rollback.
func (f *File) findMirrorAwaitedBy(parts composite) *Mirror {
	if !slices.ContainsFunc(parts, (*Mirror).mayHideRollback) {
		return nil
	}
	return f.findAwaitedMirror()
}

// planComposite rebuilds a complete mirror from usable mirrors, none of which is
// complete: it writes the partial mirrors of a composite over its first mirror.
func (f *File) planComposite(isUsable func(*Mirror) bool) Action {
	f.round.hasFailedOverlay = f.hasOverlayMetDamage
	parts := f.findComposite(func(mirror *Mirror) bool { return isUsable(mirror) && (!f.hasOverlayMetDamage || !mirror.isDamaged()) })
	if parts == nil {
		return Action{Blocker: Blocker{Cause: BlockedByNoSource}}
	}
	if awaited := f.findMirrorAwaitedBy(parts); awaited != nil {
		return blockOnServer(awaited)
	}
	if index := slices.IndexFunc(parts, (*Mirror).mayHideLinuxWriteLoss); index >= 0 && f.hasDeadMirror((*Mirror).IsComplete) {
		return f.blockOnConfirmation(parts[index])
	}
	if last := parts[len(parts)-1]; last.IsSuspect {
		f.recordUncomparedSource(last)
	}
	if f.refusesCopies(parts[0]) {
		f.round.hasFailedOverlay = true
		return f.planCopyOfBase(parts, isUsable)
	}
	return f.planCopy(object.CopyWrittenRanges, parts[1], parts[0])
}

// planCopyOfBase replaces the first mirror of a composite, which cannot take the
// writes of the others, with an identical one. It was usually replaced because its server is full.
func (f *File) planCopyOfBase(parts composite, isUsable func(*Mirror) bool) Action {
	base := parts[0]
	if base.isDamaged() {
		return Action{Blocker: Blocker{Cause: BlockedByNoSource}} // A copy would have zeros in place of the damage.
	}
	target := f.findMirror(func(mirror *Mirror) bool {
		hasNoCoverage := mirror.Coverage == CoverageEmpty || mirror.Coverage == CoverageLost
		return hasNoCoverage && mirror.isFenced() && !mirror.isSuspended() && f.getServer(mirror).isWritable()
	})
	if target == nil {
		for _, part := range parts {
			f.dataBytes = max(f.dataBytes, part.round.status.DataBlockCount*object.BlockSize)
		}
		if f.addTarget(parts[1:]) || f.addTarget(nil) {
			return Action{Kind: ActionFence, Fences: f.listRepairFences()}
		}
		return Action{Blocker: f.explainMissingTarget()}
	}
	if target.HasCurrentBlocks {
		target.HasCurrentBlocks = false
		f.markChanged()
	}
	if !target.round.status.HasSameContent(base.round.status) {
		action := f.planCopy(object.CopyDifferences, base, target)
		action.Copy.IsUrgent = true
		return action
	}
	target.Coverage, target.Until, target.UnfencedState = CoverageFull, base.Until, UnfencedState{}
	target.IsSuspect, target.HasUnwitnessedWrites, target.LinuxWriteBoot = base.IsSuspect, base.mayHideRollback(), 0
	target.failures = copyFailures{}
	f.markChanged()
	return f.planComposite(isUsable)
}

// findReadableComposite returns the composite from which reads are served after a failed overlay, or nil.
func (f *File) findReadableComposite() composite {
	if !f.round.hasFailedOverlay || f.round.hasSource {
		return nil
	}
	parts := f.findComposite((*Mirror).canSupplyData)
	// A reader with the recorded size would miss a tail that Linux has saved.
	mayHideTail := f.MayHaveSavedTail && slices.ContainsFunc(parts, func(part *Mirror) bool { return part.round.status.Length > f.round.recordedSize })
	if len(parts) < 2 || mayHideTail || f.findMirrorAwaitedBy(parts) != nil {
		return nil
	}
	return parts
}
