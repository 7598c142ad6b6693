package metastore

import (
	"errors"
	"fmt"
)

// An empty member takes the lineage and the members of the first peer that it meets. After a restore, that
// can be a peer with its former directory. The member then starts again, once it has met the restored log.

// leaveFormerLineage stops the store with ErrMembersChanged if it has taken anything from another lineage than that of the cluster.
func (n *node) leaveFormerLineage() {
	membership := n.membership.getValue()
	switch {
	case n.lastID.Index == 0 && n.hasOnlyPeersOfOtherLineage():
		n.logger.Warn("the peer from which this empty member took its lineage has gone, and the others have another", "lineage", n.state.LineageID)
	case n.lastID.Index > 0 && membership.Version != 0 && membership.LineageID != n.state.LineageID:
		n.logger.Warn("discarding the members of another lineage", "lineage", membership.LineageID, "members", membership.Members)
		root := directory{n.config.FileSystem, n.config.Directory}
		if err := errors.Join(root.fileSystem.Remove(root.getChild(membershipFileName).path), root.syncEntries()); err != nil {
			n.supervisor.stop(fmt.Errorf("remove the members of another lineage: %w", err))
		}
	default:
		return
	}
	n.supervisor.stop(ErrMembersChanged)
}

// hasOnlyPeersOfOtherLineage considers the connected peers that have a log. It is false if there is none.
func (n *node) hasOnlyPeersOfOtherLineage() (hasPeer bool) {
	for _, other := range n.peersByID {
		if other.outbox != nil && other.report.Last.Index > 0 {
			if other.report.LineageID == n.state.LineageID {
				return false
			}
			hasPeer = true
		}
	}
	return hasPeer
}
