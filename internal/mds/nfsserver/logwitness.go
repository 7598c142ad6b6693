package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// LogWitnesses are the servers that reveal a rollback of the metadata. See serverregistry.Registry.
type LogWitnesses interface {
	AcceptsChanges() bool
	RunWhenAcknowledgeable(commitErr error, run func(error))
}

// isAcknowledgedChange reports whether the success of an operation may have to survive a rollback, or make the
// server stop. That excludes the state of sessions, opens and locks, so files stay readable with one data server.
func isAcknowledgedChange(arguments nfs4.Args) bool {
	if args, isOpen := arguments.(*nfs4.OpenArgs); isOpen {
		return args.Create
	}
	return needsWritableExport(arguments)
}

// findOpenWithoutSize returns arguments if they are an OPEN that changes no existing file.
func findOpenWithoutSize(arguments nfs4.Args) (*nfs4.OpenArgs, bool) {
	args, isOpen := arguments.(*nfs4.OpenArgs)
	return args, isOpen && !args.Attributes.Mask.Has(nfs4.AttrSize)
}

// checkLogWitnesses refuses a change whose rollback a missing data server could hide. Operations
// on file content have their own waits, and a replayed change was made earlier.
func (c *compound) checkLogWitnesses(arguments nfs4.Args) error {
	switch arguments.(type) {
	case *nfs4.LayoutGetArgs, *nfs4.LayoutCommitArgs, *nfs4.WriteArgs:
		return nil
	}
	if c.logWitnesses == nil || c.replayed != nil || !isAcknowledgedChange(arguments) || c.logWitnesses.AcceptsChanges() {
		return nil
	}
	if open, found := findOpenWithoutSize(arguments); found {
		if _, err := c.namespace.Lookup(c.credentials, c.current.file, open.Name); err == nil {
			return nil
		}
	}
	if c.resumesCreate() {
		return nil
	}
	return nfs4.ErrDelay
}

// holdReplyOfChange follows the success of an operation.
func (c *compound) holdReplyOfChange(arguments nfs4.Args) {
	_, isOpen := findOpenWithoutSize(arguments)
	c.isReplyHeld = c.isReplyHeld || isAcknowledgedChange(arguments) && (!isOpen || c.hasReplayRecord)
}

// holdReplyOfRetry covers a cached reply, whose first transmission may still be held.
func (c *compound) holdReplyOfRetry() {
	c.isReplyHeld = slices.ContainsFunc(c.operations, func(op operation) bool { return isAcknowledgedChange(op.args) })
}
