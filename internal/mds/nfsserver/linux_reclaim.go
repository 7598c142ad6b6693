package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// linuxReclaimAttributes is the mask of the GETATTR after a Linux host's reclaiming OPEN.
var linuxReclaimAttributes = nfs4.NewBitmap(nfs4.AttrType, nfs4.AttrFileID)

// selectReclaimAttributes returns an empty mask for that GETATTR. Any attribute would make Linux discard
// the size in the reply to a GETATTR that has waited for the reclaim, and an append would then use the cached one.
func (c *compound) selectReclaimAttributes(mask nfs4.Bitmap) nfs4.Bitmap {
	if mask == linuxReclaimAttributes && c.hasExecuted(nfs4.OpOpen) && c.profile.Has(clientstate.CachesAttributes) {
		return nfs4.NewBitmap()
	}
	return mask
}
