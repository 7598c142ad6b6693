package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Linux keeps the ACCESS results of a directory for as long as its change attribute stays the same, and searches
// the directory without a request. So the attribute that such a host sees also depends on its export rule.
const (
	rootSquashChangeBit uint64 = 1 << 62
	readOnlyChangeBit   uint64 = 1 << 61
)

// getDirectoryChangeMask returns the bits that the client sees inverted in the change attribute of every directory.
func (c *compound) getDirectoryChangeMask() (mask uint64) {
	if !c.profile.Has(clientstate.CachesAttributes) {
		return 0
	}
	if !c.peer.access.TrustsRoot {
		mask |= rootSquashChangeBit
	}
	if c.peer.access.IsReadOnly {
		mask |= readOnlyChangeBit
	}
	return mask
}

// maskDirectoryChanges applies getDirectoryChangeMask to the result of a successful operation.
func (c *compound) maskDirectoryChanges(result xdr.Value) {
	mask := c.getDirectoryChangeMask()
	if mask == 0 {
		return
	}
	applyMask := func(change *nfs4.ChangeInfo) {
		if *change != (nfs4.ChangeInfo{}) { // The zero value describes no directory.
			change.Before, change.After = change.Before^mask, change.After^mask
		}
	}
	switch result := result.(type) {
	case *nfs4.OpenResult:
		applyMask(&result.ChangeInfo)
	case *nfs4.CreateResult:
		applyMask(&result.ChangeInfo)
	case *nfs4.LinkResult:
		applyMask(&result.ChangeInfo)
	case *nfs4.RemoveResult:
		applyMask(&result.ChangeInfo)
	case *nfs4.RenameResult:
		applyMask(&result.Source)
		applyMask(&result.Target)
	}
}
