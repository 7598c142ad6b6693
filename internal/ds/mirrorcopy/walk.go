package mirrorcopy

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/throttle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

var errBudgetExhausted = errors.New("copy budget is exhausted")

// walk finds the differing chunks of a transfer in ascending order, and starts
// their copies in the background.
type walk struct {
	*transfer
	chunks *errgroup.Group
	// runningChunks allows waiting for chunks without ending their group.
	runningChunks sync.WaitGroup
	// syncedBytes is the value of bytesCopied at the latest sync.
	syncedBytes     uint64
	hasStartedChunk bool
}

// copyChunks returns once every chunk that it started has ended. Running out of
// budget does not cancel started chunks.
func (t *transfer) copyChunks(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(t.pipelineDepth)
	walkError := (&walk{transfer: t, chunks: group}).visitObject(groupContext)
	if err := group.Wait(); err != nil {
		return err
	}
	if walkError == nil && t.isRefused.Load() {
		return errBudgetExhausted
	}
	return walkError
}

func (w *walk) visitObject(ctx context.Context) error {
	source, target := w.sourceStatus, w.targetStatus
	switch {
	case w.request.Mode == object.CopyDamagedBlocks:
		// A source that ends inside one of the target's blocks cannot replace that block.
		bounds := object.Range{Length: roundUpToBlock(target.Length)}
		if source.Length < target.Length {
			bounds.Length = roundDownToBlock(source.Length)
		}
		return visitRanges(w.store.ListDamagedRanges, w.request.Target, w.request.Epoch, bounds, func(damaged object.Range) error {
			return w.visitRange(ctx, damaged)
		})
	case source.Length == 0 || source.HasSameContent(target):
		return nil
	default:
		return w.visitRange(ctx, object.Range{Length: roundUpToBlock(source.Length)})
	}
}

// visitRange copies the differences within a block-aligned range.
func (w *walk) visitRange(ctx context.Context, bounds object.Range) error {
	w.progress.recordWalk(bounds.Offset)
	if err := w.checkBudget(ctx); err != nil {
		return err
	}
	if bounds.Length <= control.ChunkSize {
		return w.startChunk(ctx, bounds)
	}
	subrangeLength := uint64(control.ChunkSize)
	for subrangeLength*control.MaxSubrangeCount < bounds.Length {
		subrangeLength *= control.MaxSubrangeCount
	}
	request, err := w.newCompareRequest(bounds, subrangeLength)
	if err != nil {
		return err
	}
	var reply control.CompareReply
	if err := w.callSource(ctx, bounds.Offset, 0, func(ctx context.Context, client *control.Client) error {
		reply, err = client.FindDifferences(ctx, request)
		return err
	}); err != nil {
		return err
	}
	for _, extent := range reply.Extents {
		if extent.Offset < bounds.Offset || extent.Offset >= getEnd(bounds) || extent.Length != subrangeLength {
			return w.wrapSourceError(ctx, fmt.Errorf("extent %+v is not a subrange of %+v", extent, bounds))
		}
		extent.Length = min(extent.Length, getEnd(bounds)-extent.Offset)
		// The digests of a clipped subrange include bytes outside bounds, so
		// only its blocks can tell whether there is anything to erase.
		if extent.IsHole && extent.Length == subrangeLength {
			err = w.eraseRange(extent.Range)
		} else {
			err = w.visitRange(ctx, extent.Range)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *walk) checkBudget(ctx context.Context) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if w.isRefused.Load() || w.hasProgress.Load() && time.Now().After(w.deadline) {
		return errBudgetExhausted
	}
	return nil
}

// limitUnsyncedBytes syncs whenever the copied bytes have doubled. Otherwise a
// slow disk would queue far more than it can make durable within the budget.
func (w *walk) limitUnsyncedBytes(ctx context.Context) error {
	if w.bytesCopied.Load() <= max(2*w.syncedBytes, control.ChunkSize) {
		return nil
	}
	w.syncedBytes = w.bytesCopied.Load()
	if err := w.store.Sync(); err != nil {
		return err
	}
	return w.checkBudget(ctx)
}

// startChunk waits for the throttle and for a free pipeline slot. It acquires
// the whole chunk from the throttle, and refunds the part that already matched.
func (w *walk) startChunk(ctx context.Context, chunk object.Range) error {
	if err := w.limitUnsyncedBytes(ctx); err != nil {
		return err
	}
	isFirst, deadline := !w.hasStartedChunk, w.deadline
	w.hasStartedChunk = true
	if isFirst {
		// No throttle can refuse this chunk, so a wait would only delay the file's writer.
		// The metadata server paces the starts of copies instead.
		deadline = time.Now()
	}
	isThrottled := w.request.Priority != object.CopyUnthrottled
	if isThrottled {
		if err := w.acquireChunk(ctx, chunk.Length, deadline); err != nil {
			return err
		}
	}
	w.recordChunkStart(chunk)
	w.runningChunks.Add(1)
	w.chunks.Go(func() error {
		defer w.runningChunks.Done()
		receivedLength, err := w.copyChunk(ctx, chunk, deadline, !isFirst)
		if isThrottled {
			w.service.config.Throttle.Refund(chunk.Length - receivedLength)
		}
		return err
	})
	return nil
}

// acquireChunk returns nil if the throttle admits length bytes before deadline, or
// if the copy needs them to make any progress.
func (w *walk) acquireChunk(ctx context.Context, length uint64, deadline time.Time) error {
	limit := w.service.config.Throttle
	isAdmitted, err := limit.Acquire(ctx, throttle.Request{ByteCount: length, Deadline: deadline, IsPause: w.request.Priority == object.CopyInPause})
	if err != nil {
		return err
	}
	if !isAdmitted || time.Now().After(w.deadline) {
		w.runningChunks.Wait()
	}
	if err = w.checkBudget(ctx); err == nil && !isAdmitted && w.hasProgress.Load() {
		err = errBudgetExhausted
	}
	if err != nil {
		limit.Refund(length)
	}
	return err
}

// newCompareRequest describes the target's content in bounds.
func (t *transfer) newCompareRequest(bounds object.Range, subrangeLength uint64) (control.CompareRequest, error) {
	count := (bounds.Length + subrangeLength - 1) / subrangeLength
	digests, err := t.store.GetDigests(t.request.Target, t.request.Epoch, bounds.Offset, subrangeLength, int(count))
	for len(digests) > 0 && digests[len(digests)-1] == (object.Digest{}) {
		digests = digests[:len(digests)-1]
	}
	return control.CompareRequest{
		Source: t.getSource(), Offset: bounds.Offset, SubrangeLength: subrangeLength, SubrangeCount: uint32(count),
		TargetDigests: digests, TargetLength: t.targetStatus.Length,
	}, err
}
