package nfsserver

import (
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/session"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// LogWitnesses are the servers that reveal a rollback of the metadata. See serverregistry.Registry.
type LogWitnesses interface {
	AcceptsChanges() bool
	HasSpareDomain() bool
	RunAfterWitnessed(endsInOutage bool, run func(error))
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

// checkLogWitnesses refuses a change whose reply would occupy a slot for the whole outage of a data server. The
// server may not have noticed that outage yet, so held replies must always leave half of the slots to reads.
func (c *compound) checkLogWitnesses(arguments nfs4.Args) error {
	if c.logWitnesses == nil || !c.hasRequest || !isAcknowledgedChange(arguments) {
		return nil
	}
	hasSlot := c.isReplyHeld || c.countPrecedingChanges(arguments) <= int32(c.request.Result.HighestSlotID/2)
	acceptsChanges := c.logWitnesses.AcceptsChanges()
	isAllowed := hasSlot && acceptsChanges
	switch arguments.(type) {
	case *nfs4.SetAttrArgs:
		// The Go client then sends it alone. It could not recover from a restart while the replay of both is withheld.
		isAllowed = isAllowed && (!slices.ContainsFunc(c.operations, operation.isLayoutUpdate) || c.logWitnesses.HasSpareDomain())
	case *nfs4.LayoutGetArgs:
		isAllowed = hasSlot // It has its own wait for the mirrors.
	case *nfs4.LayoutCommitArgs, *nfs4.AnnounceAppendArgs, *nfs4.CommitSupersededArgs, *nfs4.WriteArgs:
		isAllowed = hasSlot || acceptsChanges // Recalls wait for them.
	}
	if isAllowed {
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

// countPrecedingChanges returns the number of the session's other requests whose reply is held or is about to be.
// It counts a CREATE or LINK as running until endRunningChange, or else concurrent ones would all find the same free slot.
// Any other change can wait for another client, and would meanwhile block the changes of other files.
func (c *compound) countPrecedingChanges(arguments nfs4.Args) int32 {
	counts := c.request.GetChangeCounts()
	switch arguments.(type) {
	case *nfs4.CreateArgs, *nfs4.LinkArgs:
		c.isChangeRunning = true
		runningCount := counts.Running.Add(1) - 1
		return runningCount + counts.Held.Load()
	}
	return counts.Held.Load()
}

// admitTruncate repeats the check of the slots just before a SETATTR changes the size. Truncates that have waited
// for the same client were all admitted while no reply was held. They have their own count, so they block no other change.
func (c *compound) admitTruncate() error {
	if c.logWitnesses == nil || !c.hasRequest || c.isReplyHeld || c.isTruncating || c.operations[c.nextIndex].opcode != nfs4.OpSetAttr {
		return nil
	}
	counts := c.request.GetChangeCounts()
	if precedingCount := counts.Truncating.Add(1) - 1; precedingCount+counts.Held.Load() > int32(c.request.Result.HighestSlotID/2) {
		counts.Truncating.Add(-1)
		return nfs4.ErrDelay
	}
	c.isTruncating = true
	return nil
}

// endRunningChange follows holdReplyOfChange, so that a successful change is always in one of the counts.
func (c *compound) endRunningChange() {
	if c.isChangeRunning {
		c.isChangeRunning = false
		c.request.GetChangeCounts().Running.Add(-1)
	}
	if c.isTruncating {
		c.isTruncating = false
		c.request.GetChangeCounts().Truncating.Add(-1)
	}
}

func (c *compound) holdReply() {
	if !c.isReplyHeld && c.hasRequest {
		c.request.IsReplyHeld = true
		c.request.GetChangeCounts().Held.Add(1)
	}
	c.isReplyHeld = true
}

// holdReplyOfChange follows the success of an operation.
func (c *compound) holdReplyOfChange(arguments nfs4.Args) {
	if _, isOpen := findOpenWithoutSize(arguments); isAcknowledgedChange(arguments) && (!isOpen || c.hasReplayRecord) {
		c.holdReply()
	}
}

// holdReplyOfRetry covers a cached reply, whose first transmission may still be held. That of a refused
// change is not held, because no limit applies to its slot.
func (c *compound) holdReplyOfRetry() {
	if c.request.IsReplyHeld {
		c.holdReply()
	}
}

// sendHeldReply acknowledges nothing without a quorum. NFS4ERR_DELAY for the SEQUENCE tells the client that its request is
// still in progress (RFC 8881 section 2.10.6.2). Linux would only repeat it every 15 s, so its reply stays held instead.
func (c *compound) sendHeldReply(err error) {
	switch {
	case !errors.Is(err, metastore.ErrWitnessOutage):
		c.sendReply(err)
	case c.replayed != nil && c.replayed.isFromLinux:
		go c.holdLinuxReplay()
	case c.profile.Has(clientstate.RetriesIndefinitely):
		c.logWitnesses.RunAfterWitnessed(false, c.sendReply)
	default:
		c.sessions.RecordReplyDelay(c.client)
		c.reply.ReplaceResults(c.decoder.Tag, nfs4.OpSequence, nfs4.ErrDelay)
		c.sendReply(nil)
	}
}

// holdLinuxReplay keeps the grace of a host for as long as it stays connected, because it reclaims only after this reply.
func (c *compound) holdLinuxReplay() {
	result := make(chan error, 1)
	c.logWitnesses.RunAfterWitnessed(false, func(err error) { result <- err })
	for len(result) == 0 && !c.connection.IsClosed() {
		c.sessions.RecordReplyDelay(c.client)
		time.Sleep(session.TickInterval)
	}
	c.sendReply(<-result)
}
