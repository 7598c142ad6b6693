package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A lock invalidates Linux's cached size, but a write that starts within that size does not fetch it. If the write reaches
// the cached size, Linux fills the rest of its last page with zeros, in place of what another host has added.
// A further write in that page sends the zeros too.

// recordLinuxWrite follows a WRITE or a LAYOUTCOMMIT up to endOffset.
func (c *compound) recordLinuxWrite(file object.FileID, endOffset uint64) {
	if c.sessions.IsLinuxClient(c.client) {
		c.opens.RecordWriteEnd(c.client, file, endOffset)
	}
}

// mustWithholdChange reports whether the current GETATTR must omit the change attribute. Linux then keeps its own invalid, and does
// not extend a write to a whole page. It loses no invalidation, because it defers those while the file has writers.
func (c *compound) mustWithholdChange(inode *namespace.Inode) bool {
	return c.isCachedByLinux(inode) && !c.hasExecuted(nfs4.OpOpen) && !c.precedesClose() && c.opens.MayHaveZeroedPage(c.client, inode.ID, inode.Size)
}
