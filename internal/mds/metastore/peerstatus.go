package metastore

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// PeerStatus is the leader's view of another member.
type PeerStatus struct {
	// Version is that of the program in the latest report, or empty.
	Version                 string
	IsReachable, IsCaughtUp bool
	// ReachesAllPeers means that the member's latest report lists a link to both others.
	ReachesAllPeers bool
}

// GetPeerStatuses returns the other members by ID. The map is empty unless this member leads.
func (s *Store) GetPeerStatuses(ctx context.Context) (map[uint64]PeerStatus, error) {
	if !s.config.isReplicated() {
		// The node goroutine may be waiting for the disk.
		return map[uint64]PeerStatus{}, nil
	}
	return queryNode(ctx, s, func() (map[uint64]PeerStatus, error) { return s.node.getPeerStatuses(), nil })
}

func (n *node) getPeerStatuses() map[uint64]PeerStatus {
	statuses := map[uint64]PeerStatus{}
	if n.leadership == nil {
		return statuses
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other := n.peersByID[id]; other != nil {
			member, isVoter := n.leadership.getProgress(id)
			statuses[id] = PeerStatus{
				Version:         other.report.Version.String(),
				IsReachable:     other.outbox != nil && slices.Contains(other.report.ConnectedPeerIDs[:], n.config.MemberID),
				ReachesAllPeers: !slices.Contains(other.report.ConnectedPeerIDs[:], 0),
				IsCaughtUp:      progress.State == tracker.StateReplicate && progress.Match >= n.state.Commit && member.IsTrusted && isVoter,
			}
		}
	})
	return statuses
}

// listConnectedPeers returns memberReport.ConnectedPeerIDs.
func (n *node) listConnectedPeers() (ids [replicatedMemberCount - 1]uint64) {
	for index, id := range n.admission.peerIDs {
		if n.peersByID[id].outbox != nil {
			ids[index] = id
		}
	}
	return ids
}

// IsReachable reports whether id is that of this member, or of one to which it has a link.
func (s *Store) IsReachable(id uint64) bool { return s.node.isReachable(id) }

func (n *node) isReachable(id uint64) bool {
	connectedIDs := n.getReport().ConnectedPeerIDs
	return id == n.config.MemberID || slices.Contains(connectedIDs[:], id)
}

// GetAbsentMemberID returns the member to which the leader has no link, or 0.
// Without a link to either, it cannot know which will return, so it keeps the stored ID.
func (l *Leader) GetAbsentMemberID() uint64 {
	n := l.witnesses.node
	switch ids := slices.DeleteFunc(n.config.listVoterIDs(), n.isReachable); len(ids) {
	case 0:
		return 0
	case 1:
		return ids[0]
	}
	return l.GetWitnessConfig().Current.AbsentMemberID
}
