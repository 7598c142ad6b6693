package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/control"
	"github.com/marrick-sequencing/mirrorfs/internal/object"
)

// establishSource makes f.Source a fenced mirror that holds all saved data and
// sets round.hasSource. Until it can, it returns the step that leads there.
func (f *File) establishSource() Action {
	candidates := f.selectMirrors(func(mirror *Mirror) bool { return mirror.isFenced() && mirror.IsComplete() })
	if len(candidates) == 0 {
		return f.planComposite()
	}
	source := slices.MaxFunc(candidates, f.compareSources)
	if source.IsSuspect {
		if action, isNeeded := f.planRollbackCheck(source); isNeeded {
			return action
		}
	}
	if source.round.status.DamagedBlockCount > 0 {
		for _, donor := range candidates {
			if donor != source && !donor.round.hasHealed && (source.IsSuspect || !donor.IsSuspect) {
				return f.planCopy(control.CopyDamagedBlocks, donor, source)
			}
		}
	}
	f.publish(source)
	f.designateSource(source)
	f.recoverSize(source.round.status.Length)
	f.recordEvent(Event{Kind: EventSource, Store: source.Store})
	f.dataBytes = source.round.status.DataBlockCount * object.BlockSize
	f.round.hasSource = true
	return Action{}
}

// compareSources orders complete mirrors; the greatest is the best source.
// A rollback loses saved data and an error does not, so the signs of one come first.
func (f *File) compareSources(a, b *Mirror) int {
	prefer := func(isPreferred func(*Mirror) bool) int {
		switch first, second := isPreferred(a), isPreferred(b); {
		case first == second:
			return 0
		case first:
			return 1
		}
		return -1
	}
	if a.IsSuspect && b.IsSuspect && compareWrites(a, b) != 0 {
		return compareWrites(a, b)
	}
	return cmp.Or(
		prefer(func(mirror *Mirror) bool { return !mirror.IsSuspect }),
		prefer(func(mirror *Mirror) bool { return mirror.round.status.DamagedBlockCount == 0 }),
		prefer(func(mirror *Mirror) bool { return !mirror.HasError }),
		prefer(func(mirror *Mirror) bool { return mirror.round.status.Length >= f.round.recordedSize }),
		prefer(func(mirror *Mirror) bool { return mirror.Serial == f.Source }),
		compareWrites(a, b))
}

// planRollbackCheck handles a best source whose server restarted with unverified
// writes. Another mirror may hold saved writes that it lacks, so the repair
// waits for every such mirror, and the ranges written to a partial mirror win.
func (f *File) planRollbackCheck(source *Mirror) (action Action, isNeeded bool) {
	for _, other := range f.selectMirrors((*Mirror).ReceivesWrites) {
		switch {
		case !other.isFenced():
			if f.getServer(other).State != ServerDead {
				return blockOnServer(other), true
			}
		case other.Coverage == CoveragePartial && !other.round.hasHealed && (!other.IsSuspect || compareWrites(other, source) >= 0):
			return f.planCopy(control.CopyWrittenRanges, other, source), true
		}
	}
	return Action{}, false
}

// planComposite rebuilds a source when no complete mirror is reachable: it
// writes the partial mirrors, oldest first, over the newest replaced mirror.
// It starts only if their coverage reaches the present without a gap.
func (f *File) planComposite() Action {
	blocked := Action{Blocker: Blocker{Cause: BlockedByNoSource}}
	bases := f.selectMirrors(func(mirror *Mirror) bool { return mirror.isFenced() && mirror.Coverage == CoverageFull })
	if len(bases) == 0 {
		return blocked
	}
	base := slices.MaxFunc(bases, func(a, b *Mirror) int { return cmp.Compare(a.Until, b.Until) })
	var first *Mirror
	for covered := base.Until; covered != 0; {
		next := f.findMirror(func(mirror *Mirror) bool {
			return mirror.isFenced() && mirror.Coverage == CoveragePartial &&
				mirror.From <= covered && (mirror.Until == 0 || mirror.Until > covered)
		})
		if next == nil {
			return blocked
		}
		first, covered = cmp.Or(first, next), next.Until
	}
	return f.planCopy(control.CopyWrittenRanges, first, base)
}
