package mirrorio

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
)

// SeekContent returns the result of nfs3.ProcedureSeek from the first mirror that has one. It reports
// no failure, because the next read finds its cause.
func (p *Pool) SeekContent(ctx context.Context, mirrors []Mirror, offset uint64, seeksHole bool) (foundOffset uint64, isAnswered bool) {
	for _, mirror := range mirrors {
		attemptCtx, cancel := context.WithTimeout(ctx, slowReadTimeout)
		args := &nfs3.SeekArgs{FileHandle: mirror.Handle, Offset: offset, SeeksHole: seeksHole}
		var result nfs3.SeekResult
		err := p.call(attemptCtx, mirror.Address, nfs3.ProcedureSeek, args, &result, nil)
		cancel()
		if err == nil && result.Status == nfs3.OK {
			return result.Offset, true
		}
	}
	return 0, false
}
