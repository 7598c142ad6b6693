package mirrorio

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// WriteVector writes extents to each mirror in order, with one call, and returns nil once they are
// durable on all. Their total size is at most MaxTransferSize. It fills sequences, which is parallel
// to mirrors. After an error, even a refusal, a mirror may hold any prefix of extents.
func (p *Pool) WriteVector(ctx context.Context, mirrors []Mirror, extents []nfs3.Extent, sequences []object.SignedSequence) error {
	return writeEachMirror(ctx, mirrors, extents, func(index int) error {
		args := &nfs3.WriteVectorArgs{FileHandle: mirrors[index].Handle, Extents: extents}
		expected := nfs3.WriteResult{Count: uint32(nfs3.CountBytes(extents)), Stability: nfs3.FileSync}
		return p.callForWriteResult(ctx, mirrors[index].Address, nfs3.ProcedureWriteVector, args, expected, &sequences[index])
	})
}

// WriteSeries is WriteVector with one call for each extent, so each can have MaxTransferSize.
// No mirror has applied, or will apply, the extents from index reachedCount on.
//
// Only the last call waits for a sync, which covers the earlier ones: a data server has
// one log, and its restart in between would make the filehandle stale.
func (p *Pool) WriteSeries(ctx context.Context, mirrors []Mirror, extents []nfs3.Extent, sequences []object.SignedSequence) (reachedCount int, err error) {
	reachedCounts := make([]int, len(mirrors))
	err = writeEachMirror(ctx, mirrors, extents, func(mirrorIndex int) (err error) {
		mirror := mirrors[mirrorIndex]
		for index := 0; index < len(extents) && err == nil; index++ {
			args := &nfs3.WriteArgs{FileHandle: mirror.Handle, Offset: extents[index].Offset, Stability: nfs3.Unstable, Data: extents[index].Data}
			if index == len(extents)-1 {
				args.Stability = nfs3.FileSync
			}
			expected := nfs3.WriteResult{Count: uint32(len(args.Data)), Stability: args.Stability}
			if err = p.callForWriteResult(ctx, mirror.Address, nfs3.ProcedureWrite, args, expected, &sequences[mirrorIndex]); !IsRefusal(err) {
				reachedCounts[mirrorIndex]++
			}
		}
		return err
	})
	return slices.Max(reachedCounts), err
}

// callForWriteResult fails unless the result has the count and at least the stability of expected.
func (p *Pool) callForWriteResult(ctx context.Context, address string, procedure uint32, args xdr.Value, expected nfs3.WriteResult, sequence *object.SignedSequence) error {
	var result nfs3.WriteResult
	switch err := p.call(ctx, address, procedure, args, &result, nil); {
	case err != nil:
		return err
	case result.Status != nfs3.OK:
		return result.Status
	case result.Count != expected.Count || result.Stability < expected.Stability:
		return fmt.Errorf("server wrote %d of %d bytes with stability %d, expected %d", result.Count, expected.Count, result.Stability, expected.Stability)
	}
	*sequence = result.GetDurableSequence()
	return nil
}

// writeEachMirror runs write for all mirrors in parallel. Each failure has a range that covers extents.
func writeEachMirror(ctx context.Context, mirrors []Mirror, extents []nfs3.Extent, write func(mirrorIndex int) error) error {
	errs := make([]error, len(mirrors))
	var writers sync.WaitGroup
	for index := range mirrors {
		writers.Go(func() { errs[index] = write(index) })
	}
	writers.Wait()
	if errors.Join(errs...) == nil {
		return nil
	}
	start := extents[0].Offset
	end := start
	for _, extent := range extents {
		start = min(start, extent.Offset)
		end = max(end, extent.Offset+uint64(len(extent.Data)))
	}
	var failures []Failure
	for index, err := range errs {
		if err != nil && !isCanceled(ctx, err) {
			failures = append(failures, Failure{index, mirrors[index].Address, OperationWrite, start, end - start, err})
		}
	}
	return combineFailures(ctx, failures)
}
