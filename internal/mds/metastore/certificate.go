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
		for _, set := range sets {
			if err == nil {
				record, err = set.callQuorum(ctx, n.config.CallWitness, record, set.getReadQuorum())
			}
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
