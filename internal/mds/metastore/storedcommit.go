package metastore

import "go.etcd.io/raft/v3/raftpb"

// A member stores the commit index with its next frame. While a change waits for its acknowledgment and a member lacks
// it, the leader has the others store that index at once. See quorum.CommitGate.GetRetainedIndex.

// Raft's own use of these types is local.
const (
	storeCommitMessageType  = raftpb.MsgCheckQuorum
	storedCommitMessageType = raftpb.MsgSnapStatus
)

// advanceRetention has at most one request outstanding for each member. tickLeadership repeats a lost one.
func (n *node) advanceRetention() {
	current := n.leadership
	if len(current.gate) == 1 {
		return
	}
	awaitedIndex := current.witnesses.setRetainedIndex(current.gate.GetRetainedIndex())
	for _, member := range current.gate {
		if awaitedIndex == 0 || member.DurableIndex < awaitedIndex || member.StoredCommitIndex >= awaitedIndex || current.isStoringCommit[member.ID] {
			continue
		}
		current.isStoringCommit[member.ID] = true
		request := &raftpb.Message{Type: storeCommitMessageType.Enum(), From: new(n.config.MemberID), To: new(member.ID), Term: new(current.term)}
		if member.ID == n.config.MemberID {
			n.storeCommit(request)
		} else {
			n.sendMessage(request)
		}
	}
}

// storeCommit needs a raft without an unhandled Ready.
func (n *node) storeCommit(request *raftpb.Message) {
	if request.GetTerm() != n.state.Term {
		return
	}
	response := &raftpb.Message{Type: storedCommitMessageType.Enum(), From: request.To, To: request.From, Term: request.Term, Commit: new(n.state.Commit)}
	n.requestLogWrite(logRequest{mustSync: n.requestedState.Commit < n.state.Commit, responses: []*raftpb.Message{response}})
}

func (n *node) handleStoredCommit(response *raftpb.Message) {
	if current := n.leadership; current != nil && current.term == response.GetTerm() {
		sender, _ := current.getProgress(response.GetFrom())
		sender.StoredCommitIndex = max(sender.StoredCommitIndex, response.GetCommit())
		delete(current.isStoringCommit, sender.ID)
	}
}
