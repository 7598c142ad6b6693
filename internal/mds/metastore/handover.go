package metastore

import (
	"context"
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"
)

// A leader that reaches its peers but few data servers offers its role to the followers in turn. A follower
// accepts only if it reaches more of them, so an outage of the servers themselves causes no election.
//
// The offer is raft's MsgTimeoutNow. Raft's own transfer is not used, because it drops proposals meanwhile.

// HandoverOffer describes what the leader could reach in one round of probes.
type HandoverOffer struct {
	// Round increases by one for each interval of the leader, also for those without an offer.
	Round          uint64
	Addresses      []string
	ReachableCount int
}

// handoverRound identifies an offer.
type handoverRound struct{ term, round uint64 }

// OfferLeadership sends offer to one follower, if this member leads.
func (s *Store) OfferLeadership(offer HandoverOffer) {
	n := s.node
	encoded, _ := json.Marshal(offer) // The type always encodes.
	n.postEvent(func() {
		if peerIDs := n.admission.peerIDs; n.leadership != nil && !n.config.isSoleVoter() {
			n.sendMessage(&raftpb.Message{
				Type: raftpb.MsgTimeoutNow.Enum(), From: new(n.config.MemberID), To: new(peerIDs[offer.Round%uint64(len(peerIDs))]),
				Term: new(n.leadership.term), Context: encoded,
			})
		}
	})
}

// handleHandoverOffer campaigns if this member has reached more servers than the leader for two
// consecutive offers. One is not enough, because a server may have returned between the two probes.
func (n *node) handleHandoverOffer(message *raftpb.Message) {
	var offer HandoverOffer
	if n.config.CountReachableServers == nil || json.Unmarshal(message.GetContext(), &offer) != nil {
		return
	}
	n.supervisor.startTask(func(ctx context.Context) error {
		if n.config.CountReachableServers(ctx, offer.Addresses) <= offer.ReachableCount {
			return nil
		}
		n.postEvent(func() {
			current := handoverRound{message.GetTerm(), offer.Round}
			isRepeated := n.decisiveHandoverRound == current
			n.decisiveHandoverRound = handoverRound{current.term, current.round + uint64(len(n.peersByID))}
			if isRepeated && n.state.Term == current.term && n.status.getValue().Role == RoleFollower && !n.isLogStalled() {
				n.logger.Warn("this member campaigns, because it reaches more data servers than the leader",
					"leader", message.GetFrom(), "leader_reachable_count", offer.ReachableCount)
				n.stepRaft(message)
			}
		})
		return nil
	})
}
