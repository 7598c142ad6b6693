package metastore

import (
	"encoding/json"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// If all running members and witnesses are old, they elect a leader that lacks commits of the absent member
// (journal/divergent-members.md). Raft would overwrite that member with a snapshot, or, if a term has been
// used twice, take its entries for the leader's. So each link starts with a summary of the sender's commits.
// A member that finds a conflict exchanges no raft messages until that peer returns with another directory.

// summaryMessageType carries a commitSummary. Raft's own use of it is local, and earlier releases ignore it.
const summaryMessageType = raftpb.MsgReadIndex

// TermRecord describes the start of one leadership term.
type TermRecord struct {
	// Nonce is random, and tells two leaders of the same Term apart.
	Term, Nonce uint64
	// StartIndex is the index of the last entry before the term. Earlier programs stored a higher one.
	StartIndex uint64
}

// commitSummary describes what a member has committed. It stays true while that process runs.
type commitSummary struct {
	LineageID uint64
	// Term is the member's own, so no later leader has committed Applied.
	Term       uint64
	Applied    entryID
	LatestTerm TermRecord
	// DivergentIncarnation is that of the receiver if the sender has found a conflict with it.
	DivergentIncarnation uint64
	Membership           Membership
}

// comparison is what a member knows about the commits of one peer.
type comparison struct {
	received commitSummary
	// senderIncarnation has sent received. divergentIncarnation is the same if this member's commits contradict it, and otherwise 0.
	senderIncarnation, divergentIncarnation uint64
}

// loadCommits returns the applied position and at least the terms up to it.
func (n *node) loadCommits() (entryID, []TermRecord) {
	applied := n.applier.applied.getValue()
	if n.config.LoadTerms == nil {
		return applied.id, nil
	}
	terms, err := n.config.LoadTerms(applied.database.scanPrefix)
	if err != nil {
		// Either the store has stopped, or a snapshot of the leader has just replaced the database.
		return entryID{}, nil
	}
	return applied.id, terms
}

func (n *node) sendCommitSummary(peerID uint64) {
	receiver := n.peersByID[peerID]
	applied, terms := n.loadCommits()
	summary := commitSummary{LineageID: n.state.LineageID, Term: n.state.Term, Applied: applied, DivergentIncarnation: receiver.divergentIncarnation}
	if summary.Membership = n.membership.getValue(); len(terms) > 0 {
		summary.LatestTerm = terms[len(terms)-1]
	}
	encoded, _ := json.Marshal(summary) // The type always encodes.
	select {
	case receiver.outbox <- &raftpb.Message{Type: summaryMessageType.Enum(), From: new(n.config.MemberID), To: &peerID, Context: encoded}:
	default:
		n.transport.closeLink(peerID) // The next link starts with a summary.
	}
}

func (n *node) handleCommitSummary(incarnation uint64, message *raftpb.Message) {
	var summary commitSummary
	if json.Unmarshal(message.GetContext(), &summary) != nil {
		return
	}
	if n.adoptMembership(summary.Membership); n.getPeerAddress(message.GetFrom()) != "" {
		sender := n.peersByID[message.GetFrom()]
		sender.received, sender.senderIncarnation = summary, incarnation
		n.compareCommits(message.GetFrom())
	}
}

// compareAllCommits compares the summaries of the connected peers again. It must precede the first append of a term.
func (n *node) compareAllCommits() {
	for id, other := range n.peersByID {
		if other.outbox != nil && other.report.Incarnation == other.senderIncarnation {
			n.compareCommits(id)
		}
	}
}

// compareCommits keeps a conflict for as long as the peer's process runs, because only a leader can see some.
func (n *node) compareCommits(peerID uint64) {
	other := n.peersByID[peerID]
	previous := other.divergentIncarnation
	if other.divergentIncarnation = 0; previous == other.senderIncarnation || n.contradictsSummary(other.received) {
		other.divergentIncarnation = other.senderIncarnation
	}
	if other.divergentIncarnation != previous && other.outbox != nil {
		n.sendCommitSummary(peerID)
	}
	previousReason := n.divergenceReason
	if n.divergenceReason = n.describeDivergence(); n.divergenceReason != previousReason && n.divergenceReason != "" {
		n.logger.Error("metadata member is waiting", "reason", n.divergenceReason)
	}
}

func (n *node) describeDivergence() string {
	ids := slices.DeleteFunc(slices.Clone(n.admission.peerIDs), func(id uint64) bool {
		return n.peersByID[id].divergentIncarnation == 0 && n.peersByID[id].received.DivergentIncarnation != n.incarnation
	})
	if len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("member %d and members %v have committed different metadata, because some have started from old disks; "+
		"keep this directory, which may hold the only copy of saved changes, and see \"Members have diverged\" in the manual", n.config.MemberID, ids)
}

func (n *node) contradictsSummary(other commitSummary) bool {
	if other.LineageID != n.state.LineageID {
		return false
	}
	if n.leadership != nil && other.Term <= n.leadership.term && other.Applied.Index > n.lastID.Index {
		return true
	}
	applied, terms := n.loadCommits()
	lacksTerm := other.LatestTerm.Term != 0 && applied.Term > other.LatestTerm.Term && !slices.Contains(terms, other.LatestTerm)
	return lacksTerm || slices.ContainsFunc(terms, func(own TermRecord) bool {
		return own.Term == other.LatestTerm.Term && own != other.LatestTerm || own.Term > other.Applied.Term && own.StartIndex < other.Applied.Index
	})
}
