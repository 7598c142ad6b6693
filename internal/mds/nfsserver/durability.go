package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/nfs4"
)

// isViewOperation reports whether opcode changes nothing, and either reads all its metadata through
// compound.view or calls IncludePendingChanges.
func isViewOperation(opcode nfs4.Opcode) bool {
	switch opcode {
	case nfs4.OpPutFH, nfs4.OpPutRootFH, nfs4.OpPutPubFH, nfs4.OpSaveFH, nfs4.OpRestoreFH, nfs4.OpGetFH,
		nfs4.OpLookup, nfs4.OpLookupParent, nfs4.OpAccess, nfs4.OpGetAttr, nfs4.OpVerify, nfs4.OpNVerify:
		return true
	}
	return false
}

// selectView lets a new request on an existing session avoid the wait for unrelated commits, if it
// has only view operations. The session's own record was durable before its ID was revealed.
func (c *compound) selectView() {
	for _, op := range c.operations[1:] {
		if !isViewOperation(op.opcode) {
			return
		}
	}
	c.view = c.namespace.BeginReadOnlyView()
}

// scheduleReply finishes the request once all that its reply reveals is durable, and this server is
// known to have been the leader after the request arrived.
func (c *compound) scheduleReply() {
	if c.view.IsDurable() {
		c.leader.RunAfterConfirmed(c.finishRequest)
	} else {
		c.leader.RunAfterDurable(c.finishRequest)
	}
}
