package mirrorcopy

import (
	"cmp"
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/throttle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// scrubTarget reads every block of a target that has known damage. Digests are computed
// from stored checksums, so a damaged block that nobody has read would match the source.
//
// The scrub can take many copies, and none replaces a block before it has finished.
// The known damage thereby remains as the durable reason to repeat it after a restart.
// It ends at the length that the target had at its start, because a writer could outrun it.
func (t *transfer) scrubTarget(ctx context.Context) (isFinished bool, err error) {
	offset, end := uint64(0), t.targetStatus.Length
	if stored, isStarted := t.service.scrubOffsets.Load(t.request.Target); isStarted {
		remaining := stored.(object.Range)
		offset, end = remaining.Offset, min(end, getEnd(remaining))
	} else if t.targetStatus.DamagedBlockCount == 0 {
		return true, nil
	}
	for offset < end {
		offset, err = t.store.ScrubObject(t.request.Target, offset)
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return false, err
		}
		t.service.scrubOffsets.Store(t.request.Target, object.Range{Offset: min(offset, end), Length: end - min(offset, end)})
		if offset >= end {
			break
		}
		if mayContinue, err := t.acquireScrubStep(ctx); !mayContinue {
			return false, err
		}
	}
	return true, nil
}

// acquireScrubStep reports whether the budget and the throttle allow the read of another chunk.
func (t *transfer) acquireScrubStep(ctx context.Context) (isAdmitted bool, err error) {
	hasBudget := time.Now().Before(t.deadline)
	if !hasBudget || t.request.Priority == object.CopyUnthrottled {
		return hasBudget, nil
	}
	limit := t.service.config.Throttle
	isAdmitted, err = limit.Acquire(ctx, throttle.Request{
		ByteCount: control.ChunkSize, Deadline: t.deadline, IsPause: t.request.Priority == object.CopyInPause,
	})
	if err == nil && !isAdmitted {
		limit.Refund(control.ChunkSize)
	}
	return isAdmitted && err == nil, err
}
