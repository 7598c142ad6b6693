package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// A compound starts inline: on the goroutine that has read it, which also reads other requests and
// the replies to callbacks. It moves to a goroutine of its own before its first step that may
// block. The operations are the same in both cases, and a saved write usually needs no move.
//
// An inline step never waits for a client or a data server. Another request can take a lock or the
// backlog's capacity right after canRunInline, but that wait depends only on the metastore.

// canRunInline reports whether an operation finds all that it needs in memory and unlocked.
func (c *compound) canRunInline(arguments nfs4.Args) bool {
	switch args := arguments.(type) {
	case *nfs4.PutFHArgs:
		file, err := c.namespace.Handles.Decode(args.FileHandle)
		// The ancestors that a confined host's check reads may be on the disk.
		return err != nil || !c.isConfined() && c.namespace.IsInodeIdle(file)
	case *nfs4.LayoutCommitArgs, *nfs4.AnnounceAppendArgs, *nfs4.CommitSupersededArgs:
		return c.leader.HasSpareCapacity() && c.layouts.CanCommitWithoutWait(c.client, c.current.file, arguments)
	case *nfs4.RenewCacheArgs:
		return !c.isConfined()
	case *nfs4.GetAttrArgs:
		// Any other GETATTR may ask a data server; see Layouts.RefreshAttributes.
		return c.current.isWritten
	}
	return false
}

// replyOrContinue follows the execution, which may have stopped at a step that cannot run inline.
func (c *compound) replyOrContinue() {
	if !c.needsGoroutine {
		c.completeExecution()
		return
	}
	c.isInline = false
	c.peer.compoundsByUser.StartTask(c.principal, func() {
		if c.nextIndex == 0 {
			c.executeOperations()
		} else {
			c.executeFrom(c.nextIndex)
		}
		c.completeExecution()
	})
}
