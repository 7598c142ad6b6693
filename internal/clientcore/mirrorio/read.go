package mirrorio

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// slowReadTimeout is how long a read waits for a mirror before it tries the others.
const slowReadTimeout = time.Second

// ReadMirror fills buffer from one mirror. count is less than len(buffer) only
// at the end of the object.
func (p *Pool) ReadMirror(ctx context.Context, mirror Mirror, offset uint64, buffer []byte) (count int, err error) {
	result, err := p.Read(ctx, []Mirror{mirror}, offset, buffer)
	return result.Count, err
}

// MirrorVersion identifies the client writes that one mirror of a layout had during a read.
type MirrorVersion struct {
	MirrorIndex int
	LastWrite   object.WritePosition
}

// ReadResult is the outcome of Pool.Read.
type ReadResult struct {
	// Count is the number of bytes before the end of the object.
	Count   int
	Version MirrorVersion
	// Failures lists the mirrors that failed, also if the read succeeded.
	Failures []Failure
}

// Read fills buffer from the first mirror that works, and zeroes the part after the end of the object.
func (p *Pool) Read(ctx context.Context, mirrors []Mirror, offset uint64, buffer []byte) (ReadResult, error) {
	var failures []Failure
	var storage [8]int
	queue := storage[:0]
	for index := range mirrors {
		queue = append(queue, index)
	}
	for position := 0; position < len(queue); position++ {
		index := queue[position]
		mayPostpone := position < len(mirrors) && position < len(queue)-1
		if mayPostpone && p.isSlow(mirrors[index].Address) {
			queue = append(queue, index)
			continue
		}
		attemptCtx, cancel := ctx, context.CancelFunc(func() {})
		if mayPostpone {
			attemptCtx, cancel = context.WithTimeout(ctx, slowReadTimeout)
		}
		count, lastWrite, err := p.readPieces(attemptCtx, mirrors[index], offset, buffer)
		isSlow := isCanceled(attemptCtx, err)
		cancel()
		switch {
		case err == nil:
			clear(buffer[count:])
			return ReadResult{count, MirrorVersion{index, lastWrite}, failures}, nil
		case ctx.Err() != nil:
			return ReadResult{Failures: failures}, combineFailures(ctx, failures)
		case isSlow:
			p.markSlow(mirrors[index].Address)
			queue = append(queue, index)
		default:
			failures = append(failures, Failure{index, mirrors[index].Address, OperationRead, offset, uint64(len(buffer)), err})
		}
	}
	return ReadResult{Failures: failures}, combineFailures(ctx, failures)
}

func (p *Pool) readPieces(ctx context.Context, mirror Mirror, offset uint64, buffer []byte) (count int, lastWrite object.WritePosition, err error) {
	for count < len(buffer) {
		piece := buffer[count:min(len(buffer), count+MaxTransferSize)]
		args := &nfs3.ReadArgs{FileHandle: mirror.Handle, Offset: offset + uint64(count), Count: uint32(len(piece))}
		var result nfs3.ReadResult
		if err := p.call(ctx, mirror.Address, nfs3.ProcedureRead, args, &result, piece); err != nil {
			return 0, lastWrite, err
		}
		lastWrite = result.GetLastWrite()
		switch count += len(result.Data); {
		case result.Status != nfs3.OK:
			return 0, lastWrite, result.Status
		case result.EOF:
			return count, lastWrite, nil
		case len(result.Data) == 0:
			return 0, lastWrite, errors.New("server returned no data before the end of the object")
		}
	}
	return count, lastWrite, nil
}
