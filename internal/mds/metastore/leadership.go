package metastore

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3"
)

// leadership is the node's state for one term in which raft is the leader.
type leadership struct {
	term uint64
	// proposedIndex is the last entry of the term; initially the empty entry that raft appends.
	proposedIndex uint64
	// leader is nil until that empty entry, and thus every earlier one, is applied.
	leader *Leader
	// groupIndexes has the entry index of each sealed, unfinished group, or 0 for an empty group.
	groupIndexes []uint64
	// confirmation is the context of the outstanding ReadIndex request, or nil. That request
	// belongs to the only empty group in groupIndexes.
	confirmation []byte
	isConfirmed  bool
}

// updateLeadership follows raft's role and finishes the groups that have become durable. It must
// run before the entries of the same Ready reach the applier, so that a deposed Leader has
// stopped by the time the database holds a write of a later term.
func (n *node) updateLeadership(readStates []raft.ReadState) {
	isLeader := n.raft.BasicStatus().RaftState == raft.StateLeader
	if n.leadership != nil && (!isLeader || n.leadership.term != n.state.Term) {
		n.endLeadership()
	}
	if !isLeader {
		return
	}
	if n.leadership == nil {
		n.leadership = &leadership{term: n.state.Term, proposedIndex: n.lastID.Index}
	}
	current := n.leadership
	if current.leader == nil {
		return
	}
	for _, readState := range readStates {
		current.isConfirmed = current.isConfirmed || bytes.Equal(readState.RequestCtx, current.confirmation)
	}
	current.leader.committedIndex.Store(n.state.Commit)
	for len(current.groupIndexes) > 0 && current.groupIndexes[0] <= n.state.Commit {
		if current.groupIndexes[0] == 0 {
			if !current.isConfirmed {
				return
			}
			current.confirmation, current.isConfirmed = nil, false
		}
		current.groupIndexes = current.groupIndexes[1:]
		current.leader.queue.finishOldest()
	}
}

func (n *node) endLeadership() {
	if n.leadership != nil && n.leadership.leader != nil {
		n.leader.setValue(nil)
		n.leadership.leader.queue.stop()
	}
	n.leadership = nil
}

// advanceLeadership publishes the Leader when it is due and passes the open group to raft.
func (n *node) advanceLeadership() {
	current := n.leadership
	// Raft may have left the term in a step whose Ready is still unhandled.
	if current == nil || n.raft.HasReady() || n.supervisor.ctx.Err() != nil {
		return
	}
	if current.leader == nil {
		n.publishLeader()
		return
	}
	// The next group grows for as long as the previous one is being synced.
	acceptsData := current.proposedIndex <= n.state.Commit || n.pendingRequestCount == 0
	sealed := current.leader.queue.sealGroup(acceptsData, current.confirmation == nil, current.proposedIndex+1)
	switch {
	case sealed == nil:
	case len(sealed.data) == 0:
		current.confirmation = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, current.term), sealed.sequence)
		current.groupIndexes = append(current.groupIndexes, 0)
		n.raft.ReadIndex(current.confirmation)
	default:
		current.proposedIndex++
		current.groupIndexes = append(current.groupIndexes, current.proposedIndex)
		if err := n.raft.Propose(sealed.data); err != nil {
			panic(fmt.Sprintf("metastore: leader of term %d cannot propose entry %d: %v", current.term, current.proposedIndex, err))
		}
	}
}

func (n *node) publishLeader() {
	current, applied := n.leadership, n.applier.applied.getValue()
	if applied.id.Term != current.term {
		return
	}
	if current.term > MaxTerm {
		n.supervisor.stop(fmt.Errorf("term %d exceeds the limit of %d", current.term, MaxTerm))
		return
	}
	current.leader = &Leader{term: current.term, database: applied.database, queue: newCommitQueue(n.config.isReplicated(), n.wakeup)}
	current.leader.committedIndex.Store(n.state.Commit)
	n.leader.setValue(current.leader)
}
