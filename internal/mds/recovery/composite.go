package recovery

import (
	"cmp"
	"slices"
)

// composite is the newest replaced mirror, followed by partial mirrors, oldest first, whose
// coverage reaches the present without a gap. Together they hold all saved data.
type composite []*Mirror

// findComposite returns a composite of usable mirrors, none of which is complete, or nil.
func (t *mirrorTrust) findComposite(isUsable func(*Mirror) bool) composite {
	bases := t.selectMirrors(func(mirror *Mirror) bool { return isUsable(mirror) && mirror.Coverage == CoverageFull })
	if len(bases) == 0 {
		return nil
	}
	parts := composite{slices.MaxFunc(bases, func(a, b *Mirror) int {
		return cmp.Or(cmp.Compare(a.Until, b.Until), cmp.Compare(b.failures.count, a.failures.count))
	})}
	for covered := parts[0].Until; covered != 0; covered = parts[len(parts)-1].Until {
		next := t.findMirror(func(mirror *Mirror) bool {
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
func (t *mirrorTrust) findMirrorAwaitedBy(parts composite) *Mirror {
	if !slices.ContainsFunc(parts, (*Mirror).mayHideRollback) {
		return nil
	}
	return t.findAwaitedMirror()
}

// findReadableComposite returns the composite from which reads are served after a failed overlay, or nil.
func (t *mirrorTrust) findReadableComposite() composite {
	if !t.round.hasFailedOverlay || t.round.hasSource() {
		return nil
	}
	parts := t.findComposite((*Mirror).canSupplyData)
	// A reader with the recorded size would miss a tail that Linux has saved.
	mayHideTail := t.MayHaveSavedTail && slices.ContainsFunc(parts, func(part *Mirror) bool { return part.round.status.Length > t.round.recordedSize })
	if len(parts) < 2 || mayHideTail || t.findMirrorAwaitedBy(parts) != nil {
		return nil
	}
	return parts
}
