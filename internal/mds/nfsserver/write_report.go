package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (op operation) isLayoutUpdate() bool {
	return op.opcode.IsWriteReport() || op.opcode == nfs4.OpLayoutReturn
}

// reportWrites executes an operation for which nfs4.Opcode.IsWriteReport holds.
func (c *compound) reportWrites(arguments nfs4.Args) (result *nfs4.LayoutCommitResult, err error) {
	if c.replayed != nil {
		c.current.isWritten = true
		return &nfs4.LayoutCommitResult{}, nil
	}
	inode, err := c.getLayoutFile(nfs4.LayoutTypeFlexFiles)
	if err != nil {
		return nil, err
	}
	file, groupID := inode.ID, inode.GID
	clearSetIDBits := func() error { return c.clearSetIDBitsForLayout(file, groupID) }
	switch args := arguments.(type) {
	case *nfs4.LayoutCommitArgs:
		if args.LayoutType != nfs4.LayoutTypeFlexFiles {
			return nil, nfs4.ErrUnknownLayoutType
		}
		if args.LastWriteOffset != nil && *args.LastWriteOffset >= object.MaxLength {
			return nil, nfs4.ErrFBig
		}
		args.StateID = c.resolveStateID(args.StateID)
		result, err = c.layouts.CommitLayout(c.client, file, args, clearSetIDBits)
	case *nfs4.AnnounceAppendArgs:
		args.StateID = c.resolveStateID(args.StateID)
		result, err = &nfs4.LayoutCommitResult{}, c.layouts.AnnounceAppend(c.client, file, args, clearSetIDBits)
	case *nfs4.CommitSupersededArgs:
		args.StateID = c.resolveStateID(args.StateID)
		result, err = &nfs4.LayoutCommitResult{}, c.layouts.CommitSuperseded(c.client, file, args, clearSetIDBits)
	}
	if err == nil {
		c.current.isWritten = true
	}
	return result, err
}

// translateLayoutCommit returns the operation that args stands for. The clients of the third release
// encode ANNOUNCE_APPEND and COMMIT_SUPERSEDED as a LAYOUTCOMMIT without a last write offset.
func (c *compound) translateLayoutCommit(args *nfs4.LayoutCommitArgs) nfs4.Args {
	switch {
	case args.LastWriteOffset != nil || !c.profile.Has(clientstate.UsesWriteBack):
		return args
	case args.Reclaim || args.LayoutType != nfs4.LayoutTypeFlexFiles:
		return args // Those clients send neither.
	case args.Length == 0:
		return &nfs4.CommitSupersededArgs{StateID: args.StateID, Epoch: object.Epoch(args.Offset), Body: args.Body}
	case args.Length != nfs4.LengthToEOF:
		return &nfs4.AnnounceAppendArgs{StateID: args.StateID, Offset: args.Offset, Length: args.Length}
	}
	return args
}

// clearSetIDBitsForLayout clears the set-ID bits for an operation under a layout, which a mount sends for
// all its users at once. The grant has applied the rule that depends on the writer's groups.
func (c *compound) clearSetIDBitsForLayout(file object.FileID, groupID uint32) error {
	writer := c.credentials
	writer.GID = groupID
	return c.namespace.ClearSetIDBits(writer, file)
}
