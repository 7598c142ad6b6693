package control

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// maxRunCount lets a RunList fit into the service state of a store.
const maxRunCount = 48

// Run has the Boot and the BootSequence of an Identity.
type Run struct {
	Boot         object.BootID
	BootSequence uint64
}

// RunList has the latest runs of a store, the oldest first. It reveals a rollback
// even after later writes have raised the store's sequence number again.
type RunList []Run

// CodeXDR implements xdr.Value.
func (l *RunList) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, (*[]Run)(l), maxRunCount, func(c *xdr.Codec, run *Run) {
		xdr.Uint64(c, &run.Boot)
		xdr.Uint64(c, &run.BootSequence)
	})
}

// AppendRun drops the oldest run of a full list.
func (l *RunList) AppendRun(run Run) { *l = append((*l)[max(0, len(*l)+1-maxRunCount):], run) }

// CheckRun reports whether the list has the run boot, and whether the store has since lost the sequence number
// that this run had reached. If boot is not listed, it precedes the list or was rolled back: the first run tells which.
func (l *RunList) CheckRun(boot object.BootID, sequence uint64) (isListed, isRolledBack bool) {
	index := slices.IndexFunc(*l, func(run Run) bool { return run.Boot == boot })
	return index >= 0, slices.ContainsFunc((*l)[index+1:], func(run Run) bool { return run.BootSequence < sequence })
}
