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
	for _, member := range gate.members {
		index := min(member.incarnationIndex, gate.limitIndex)
		if member.id == message.GetFrom() || index > previousLimit {
			n.stepRaft(&raftpb.Message{Type: message.Type, From: new(member.id), To: message.To, Term: message.Term, Index: new(index)})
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
	if current.isRecording || !current.gate.isRecordDue() {
		return
	}
	current.isRecording = true
	exclusion := current.gate.exclusion
	n.startWitnessTask(func(ctx context.Context) error {
		err := current.witnesses.writeRecord(ctx, witness.Record{Exclusion: exclusion})
		if err != nil {
			waitForDuration(ctx, reportInterval)
		}
		return err
	}, func(err error) {
		current.isRecording = false
		if err != nil {
			return
		}
		current.gate.confirmRecord(exclusion, current.proposedIndex)
		if exclusion.MemberID != 0 {
			n.logger.Info("metadata commits exclude a member", "excluded_member", exclusion.MemberID)
		} else if exclusion.Sequence != 0 {
			n.logger.Info("metadata commits include all members")
		}
	})
}
