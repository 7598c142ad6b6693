package nfsserver

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// A Go client reclaims only after each request of its lost session has a reply or NFS4ERR_DELAY for its SEQUENCE.
// A replay therefore waits for no other client while its own is in grace: that client can be waiting for this reclaim.

// blocksReclaim reports whether the compound is such a replay.
func (c *compound) blocksReclaim() bool {
	return c.replayed != nil && c.profile.Has(clientstate.UsesWriteBack) && c.sessions.IsInGrace(c.client)
}

// avoidReplayWaits follows the execution of a replay.
func (c *compound) avoidReplayWaits() {
	if len(c.revealed.pushes) == 0 && !c.isReplayDeferred {
		return
	}
	c.sessions.RecordReplyDelay(c.client)
	switch {
	case !c.blocksReclaim() && !c.isReplayDeferred:
	case slices.ContainsFunc(c.operations, operation.isLayoutUpdate):
		// The client needs this reply to know which layout to reclaim. nfs4.SequenceRestartReclaimNeeded makes it send AWAIT_PUSHES.
		c.revealed.skipsPushWaits = true
	default:
		c.revealed.pushes = nil
		c.reply.ReplaceResults(c.decoder.Tag, nfs4.OpSequence, nfs4.ErrDelay)
	}
}
