package openstate

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// denyOtherWriters is the denial of an open that runs its file as a program. It is durable like the other denials. Unlike
// that of ShareWrite, it spares its own client, whose kernel knows its writers exactly, and waits for no client in grace.
const denyOtherWriters Share = 1 << 2

// ErrProgramBusy means that one client would write a file while another runs it.
var ErrProgramBusy = fmt.Errorf("the file cannot be written and executed at once: %w", nfs4.ErrShareDenied)

func (f *file) isExecutedByOtherClient(client clientstate.Key) bool {
	held, unreclaimed := f.collectDenials(client, func(h *holder, _ *open) bool { return h.client != client })
	return (held|unreclaimed)&denyOtherWriters != 0
}

// conflictsWithExecution refuses no reclaim, which could lose unsaved writes.
func (f *file) conflictsWithExecution(request OpenRequest) bool {
	switch {
	case request.IsReclaim:
		return false
	case request.Access&ShareWrite != 0:
		return f.isExecutedByOtherClient(request.Client)
	default:
		return request.IsExecution && f.hadWriter && f.collectAccess(func(h *holder, _ *open) bool { return h.client != request.Client })&ShareWrite != 0
	}
}
