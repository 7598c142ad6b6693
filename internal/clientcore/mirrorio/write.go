package mirrorio

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/goroutine"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MaxTransferSize is the most data in one call. Longer I/O is split.
const MaxTransferSize = 1 << 20

// Mirror is one copy of a file.
type Mirror struct {
	Address string
	Handle  []byte
}

// WriteStable writes data to all mirrors in parallel, and returns nil once it is
// durable on each. It waits for every mirror, also after one has failed.
func (p *Pool) WriteStable(ctx context.Context, mirrors []Mirror, offset uint64, data []byte) error {
	return p.WriteWithSequences(ctx, mirrors, offset, data, make([]object.SignedSequence, len(mirrors)))
}

// WriteWithSequences is WriteStable. It also fills sequences, which is parallel to
// mirrors, with the sequence numbers that cover the write.
func (p *Pool) WriteWithSequences(ctx context.Context, mirrors []Mirror, offset uint64, data []byte, sequences []object.SignedSequence) error {
	if len(mirrors) == 0 {
		return errors.New("write without mirrors")
	}
	errs := make([]error, len(mirrors))
	var others sync.WaitGroup
	for index := 1; index < len(mirrors); index++ {
		others.Go(func() {
			goroutine.GrowStack()
			errs[index] = p.writeMirror(ctx, mirrors[index], offset, data, &sequences[index])
		})
	}
	errs[0] = p.writeMirror(ctx, mirrors[0], offset, data, &sequences[0])
	others.Wait()

	var failures []Failure
	isComplete := true
	for index, err := range errs {
		isComplete = isComplete && err == nil
		if err != nil && !isCanceled(ctx, err) {
			failures = append(failures, Failure{index, mirrors[index].Address, OperationWrite, offset, uint64(len(data)), err})
		}
	}
	if isComplete {
		return nil
	}
	return combineFailures(ctx, failures)
}

func (p *Pool) writeMirror(ctx context.Context, mirror Mirror, offset uint64, data []byte, sequence *object.SignedSequence) error {
	var call struct {
		args   nfs3.WriteArgs
		result nfs3.WriteResult
	}
	for written := 0; written < len(data); written += int(call.result.Count) {
		piece := data[written:min(len(data), written+MaxTransferSize)]
		call.args = nfs3.WriteArgs{FileHandle: mirror.Handle, Offset: offset + uint64(written), Stability: nfs3.FileSync, Data: piece}
		if err := p.call(ctx, mirror.Address, nfs3.ProcedureWrite, &call.args, &call.result, nil); err != nil {
			return err
		}
		switch result := &call.result; {
		case result.Status != nfs3.OK:
			return result.Status
		case result.Count == 0 || int(result.Count) > len(piece) || result.Stability != nfs3.FileSync:
			return fmt.Errorf("server wrote %d of %d bytes with stability %d, expected %d", result.Count, len(piece), result.Stability, nfs3.FileSync)
		}
	}
	*sequence = call.result.GetDurableSequence()
	return nil
}
