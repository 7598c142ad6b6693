package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// selectCloseAttributes removes withheld attributes from the mask of a GETATTR that precedes a Linux host's CLOSE.
// NFS4ERR_DELAY could deadlock: it lasts until the stale layout ends, and Linux can defer that
// layout's recall until the CLOSE succeeds. The next OPEN fetches the attributes.
//
// Without contentAttributes the result is empty. Linux would apply the others, and then discard
// the size in the reply to an earlier GETATTR, for which an append may be waiting.
func (c *compound) selectCloseAttributes(mask nfs4.Bitmap, inode *namespace.Inode) nfs4.Bitmap {
	if c.precedesClose() && c.isCachedByLinux(inode) && (mask.Intersect(contentAttributes).IsEmpty() || c.checkContentAccess(inode) != nil) {
		return nfs4.NewBitmap()
	}
	return mask
}

func (c *compound) precedesClose() bool {
	following := c.operations[c.nextIndex+1:]
	return len(following) > 0 && following[0].opcode == nfs4.OpClose
}

// isOptionalForLinux reports whether the current GETATTR only updates the cache of a Linux host, so that it should
// not wait for Layouts.RefreshAttributes. NFS4ERR_DELAY would delay a close or a flush, or make Linux repeat a SETXATTR.
func (c *compound) isOptionalForLinux() bool {
	return (c.precedesClose() || c.hasExecuted(nfs4.OpSetXattr) || c.hasExecuted(nfs4.OpWrite)) && c.profile.Has(clientstate.CachesAttributes)
}
