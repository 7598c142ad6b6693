package metastore

import (
	"context"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// certificate lets a starting member join with the report of its issuer alone. It says that the
// witnesses, read after that member started, did not list the issuer as excluded.
//
// If the starting member's disk is intact, plain Raft is safe. If it is not, the issuer's is. The
// issuer then holds every committed entry, including the current witness set, which is why the
// issuer reads the witnesses and not the starting member.
type certificate struct {
	// Incarnation is that of the starting member, or 0 for no certificate.
	Incarnation uint64
	// ElectionTerm covers the votes that the starting member may have given to the absent one.
	ElectionTerm uint64
}

// certifyIfRequired reads the witnesses if the only connected peer is waiting to join, or a peer is stuck.
func (n *node) certifyIfRequired(waiting *peer) {
	incarnation := waiting.report.Incarnation
	if !waiting.report.IsWaiting && !waiting.report.IsStuck || !n.state.IsVoter || n.isCertifying || n.certificate.Incarnation == incarnation {
		return
	}
	for _, other := range n.peersByID {
		if other != waiting && other.outbox != nil && !waiting.report.IsStuck {
			return
		}
	}
	sets, err := n.loadWitnessSets()
	record := witness.Record{LineageID: n.state.LineageID}
	n.isCertifying = true
	n.startWitnessTask(func(ctx context.Context) error {
		if err == nil {
			record, err = readWitnesses(ctx, n.config.CallWitness, sets, record)
		}
		if err == nil && record.Exclusion.MemberID == n.config.MemberID {
			return fmt.Errorf("the leader of term %d has committed entries without member %d", record.Exclusion.Term, n.config.MemberID)
		}
		return err
	}, func(err error) {
		n.isCertifying = false
		if err == nil {
			n.certificate = certificate{Incarnation: incarnation, ElectionTerm: record.ElectionTerm}
		}
	})
}

// readWitnesses returns the merge of record and the records of a read quorum of each set.
func readWitnesses(ctx context.Context, call WitnessCall, sets []witnessSet, record witness.Record) (witness.Record, error) {
	for _, set := range sets {
		stored, err := set.callQuorum(ctx, call, witness.Record{LineageID: record.LineageID}, set.getReadQuorum())
		if err != nil {
			return record, err
		}
		record = record.Merge(stored)
	}
	return record, nil
}

// certifyOwnLog lets a starting member join beside an excluded peer, which can issue no certificate.
//
// Take the first commit that the member's disk lacks. Either the peer holds it, or its index is on the witnesses
// that the disk names. A log that reaches both the peer's log and their bound therefore lacks nothing. The absent
// leader may still hold an acknowledgment of a later entry, so the witnesses first get a term that deposes it.
func (n *node) certifyOwnLog(peerID uint64, report memberReport) {
	isEligible := n.state.IsVoter && report.IsVoter && report.LineageID == n.state.LineageID && n.lastID.compare(report.Last) >= 0
	if n.raft != nil || n.isCertifyingOwnLog || !isEligible {
		return
	}
	sets, err := n.loadWitnessSets()
	last, term, record := n.lastID, max(n.state.Term, report.Term), witness.Record{LineageID: n.state.LineageID}
	isComplete := func() bool {
		bound := entryID{record.Exclusion.Term, record.Exclusion.MaxIndex}
		return err == nil && record.Exclusion.MemberID == peerID && bound.Index != 0 && last.compare(bound) >= 0
	}
	n.isCertifyingOwnLog = true
	n.startWitnessTask(func(ctx context.Context) error {
		if err == nil {
			record, err = readWitnesses(ctx, n.config.CallWitness, sets, record)
		}
		if isComplete() && n.getReport().IsWaiting {
			fence := witness.Record{LineageID: record.LineageID, ElectionTerm: max(term, record.ElectionTerm) + 1}
			record, err = readWitnesses(ctx, func(ctx context.Context, target Witness, read witness.Record) (witness.Record, error) {
				// Only a read fails for a damaged record.
				if _, err := n.config.CallWitness(ctx, target, fence); err != nil {
					return read, err
				}
				return n.config.CallWitness(ctx, target, read)
			}, sets, record)
		}
		return nil // The peer logs why it issues no certificate.
	}, func(error) {
		if n.isCertifyingOwnLog = false; isComplete() && n.raft == nil {
			n.admission.ownCertificate = certificate{Incarnation: n.incarnation, ElectionTerm: record.ElectionTerm}
			n.tryJoin()
		}
	})
}
