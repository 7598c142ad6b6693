package mirrorcopy

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// syncIntervalBytes limits the unsynced bytes of a copy. That bounds both
	// the final sync, which follows the budget, and the delay of client syncs.
	syncIntervalBytes = 8 << 20
	// maxSourceDelay limits the delay of one chunk by the throttle of the source.
	maxSourceDelay = time.Minute
)

var chunkBuffers = sync.Pool{New: func() any { return new([control.ChunkSize]byte) }}

// copyChunk transfers the differing blocks of a block-aligned range of at most
// control.ChunkSize bytes, and returns the number of data bytes that it received.
// The throttle of the source may delay it until deadline, and then refuse it if canRefuse.
func (t *transfer) copyChunk(ctx context.Context, chunk object.Range, deadline time.Time, canRefuse bool) (uint64, error) {
	request, err := t.newCompareRequest(chunk, object.BlockSize)
	if err != nil {
		return 0, err
	}
	if request.Priority = t.request.Priority; request.Priority != object.CopyUnthrottled {
		request.MaxDelay, request.CanRefuse = min(max(time.Until(deadline), 0), maxSourceDelay), canRefuse
	}
	buffer := chunkBuffers.Get().(*[control.ChunkSize]byte)
	defer chunkBuffers.Put(buffer)
	var reply control.CompareReply
	if err := t.callSource(ctx, chunk.Offset, request.MaxDelay, func(ctx context.Context, client *control.Client) error {
		if reply, err = client.ReadDifferences(ctx, request, buffer[:chunk.Length]); err != nil {
			return err
		}
		return checkChunkReply(reply, chunk)
	}); err != nil {
		return 0, err
	}
	if reply.IsRefused {
		t.isRefused.Store(true)
	}
	t.skippedBlockCount.Add(uint64(reply.DamagedBlockCount))
	return uint64(len(reply.Data)), t.applyChunk(ctx, chunk, reply)
}

func (t *transfer) applyChunk(ctx context.Context, chunk object.Range, reply control.CompareReply) error {
	// The bytes between the extents are equal already, unless the source has withheld some.
	recordProgress := func(offset uint64) error {
		if reply.IsRefused || reply.DamagedBlockCount > 0 {
			return nil
		}
		return t.recordChunkProgress(chunk, offset)
	}
	data := reply.Data
	for _, extent := range reply.Extents {
		err := recordProgress(extent.Offset)
		switch {
		case err != nil:
		case ctx.Err() != nil:
			err = context.Cause(ctx)
		case extent.IsHole:
			err = t.eraseRange(extent.Range)
		default:
			err = t.writeData(extent.Offset, data[:extent.Length])
			data = data[extent.Length:]
		}
		if err != nil {
			return err
		}
	}
	return recordProgress(getEnd(chunk))
}

func checkChunkReply(reply control.CompareReply, chunk object.Range) error {
	offset, end := chunk.Offset, getEnd(chunk)
	for _, extent := range reply.Extents {
		if extent.Offset < offset || extent.Offset >= end || extent.Length > end-extent.Offset {
			return fmt.Errorf("extent %+v is out of order or outside chunk %+v", extent, chunk)
		}
		offset = getEnd(extent.Range)
	}
	if expectedLength := sumDataLengths(reply.Extents); uint64(len(reply.Data)) != expectedLength {
		return fmt.Errorf("chunk %+v has %d data bytes, expected %d", chunk, len(reply.Data), expectedLength)
	}
	return nil
}

func (t *transfer) eraseRange(hole object.Range) error {
	if err := t.store.PunchHole(t.request.Target, t.request.Epoch, hole); err != nil {
		return err
	}
	t.hasProgress.Store(true)
	return nil
}

// writeData writes bytes of the source to the target.
func (t *transfer) writeData(offset uint64, data []byte) error {
	end, targetLength := offset+uint64(len(data)), t.targetStatus.Length
	paddingLength := uint64(0)
	switch t.request.Mode {
	case object.CopyDifferences:
		// The source's last block replaces all of the target's block, which may be longer and damaged.
		paddingLength = max(end, min(roundUpToBlock(end), targetLength)) - end
	case object.CopyDamagedBlocks:
		data = data[:min(end, targetLength)-offset]
	case object.CopyWrittenRanges:
		if t.hasSameBytes(offset, data) {
			return nil
		}
	}
	length := uint64(len(data))
	data = append(slices.Clip(data), make([]byte, paddingLength)...)
	if err := t.store.Write(t.request.Target, newCopyAccess(t.request.Epoch), offset, data, false); err != nil {
		return err
	}
	t.hasProgress.Store(true)
	t.service.bytesCopied.Add(length)
	if total := t.bytesCopied.Add(length); total/syncIntervalBytes != (total-length)/syncIntervalBytes {
		return t.store.Sync()
	}
	return nil
}

// hasSameBytes recognizes a written range that an earlier call has copied.
// Digests cannot, if the range covers only a part of its blocks. A range of two
// blocks' length or more includes a whole block, which is known to differ.
func (t *transfer) hasSameBytes(offset uint64, data []byte) bool {
	if len(data) >= 2*object.BlockSize {
		return false
	}
	existing := make([]byte, len(data))
	count, _, err := t.store.Read(t.request.Target, newCopyAccess(t.request.Epoch), offset, existing)
	return err == nil && bytes.Equal(existing[:count], data)
}
