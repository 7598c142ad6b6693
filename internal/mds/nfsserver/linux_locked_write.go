package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A lock invalidates Linux's cached size, but a write that starts within that size does not fetch it. If the write reaches
// the cached size, Linux takes its end for the size, and fills the rest of its last page with zeros. An append then
// overwrites what another host has added, and a further write in that page sends the zeros too.

// divertLockedFlush reports whether a write layout is refused because its flush may have left the host with too small a size.
// A data server's reply has no attributes, and a mount with sync sends no LAYOUTCOMMIT before its next write.
func (c *compound) divertLockedFlush(inode *namespace.Inode, args *nfs4.LayoutGetArgs) bool {
	if args.Length == nfs4.LengthToEOF || !c.isCachedByLinux(inode) {
		return false
	}
	size, isUnverified := c.opens.GetUnverifiedSize(c.client, inode.ID)
	return isUnverified && size < min(inode.Size, args.Offset+args.Length) && c.layouts.DivertFlush(c.client, inode.ID)
}

// recordLinuxWrite follows a WRITE or a LAYOUTCOMMIT up to endOffset, and decides whether the next GETATTR must have the size.
func (c *compound) recordLinuxWrite(file object.FileID, endOffset uint64) {
	if !c.sessions.IsLinuxClient(c.client) {
		return
	}
	if inode, err := c.namespace.GetInode(file); err == nil {
		c.current.needsSize = c.opens.RecordWriteEnd(c.client, file, endOffset, inode.Size)
	}
}

// mustWithholdChange reports whether the current GETATTR must omit the change attribute. Linux then keeps its own invalid, and does
// not extend a write to a whole page. It loses no invalidation, because it defers those while the file has writers.
func (c *compound) mustWithholdChange(inode *namespace.Inode) bool {
	return c.isCachedByLinux(inode) && !c.hasExecuted(nfs4.OpOpen) && !c.precedesClose() && c.opens.MayHaveZeroedPage(c.client, inode.ID)
}
