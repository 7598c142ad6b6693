package metastore

import (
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
}

func (n *node) handleAcknowledgment(message *raftpb.Message) {
	current := n.leadership
	sender := current.gate.GetMember(message.GetFrom())
	sender.DurableIndex, sender.IsTrusted = max(sender.DurableIndex, message.GetIndex()), isSenderTrusted(message)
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
	for _, member := range current.gate {
		if index := min(member.DurableIndex, current.limitIndex); member.ID == senderID || index > previousLimit {
			n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(member.ID), To: new(n.config.MemberID), Term: new(current.term), Index: new(index)})
		}
	}
}

// handleHeartbeatResponse lets only a trusted member confirm a read, because another may have forgotten a later leader.
func (n *node) handleHeartbeatResponse(message *raftpb.Message) {
	current := n.leadership
	sender := current.gate.GetMember(message.GetFrom())
	if sender.IsTrusted = isSenderTrusted(message); !sender.IsTrusted {
		message.Context = nil
		if current.leader != nil && min(sender.DurableIndex, n.state.Commit) == current.proposedIndex {
			current.leader.queue.openGroup() // The member needs a further commit.
		}
	}
	n.stepRaft(message)
}
