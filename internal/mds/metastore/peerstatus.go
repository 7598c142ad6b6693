package metastore

import (
	"context"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// One follower commits each entry, so under load the other one is usually a few entries behind.
// It is caught up if it acknowledges those within acknowledgmentTimeout.
const (
	acknowledgmentTimeout      = 500 * time.Millisecond
	acknowledgmentPollInterval = 2 * time.Millisecond
)

// PeerStatus is the leader's view of another member.
type PeerStatus struct {
	// Version is that of the program in the latest report, or empty.
	Version                 string
	IsReachable, IsCaughtUp bool
	// ReachesAllPeers means that the member's latest report lists a link to both others.
	ReachesAllPeers bool
	// isAcknowledging means that only the acknowledgment of the latest entries keeps the member from being caught up.
	isAcknowledging bool
}

// GetPeerStatuses returns the other members by ID. The map is empty unless this member leads.
func (s *Store) GetPeerStatuses(ctx context.Context) (map[uint64]PeerStatus, error) {
	if !s.config.isReplicated() {
		// The node goroutine may be waiting for the disk.
		return map[uint64]PeerStatus{}, nil
	}
	commitIndex, err := queryNode(ctx, s, func() (uint64, error) { return s.node.state.Commit, nil })
	for deadline := time.Now().Add(acknowledgmentTimeout); err == nil; time.Sleep(acknowledgmentPollInterval) {
		var statuses map[uint64]PeerStatus
		statuses, err = queryNode(ctx, s, func() (map[uint64]PeerStatus, error) { return s.node.getPeerStatuses(commitIndex), nil })
		if !isSettling(slices.Collect(maps.Values(statuses))) || time.Now().After(deadline) {
			return statuses, err
		}
	}
	return nil, err
}

// isSettling reports whether a peer owes an acknowledgment, or may not yet have reported its link to a member that has returned.
func isSettling(peers []PeerStatus) bool {
	areAllReachable := !slices.ContainsFunc(peers, func(peer PeerStatus) bool { return !peer.IsReachable })
	return slices.ContainsFunc(peers, func(peer PeerStatus) bool { return peer.isAcknowledging || areAllReachable && !peer.ReachesAllPeers })
}

func (n *node) getPeerStatuses(commitIndex uint64) map[uint64]PeerStatus {
	statuses := map[uint64]PeerStatus{}
	if n.leadership == nil {
		return statuses
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other := n.peersByID[id]; other != nil {
			member, isVoter := n.leadership.getProgress(id)
			isFollowing := progress.State == tracker.StateReplicate && member.IsTrusted && isVoter
			statuses[id] = PeerStatus{
				Version:         other.report.Version.String(),
				IsReachable:     other.outbox != nil && slices.Contains(other.report.ConnectedPeerIDs[:], n.config.MemberID),
				ReachesAllPeers: !slices.Contains(other.report.ConnectedPeerIDs[:], 0),
				IsCaughtUp:      isFollowing && progress.Match >= commitIndex,
				isAcknowledging: isFollowing && progress.Match < commitIndex && other.outbox != nil,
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
