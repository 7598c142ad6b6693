package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// After NFS4ERR_BADSESSION, Linux repeats a create only if its caller is still alive, and with the same bytes as a
// new call. So its retransmission is answered on the lost session, as if the first reply had arrived.
// The host then recovers that open by its filehandle, like all its others.

// isReplayableOpen reports whether the compound has one OPEN, and otherwise only operations that change nothing in a replay.
func (c *compound) isReplayableOpen() bool {
	others := slices.DeleteFunc(slices.Clone(c.operations[1:]), func(op operation) bool {
		return isViewOperation(op.opcode) || op.opcode == nfs4.OpLayoutGet
	})
	return len(others) == 1 && others[0].opcode == nfs4.OpOpen
}

// replayOpen returns the result of the creating OPEN that c.replayed records.
func (c *compound) replayOpen(args *nfs4.OpenArgs) *nfs4.OpenResult {
	if c.sessions.IsInGrace(c.client) && c.awaitFiles() == nil {
		c.layouts.RecordReplayedCreate(c.client, c.replayed.file)
	}
	result := newOpenResult(args)
	result.StateID, result.AttributesSet = c.opens.AllocateLostStateID(), args.Attributes.Mask
	result.ChangeInfo = c.getReplayedChangeInfo(c.current.file)
	// Linux applies O_TRUNC again unless After differs from Before.
	result.ChangeInfo.After = max(result.ChangeInfo.After, 1)
	// An error for a destroyed file would make Linux create it again. Its recovery of the open fails instead.
	c.setCurrentNamedFile(c.describeRemovedFile(c.replayed.file, namespace.TypeRegular))
	return result
}
