package metastore

import (
	"cmp"

	"go.etcd.io/raft/v3"
)

const (
	// campaignSpacingTicks separates the campaigns of two members, which avoids split votes.
	campaignSpacingTicks = 2
	campaignPeriodTicks  = campaignSpacingTicks * replicatedMemberCount
)

// earlyElection campaigns before the election timeout, at startup and when the connection to the
// leader closes. A false alarm is harmless: a member that hears from the leader ignores pre-votes.
type earlyElection struct {
	term uint64
	// remainingTicks is 0 when no early election is in progress.
	remainingTicks int
	delayTicks     int
}

func (n *node) startEarlyElection() {
	n.election = earlyElection{term: n.state.Term, remainingTicks: electionTicks}
	for id, other := range n.peersByID {
		if id < n.config.MemberID && other.outbox != nil {
			n.election.delayTicks += campaignSpacingTicks
		}
	}
	n.tickEarlyElection()
}

func (n *node) tickEarlyElection() {
	if n.election.remainingTicks == 0 {
		return
	}
	n.election.remainingTicks--
	switch status := n.raft.BasicStatus(); {
	case status.Lead != raft.None || status.GetTerm() != n.election.term:
		n.election.remainingTicks = 0
	case n.election.delayTicks > 0:
		n.election.delayTicks--
	default:
		n.election.delayTicks = campaignPeriodTicks - 1
		n.startCampaign()
	}
}

func (n *node) startCampaign() {
	if err := n.raft.Campaign(); err != nil {
		n.logger.Warn("raft refused to campaign", "error", err)
	}
}

// retryBlockedElection follows the arrival or the loss of a peer, which changes who can win.
func (n *node) retryBlockedElection() {
	if n.raft != nil && n.waitReason != "" {
		n.waitReason, n.wasCampaignBlocked = "", false
		n.startEarlyElection()
	}
}

// isBlocked ignores a wait for witnesses that are merely starting a little later.
func (n *node) isBlocked() bool { return n.waitReason != "" && n.leaderlessTicks > 2*electionTicks }

// findBlockedCandidate returns Status.BlockedCandidateID.
func (n *node) findBlockedCandidate() uint64 {
	isBlocked, bestID, bestLast := n.isBlocked(), n.config.MemberID, n.lastID
	for id, other := range n.peersByID {
		if other.outbox == nil || !n.canCommunicate(other) || n.config.isSoleVoter() {
			continue
		}
		isBlocked = isBlocked || other.report.IsBlocked
		if cmp.Or(other.report.Last.compare(bestLast), cmp.Compare(bestID, id)) > 0 {
			bestID, bestLast = id, other.report.Last
		}
	}
	if !isBlocked {
		return 0
	}
	return cmp.Or(n.membership.getValue().SoleVoterID, bestID)
}
