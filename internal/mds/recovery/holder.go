package recovery

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// holderState is the state of the client that holds the intent.
//
//	restart -> unreclaimed -> reclaiming -> reclaimed --grant--> active -> recalled
//	                              |                                ^
//	                              +-----> reclaimingLayout --------+
//
// A layout return releases the intent from reclaimed, active and recalled. Any
// state can end in revoked or closed, from which only a fence releases it.
type holderState uint8

const (
	// holderUnreclaimed has sent nothing for the file since the restart. It is also the state of a file without an intent.
	holderUnreclaimed holderState = iota
	// holderReclaiming has reclaimed its open and may still report errors.
	holderReclaiming
	// holderReclaimingLayout is holderReclaiming, and has also reclaimed its layout.
	holderReclaimingLayout
	// holderReclaimed has completed its reclaim. It has no layout, but may have a commit to send.
	holderReclaimed
	// holderActive has a layout.
	holderActive
	// holderRecalled must return its layout by holder.recallDeadline.
	holderRecalled
	// holderRevoked may have writes in flight, and loses the intent as soon as it is fenced.
	holderRevoked
	// holderClosed is holderRevoked by its own close. It owes no report, so the end of its lease is no evidence.
	holderClosed
)

// holder is the part of Record.Intent that is not stored. Each grant replaces it.
type holder struct {
	state holderState
	// hasRefusedClose means that the holder has sent a CLOSE on its session from before the restart.
	hasRefusedClose bool
	// grantTime is zero for a layout that was reclaimed.
	grantTime time.Time
	// extendedHold is how long after the grant no waiter causes a recall, beyond Timing.MinimumHold.
	extendedHold time.Duration
	// recallDeadline is valid in holderRecalled.
	recallDeadline time.Time
	// answeredRecallEpoch is the epoch of the grant once the holder has answered a recall.
	answeredRecallEpoch object.Epoch
}

// isInGrace reports whether the holder may still send an error report from before the
// restart. Its intent must stay until then, or that report would be rejected as stale.
func (h *holder) isInGrace() bool {
	return h.state == holderUnreclaimed || h.state == holderReclaiming || h.state == holderReclaimingLayout
}

func (h *holder) hasLayout() bool { return h.state == holderActive || h.state == holderRecalled }

func (h *holder) isRevoked() bool { return h.state == holderRevoked || h.state == holderClosed }

func (h *holder) revoke() {
	if !h.isRevoked() {
		h.state = holderRevoked
	}
}
