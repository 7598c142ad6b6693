package metastore

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft commits what a majority has acknowledged, and confirms a read with a majority of heartbeats. This file
// applies the stricter rules of package quorum to the responses before raft sees them.

// markTrust states in a response whether this member is trusted. Raft uses that field only in its local messages.
func (n *node) markTrust(message *raftpb.Message) {
	if n.isTrusted {
		message.Vote = &n.config.MemberID
	}
}

func isSenderTrusted(message *raftpb.Message) bool { return message.GetVote() != 0 }

// updateTrust checks whether the member holds a committed entry that was proposed after its start. That commit
// proves that no later term had a leader, so whatever the member may have forgotten has become irrelevant.
func (n *node) updateTrust() {
	leaderID := n.leaderID.getValue()
	if n.isTrusted || leaderID == 0 {
		return
	}
	var earlier entryID
	if leader := n.peersByID[leaderID]; leader != nil {
		earlier = leader.firstReportedID
	}
	term, err := n.index.Term(n.state.Commit)
	n.isTrusted = err == nil && term == n.state.Term && earlier.compare(entryID{term, n.state.Commit}) < 0
	if n.isTrusted {
		n.adoptDirectory()
	}
}

func (n *node) handleAcknowledgment(message *raftpb.Message) {
	current := n.leadership
	sender, isVoter := current.getProgress(message.GetFrom())
	sender.DurableIndex, sender.IsTrusted = max(sender.DurableIndex, message.GetIndex()), isSenderTrusted(message)
	if !isVoter {
		n.stepRaft(message)
		return
	}
	majorityIndex := current.gate.GetMajorityIndex()
	// An entry of an earlier term can still be replaced, however many members hold it.
	if majorityIndex >= current.firstIndex {
		current.witnesses.advanceBase(majorityIndex)
	}
	if current.leader != nil && n.config.isReplicated() {
		current.leader.queue.recordMajority(int(min(majorityIndex, current.proposedIndex)) - int(current.finishedIndex))
	}
	n.passAcknowledgments(sender.ID)
}

// passAcknowledgments gives raft the index of senderID, which may be 0, and those of the members
// whose index was held back. Raft learns each only as far as the gate permits a commit.
func (n *node) passAcknowledgments(senderID uint64) {
	current := n.leadership
	previousLimit := current.limitIndex
	current.limitIndex = max(previousLimit, current.witnesses.getCommitIndex(current.gate))
	if current.limitIndex > previousLimit {
		current.heldTicks = 0
	}
	for _, member := range current.gate {
		if index := min(member.DurableIndex, current.limitIndex); member.ID == senderID || index > previousLimit {
			n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(member.ID), To: new(n.config.MemberID), Term: new(current.term), Index: new(index)})
		}
	}
}

// handleHeartbeatResponse lets only a trusted member confirm a read, because another may have forgotten a later leader.
func (n *node) handleHeartbeatResponse(message *raftpb.Message) {
	current := n.leadership
	sender, _ := current.getProgress(message.GetFrom())
	if sender.IsTrusted = isSenderTrusted(message); !sender.IsTrusted {
		message.Context = nil
		if current.leader != nil && min(sender.DurableIndex, n.state.Commit) == current.proposedIndex {
			current.leader.queue.openGroup() // The member needs a further commit.
		}
	}
	n.stepRaft(message)
}

// tickLeadership resigns if the leader can commit nothing, because it could then not even answer the operator.
func (n *node) tickLeadership() {
	current := n.leadership
	if n.tickCount%electionTicks == 0 {
		clear(current.isStoringCommit)
	}
	if n.tickCount%witnessRefreshTicks == 0 {
		current.witnesses.repeatTail()
	}
	if current.gate.GetMajorityIndex() > current.limitIndex && current.witnesses.hasOutage() {
		if current.heldTicks++; current.heldTicks > 2*electionTicks {
			n.adoptTerm(current.term + 1)
		}
	}
}

// checkLeaderLog fails if the entries of message contradict this member's commits. The other two members have
// then elected a leader from old disks, and raft would ignore the message although this disk is the one to keep.
func (n *node) checkLeaderLog(message *raftpb.Message) error {
	id, appliedIndex := entryID{message.GetLogTerm(), message.GetIndex()}, n.applier.applied.getValue().id.Index
	for _, entry := range message.Entries {
		if entry.GetIndex() <= appliedIndex {
			id = getEntryID(entry)
		}
	}
	term, err := n.index.Term(id.Index)
	if isContradicted := err == nil && term != id.Term; !isContradicted || id.Index > appliedIndex || message.GetTerm() < n.state.Term {
		return nil
	}
	return fmt.Errorf("this member has committed an entry at index %d that the log of leader %d lacks, so the other members have started from old disks; "+
		"keep this directory, because it may hold the only copy of saved changes", id.Index, message.GetFrom())
}
