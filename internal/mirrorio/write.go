package mirrorio

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/nfs3"
)

// MaxTransferSize is the most data in one call. Longer I/O is split.
const MaxTransferSize = 1 << 20

// ErrVerifierChanged means that a data server may have lost unstable writes.
var ErrVerifierChanged = errors.New("write verifier changed")

// Mirror is one copy of a file.
type Mirror struct {
	Address string
	Handle  []byte
}

// Verifiers holds the write verifier of each mirror.
type Verifiers []nfs3.Verifier

// WriteStable writes data to all mirrors in parallel, and returns nil once it is
// durable on each. It waits for every mirror, also after one has failed.
func (p *Pool) WriteStable(ctx context.Context, mirrors []Mirror, offset uint64, data []byte) error {
	return runOnAll(ctx, mirrors, Failure{Operation: OperationWrite, Offset: offset, Length: uint64(len(data))}, func(index int) error {
		_, err := p.writeMirror(ctx, mirrors[index], offset, data, nfs3.FileSync)
		return err
	})
}

// WriteUnstable is like WriteStable, but data is durable only after a Commit
// with the returned verifiers.
func (p *Pool) WriteUnstable(ctx context.Context, mirrors []Mirror, offset uint64, data []byte) (Verifiers, error) {
	verifiers := make(Verifiers, len(mirrors))
	return verifiers, runOnAll(ctx, mirrors, Failure{Operation: OperationWrite, Offset: offset, Length: uint64(len(data))}, func(index int) (err error) {
		verifiers[index], err = p.writeMirror(ctx, mirrors[index], offset, data, nfs3.Unstable)
		return err
	})
}

// Commit makes durable all earlier writes that returned the expected verifiers.
func (p *Pool) Commit(ctx context.Context, mirrors []Mirror, expected Verifiers) error {
	return runOnAll(ctx, mirrors, Failure{Operation: OperationCommit}, func(index int) error {
		var result nfs3.CommitResult
		mirror := mirrors[index]
		if err := p.call(ctx, mirror.Address, nfs3.ProcedureCommit, &nfs3.CommitArgs{FileHandle: mirror.Handle}, &result, nil); err != nil {
			return err
		}
		if result.Status == nfs3.OK && result.Verifier != expected[index] {
			return ErrVerifierChanged
		}
		return result.Status.Err()
	})
}

func (p *Pool) writeMirror(ctx context.Context, mirror Mirror, offset uint64, data []byte, stability nfs3.Stability) (verifier nfs3.Verifier, err error) {
	var call struct {
		args   nfs3.WriteArgs
		result nfs3.WriteResult
	}
	for written := 0; written < len(data); written += int(call.result.Count) {
		piece := data[written:min(len(data), written+MaxTransferSize)]
		call.args = nfs3.WriteArgs{FileHandle: mirror.Handle, Offset: offset + uint64(written), Stability: stability, Data: piece}
		if err := p.call(ctx, mirror.Address, nfs3.ProcedureWrite, &call.args, &call.result, nil); err != nil {
			return verifier, err
		}
		switch result := &call.result; {
		case result.Status != nfs3.OK:
			return verifier, result.Status
		case result.Count == 0 || int(result.Count) > len(piece) || result.Stability < stability:
			return verifier, fmt.Errorf("server wrote %d of %d bytes with stability %d, expected %d", result.Count, len(piece), result.Stability, stability)
		case written > 0 && result.Verifier != verifier:
			return verifier, ErrVerifierChanged
		}
		verifier = call.result.Verifier
	}
	return verifier, nil
}

// runOnAll runs operation for each mirror in parallel. template describes the I/O.
func runOnAll(ctx context.Context, mirrors []Mirror, template Failure, operation func(index int) error) error {
	if len(mirrors) == 0 {
		return fmt.Errorf("%s without mirrors", template.Operation)
	}
	errs := make([]error, len(mirrors))
	var others sync.WaitGroup
	for index := 1; index < len(mirrors); index++ {
		others.Go(func() { errs[index] = operation(index) })
	}
	errs[0] = operation(0)
	others.Wait()

	var failures []Failure
	isComplete := true
	for index, err := range errs {
		isComplete = isComplete && err == nil
		if err != nil && !isCanceled(ctx, err) {
			failure := template
			failure.MirrorIndex, failure.Address, failure.Err = index, mirrors[index].Address, err
			failures = append(failures, failure)
		}
	}
	if isComplete {
		return nil
	}
	return combineFailures(ctx, failures)
}
