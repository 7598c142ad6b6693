package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// isViewOperation reports whether opcode changes nothing, and either reads all its metadata through
// compound.view or calls IncludePendingChanges.
func isViewOperation(opcode nfs4.Opcode) bool {
	switch opcode {
	case nfs4.OpPutFH, nfs4.OpPutRootFH, nfs4.OpPutPubFH, nfs4.OpSaveFH, nfs4.OpRestoreFH, nfs4.OpGetFH,
		nfs4.OpLookup, nfs4.OpLookupParent, nfs4.OpAccess, nfs4.OpGetAttr, nfs4.OpVerify, nfs4.OpNVerify, nfs4.OpRenewCache:
		return true
	}
	return false
}

// isPlainReclaim reports whether op reclaims an open without a share denial. Such an open has no
// record, and only its inode and the records of earlier terms decide its success.
func isPlainReclaim(op operation) bool {
	args, isOpen := op.args.(*nfs4.OpenArgs)
	return isOpen && args.Claim == nfs4.ClaimPrevious && args.ShareDeny == 0
}

// selectView lets a new request on an existing session avoid the wait for unrelated commits, if it
// has only view operations and plain reclaims. The session's own record was durable before its
// ID was revealed.
func (c *compound) selectView() {
	for _, op := range c.operations[1:] {
		if !isViewOperation(op.opcode) && !isPlainReclaim(op) {
			return
		}
	}
	c.view = c.namespace.BeginReadOnlyView()
}

// skipCommitWait declares that the reply of a compound without a session reveals no change. The
// clients that return after a restart thus do not wait for the commits of those that have resumed.
func (c *compound) skipCommitWait() {
	if !c.hasRequest {
		c.view = c.namespace.BeginReadOnlyView()
	}
}

// scheduleReply finishes the request once all that its reply reveals is durable, and this server is
// known to have been the leader after the request arrived, and no client caches older values.
func (c *compound) scheduleReply() {
	finish := c.beginCacheWaits()
	if c.view.IsDurable() {
		c.leader.RunAfterConfirmed(finish)
	} else {
		c.leader.RunAfterDurable(finish)
	}
}
