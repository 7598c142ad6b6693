package nfsserver

import (
	"cmp"
	"errors"
	"slices"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Linux discards the cached pages of a file when it sees a new change attribute, except in the reply
// to its own LAYOUTCOMMIT, WRITE, ALLOCATE, CLONE, SETXATTR or REMOVEXATTR. There it assumes that it caused the whole
// difference. For example, host A caches a file at change 5, host B commits a write (6), and A commits
// a write to another range (7). No later open on A would show the write of B.
//
// Unless the assumption is known to be true, the attribute is therefore incremented again (8) after
// that reply has its value. The next GETATTR of A, at the latest in the CLOSE, invalidates the pages.

// isCachedByLinux reports whether inode has pages, and the compound's client is a Linux host.
func (c *compound) isCachedByLinux(inode *namespace.Inode) bool {
	return inode.Type == namespace.TypeRegular && c.profile.Has(clientstate.CachesAttributes)
}

// recordRevealedChange follows a GETATTR whose result has inode.Change.
func (c *compound) recordRevealedChange(inode *namespace.Inode) error {
	switch {
	case !c.isCachedByLinux(inode):
	case c.hasExecuted(nfs4.OpAllocate), c.hasExecuted(nfs4.OpClone):
		return c.incrementChange(inode.ID)
	case c.hasExecuted(nfs4.OpWrite):
		if !c.hasRelayedWrites(inode.ID) || !c.opens.IsKnownChange(c.client, inode.ID, inode.Change) {
			return c.incrementChange(inode.ID)
		}
	case c.hasExecuted(nfs4.OpLayoutCommit):
		if !c.opens.AdvanceKnownChange(c.client, inode.ID, inode.Change) {
			return c.incrementChange(inode.ID)
		}
	case c.hasExecuted(nfs4.OpOpen):
		c.opens.InitializeKnownChange(c.client, inode.ID, inode.Change)
	}
	return nil
}

// trackOwnWrite runs write, so that a relayed host that is the only writer of file keeps its cached pages.
func (c *compound) trackOwnWrite(file object.FileID, write func() error) error {
	if !c.hasRelayedWrites(file) {
		return write()
	}
	c.opens.AnticipateKnownChange(c.client, file)
	err := write()
	if err != nil && c.opens.ForgetKnownChange(c.client, file) {
		// The reply to a concurrent WRITE may have attributed another client's change to this one.
		return cmp.Or(c.incrementChange(file), err)
	}
	return err
}

// incrementChange succeeds for a file that has been deleted meanwhile, because the caller's change has succeeded.
func (c *compound) incrementChange(file object.FileID) error {
	_, err := c.namespace.Update(file, nil, func(*namespace.Inode) error { return nil })
	if errors.Is(err, syscall.ESTALE) {
		return nil
	}
	return err
}

// hasExecuted reports whether an operation with opcode precedes the current one.
func (c *compound) hasExecuted(opcode nfs4.Opcode) bool {
	return slices.ContainsFunc(c.operations[:c.nextIndex], func(op operation) bool { return op.opcode == opcode })
}
