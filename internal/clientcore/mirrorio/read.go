package mirrorio

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
)

// slowReadTimeout is how long a read waits for a mirror before it tries the others.
const slowReadTimeout = time.Second

// ReadMirror fills buffer from one mirror. count is less than len(buffer) only
// at the end of the object.
func (p *Pool) ReadMirror(ctx context.Context, mirror Mirror, offset uint64, buffer []byte) (count int, err error) {
	count, _, err = p.Read(ctx, []Mirror{mirror}, offset, buffer)
	return count, err
}

// Read fills buffer from the first mirror that works, and zeroes buffer[count:],
// the part after the end of the object. failures lists the mirrors that failed,
// also if err is nil. A slow mirror is not a failure: it is tried again last.
func (p *Pool) Read(ctx context.Context, mirrors []Mirror, offset uint64, buffer []byte) (count int, failures []Failure, err error) {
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
		count, err = p.readPieces(attemptCtx, mirrors[index], offset, buffer)
		isSlow := isCanceled(attemptCtx, err)
		cancel()
		switch {
		case err == nil:
			clear(buffer[count:])
			return count, failures, nil
		case ctx.Err() != nil:
			return 0, failures, combineFailures(ctx, failures)
		case isSlow:
			p.markSlow(mirrors[index].Address)
			queue = append(queue, index)
		default:
			failures = append(failures, Failure{index, mirrors[index].Address, OperationRead, offset, uint64(len(buffer)), err})
		}
	}
	return 0, failures, combineFailures(ctx, failures)
}

func (p *Pool) readPieces(ctx context.Context, mirror Mirror, offset uint64, buffer []byte) (count int, err error) {
	for count < len(buffer) {
		piece := buffer[count:min(len(buffer), count+MaxTransferSize)]
		args := &nfs3.ReadArgs{FileHandle: mirror.Handle, Offset: offset + uint64(count), Count: uint32(len(piece))}
		var result nfs3.ReadResult
		if err := p.call(ctx, mirror.Address, nfs3.ProcedureRead, args, &result, piece); err != nil {
			return 0, err
		}
		switch count += len(result.Data); {
		case result.Status != nfs3.OK:
			return 0, result.Status
		case result.EOF:
			return count, nil
		case len(result.Data) == 0:
			return 0, errors.New("server returned no data before the end of the object")
		}
	}
	return count, nil
}
