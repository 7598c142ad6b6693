package metastore

import (
	"context"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// handleAcknowledgment applies the commitGate. Raft commits what two members have acknowledged,
// so it learns each member's index only up to the gate's limit, and the rest when the limit rises.
func (n *node) handleAcknowledgment(message *raftpb.Message) {
	gate := n.leadership.gate
	previousLimit := gate.limitIndex
	gate.recordAcknowledgment(message.GetFrom(), message.GetIndex())
	if current := n.leadership; current.leader != nil {
		current.leader.queue.recordMajority(int(min(gate.getMajorityIndex(), current.proposedIndex)) - int(current.finishedIndex))
	}
	n.passAcknowledgments(message.GetFrom(), previousLimit)
}

// passAcknowledgments gives raft the index of senderID, and those of the others that were held at previousLimit.
func (n *node) passAcknowledgments(senderID, previousLimit uint64) {
	gate, term := n.leadership.gate, n.leadership.term
	for _, member := range gate.members {
		index := min(member.incarnationIndex, gate.limitIndex)
		if member.id == senderID || index > previousLimit {
			n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(member.id), To: new(n.config.MemberID), Term: &term, Index: new(index)})
		}
	}
}

// advanceExclusion writes the gate's exclusion to the witnesses when that is due.
func (n *node) advanceExclusion() {
	current := n.leadership
	for id, other := range n.peersByID {
		if other.outbox == nil {
			current.gate.recordDisconnection(id)
		}
	}
	// Without a spare witness, the next failure of one would stop all commits that need a bound.
	if current.gate.setBounded(current.witnesses.hasSpareWitness()); current.isRecording || !current.gate.isRecordDue() {
		return
	}
	current.isRecording = true
	exclusion, isFirstRecord := current.gate.getRecord(), current.gate.barrierIndex == 0
	var electionTerm uint64
	n.startWitnessTask(func(ctx context.Context) (err error) {
		if electionTerm, err = current.witnesses.writeRecord(ctx, witness.Record{Exclusion: exclusion}); err != nil {
			waitForDuration(ctx, reportInterval)
		}
		return err
	}, func(err error) {
		current.isRecording = false
		if err != nil || n.leadership != current {
			return
		}
		if exclusion.MaxIndex != 0 && electionTerm > current.term {
			// A member may have checked its log against an earlier bound. Raft steps down for any message of a later term.
			n.stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &exclusion.MemberID, To: new(n.config.MemberID), Term: &electionTerm})
			return
		}
		previousLimit := current.gate.limitIndex
		current.gate.confirmRecord(exclusion, current.proposedIndex)
		if n.passAcknowledgments(0, previousLimit); !isFirstRecord {
			return
		}
		if exclusion.MemberID != 0 {
			n.logger.Info("metadata commits exclude a member", "excluded_member", exclusion.MemberID)
		} else if exclusion.Sequence != 0 {
			n.logger.Info("metadata commits include all members")
		}
	})
}
