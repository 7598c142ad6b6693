package metastore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// An entry of at least busyEntryBytes is a sign of load. While it is uncommitted, the next
// one follows after busyEntryInterval, so that the members sync and send less often
// (journal/scale-run.md).
const (
	busyEntryBytes    = 4 << 10
	busyEntryInterval = 3 * time.Millisecond
)

// leadership is the node's state for one term in which raft is the leader.
type leadership struct {
	term, firstIndex uint64
	gate             quorum.CommitGate
	// learners has the members without a vote.
	learners  quorum.CommitGate
	witnesses *witnessWriter
	// limitIndex is the highest index whose commit the gate has permitted.
	limitIndex uint64
	// isStoringCommit has the members that have not answered a storeCommitMessageType.
	isStoringCommit map[uint64]bool
	// heldTicks is the time for which an outage of the witnesses has kept it below the index of a majority.
	heldTicks int
	// proposedIndex is the last entry of the term; initially the empty entry that raft appends.
	proposedIndex uint64
	// nextProposalTime applies while proposedIndex is uncommitted. proposalTimer, which may be nil, ends that wait.
	nextProposalTime time.Time
	proposalTimer    *time.Timer
	// leader is nil until that empty entry, and thus every earlier one, is applied.
	leader *Leader
	// finishedIndex is the entry of the last finished group. Each later one up to proposedIndex is a sealed group.
	finishedIndex uint64
	// confirmation is the round of the outstanding ReadIndex request, or nil.
	confirmation *completion
	// confirmationCount numbers those requests.
	confirmationCount uint64
}

// getProgress returns that of a voter or a learner.
func (l *leadership) getProgress(id uint64) (_ *quorum.MemberProgress, isVoter bool) {
	if len(l.learners) > 0 && id != l.gate[0].ID {
		return l.learners.GetMember(id), false
	}
	return l.gate.GetMember(id), true
}

// getConfirmationContext identifies the latest ReadIndex request.
func (l *leadership) getConfirmationContext() []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, l.term), l.confirmationCount)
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
		n.beginLeadership()
	}
	current := n.leadership
	if current.leader == nil {
		return
	}
	for _, readState := range readStates {
		if current.confirmation != nil && bytes.Equal(readState.RequestCtx, current.getConfirmationContext()) {
			current.confirmation.finish(nil)
			current.confirmation = nil
		}
	}
	current.witnesses.committedIndex.Store(n.state.Commit)
	for ; current.finishedIndex < min(current.proposedIndex, n.state.Commit); current.finishedIndex++ {
		current.leader.queue.finishOldest()
	}
}

// beginLeadership runs when raft has appended the first entry of the term. The campaign has waited until all earlier ones are durable.
func (n *node) beginLeadership() {
	firstIndex := n.lastID.Index
	current := &leadership{term: n.state.Term, firstIndex: firstIndex, proposedIndex: firstIndex, finishedIndex: firstIndex, limitIndex: n.state.Commit}
	for _, id := range n.config.getMemberIDs() {
		if id == n.config.MemberID || !n.config.isSoleVoter() {
			current.gate = append(current.gate, quorum.MemberProgress{ID: id})
		} else {
			current.learners = append(current.learners, quorum.MemberProgress{ID: id})
		}
	}
	baseTerm, termErr := n.index.Term(n.state.Commit)
	uncommitted, err := n.index.readEntries(n.state.Commit+1, firstIndex, math.MaxUint64)
	if err = errors.Join(termErr, err); err != nil {
		n.supervisor.stop(fmt.Errorf("read the log from index %d: %w", n.state.Commit, err)) // The writer then sends nothing.
	}
	tail := witness.Tail{Base: witness.Position{Term: baseTerm, Index: n.state.Commit}}
	for _, entry := range uncommitted {
		tail.Entries = append(tail.Entries, witness.Entry{Term: entry.GetTerm(), Data: entry.Data})
	}
	tail.Entries = append(tail.Entries, witness.Entry{Term: current.term})
	current.witnesses = startWitnessWriter(n, n.wonConfig, tail)
	if current.isStoringCommit = map[uint64]bool{}; len(current.gate) == 1 {
		current.witnesses.setRetainedIndex(math.MaxUint64)
	}
	n.leadership = current
	n.compareAllCommits()
}

func (n *node) endLeadership() {
	if n.leadership != nil {
		n.leadership.witnesses.stop()
	}
	if n.leadership != nil && n.leadership.leader != nil {
		n.leader.setValue(nil)
		n.leadership.leader.queue.stop()
		if n.leadership.confirmation != nil {
			n.leadership.confirmation.finish(ErrNotLeader)
		}
	}
	n.leadership = nil
}

// advanceLeadership publishes the Leader when it is due and passes the open group and the next
// confirmation round to raft.
func (n *node) advanceLeadership() {
	current := n.leadership
	// Raft may have left the term in a step whose Ready is still unhandled.
	if current == nil || n.raft.HasReady() || n.supervisor.ctx.Err() != nil {
		return
	}
	n.passAcknowledgments(0)
	if current.leader == nil {
		n.publishLeader()
		return
	}
	if n.promoteLearners(); n.supervisor.ctx.Err() != nil {
		return
	}
	n.advanceRetention()
	queue := current.leader.queue
	if queue.confirmations != nil && current.confirmation == nil {
		if current.confirmation = queue.confirmations.startRound(); current.confirmation != nil {
			current.confirmationCount++
			n.raft.ReadIndex(current.getConfirmationContext())
		}
	}
	// The next group grows for as long as the previous one is being synced.
	if current.proposedIndex > n.state.Commit && (n.pendingRequestCount > 0 || time.Now().Before(current.nextProposalTime)) {
		return
	}
	if current.proposedIndex < n.state.Commit+maxUncommittedCount && n.raft.BasicStatus().LeadTransferee == raft.None {
		n.proposeOpenGroup()
	}
}

func (n *node) proposeOpenGroup() {
	current := n.leadership
	if sealed := current.leader.queue.sealGroup(current.proposedIndex + 1); sealed != nil {
		data := bytes.Join(sealed.batches, nil)
		if len(data) >= busyEntryBytes && n.config.isReplicated() {
			current.delayNextProposal(n.wakeup)
		}
		n.proposeEntry(data)
	}
}

func (n *node) proposeEntry(data []byte) {
	current := n.leadership
	current.proposedIndex++
	current.witnesses.appendEntry(data)
	if err := n.raft.Propose(data); err != nil {
		panic(fmt.Sprintf("metastore: leader of term %d cannot propose entry %d: %v", current.term, current.proposedIndex, err))
	}
}

func (l *leadership) delayNextProposal(wakeup chan struct{}) {
	l.nextProposalTime = time.Now().Add(busyEntryInterval)
	if l.proposalTimer == nil {
		l.proposalTimer = time.AfterFunc(busyEntryInterval, func() { sendSignal(wakeup) })
	} else {
		l.proposalTimer.Reset(busyEntryInterval)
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
	if n.adoptCommittedMembership(applied.database); n.supervisor.ctx.Err() != nil || n.leadership != current {
		return
	}
	queue := newCommitQueue(!n.config.isSoleVoter(), n.wakeup, n.applier.latencies)
	current.leader = &Leader{term: current.term, joinIndex: n.joinIndex, firstIndex: current.firstIndex, database: applied.database, queue: queue}
	current.leader.witnesses = current.witnesses
	current.witnesses.committedIndex.Store(n.state.Commit)
	n.leader.setValue(current.leader)
}
