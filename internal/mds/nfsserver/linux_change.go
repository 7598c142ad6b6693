package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Linux discards the cached pages of a file when it sees a new change attribute, except in the reply
// to its own LAYOUTCOMMIT, WRITE, SETXATTR or REMOVEXATTR. There it assumes that it caused the whole
// difference. For example, host A caches a file at change 5, host B commits a write (6), and A commits
// a write to another range (7). If that reply says 7, no later open on A shows the write of B.
//
// Those replies therefore omit the change attribute unless the assumption is known to be true.
// Linux then keeps 5, and its next GETATTR, at the latest in the CLOSE, invalidates the pages.

// isCachedByLinux reports whether the rule above applies to inode and the compound's client.
func (c *compound) isCachedByLinux(inode *namespace.Inode) bool {
	return inode.Type == namespace.TypeRegular && c.sessions.IsLinuxClient(c.client)
}

// admitChangeAttribute returns NFS4ERR_DELAY if the current GETATTR must not reveal inode.Change.
// Linux ignores the status of a GETATTR that follows a LAYOUTCOMMIT or a WRITE, so it repeats nothing.
func (c *compound) admitChangeAttribute(inode *namespace.Inode) error {
	if !c.isCachedByLinux(inode) {
		return nil
	}
	switch {
	case c.hasExecuted(nfs4.OpWrite):
		return nfs4.ErrDelay
	case c.hasExecuted(nfs4.OpLayoutCommit):
		if !c.opens.AdvanceKnownChange(c.client, inode.ID, inode.Change) {
			return nfs4.ErrDelay
		}
	case c.hasExecuted(nfs4.OpOpen):
		c.opens.InitializeKnownChange(c.client, inode.ID, inode.Change)
	}
	return nil
}

// hasExecuted reports whether an operation with opcode precedes the current one.
func (c *compound) hasExecuted(opcode nfs4.Opcode) bool {
	return slices.ContainsFunc(c.operations[:c.nextIndex], func(op operation) bool { return op.opcode == opcode })
}
