package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxRemovedTailCount bounds Record.RemovedTails. Beyond it the two oldest ranges merge, which can
// only give an error to a writer that was cut off while that many others lost their tails.
const maxRemovedTailCount = 8

// EpochRange is the epochs above After, up to and including Through.
type EpochRange struct {
	After, Through object.Epoch
}

// recordRemovedTail records the removal of writes from the latest series of consecutive grants.
// The writer may know only an earlier one of them, because the reply to a LAYOUTGET can be lost.
func (t *tailTracker) recordRemovedTail() {
	t.recordRemovedWrites(EpochRange{After: t.Succession.getSeriesStart(), Through: t.GrantEpoch})
}

func (r *Record) recordRemovedWrites(removed EpochRange) {
	ranges := slices.DeleteFunc(slices.Clone(r.RemovedTails), func(earlier EpochRange) bool { return earlier.After == removed.After })
	ranges = append(ranges, removed)
	if len(ranges) > maxRemovedTailCount {
		ranges[1].After = min(ranges[0].After, ranges[1].After)
		ranges = ranges[1:]
	}
	r.RemovedTails = ranges
}

// MayHaveRemovedWrites reports whether the file may lack uncommitted writes that every
// mirror had acknowledged by the end of the grant with epoch.
func (t *tailTracker) MayHaveRemovedWrites(epoch object.Epoch) bool {
	return slices.ContainsFunc(t.RemovedTails, func(removed EpochRange) bool { return removed.After < epoch && epoch <= removed.Through })
}
