package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RunIfClosed calls run while no client can open file id. It returns nfs4.ErrFileOpen if a client has the file open or may
// still use an expired open, and nfs4.ErrGrace while that is unknown. run must not call the Table.
func (t *Table) RunIfClosed(id object.FileID, run func() error) error {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	switch {
	case f.openCount > 0:
		return nfs4.ErrFileOpen
	case t.mayHaveUnreclaimedOpen(f):
		return nfs4.ErrGrace
	case t.mayHaveUnknownOpen(f), t.HasExpiredOpen(id), t.observer.HasUnfinishedWrites(id):
		return nfs4.ErrFileOpen
	}
	return run()
}
