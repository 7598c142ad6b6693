package metastore

import (
	"fmt"
	"slices"
)

// memberReport is what a running member tells the others about itself. Term and Last include
// changes that are not durable yet, because its messages can already reflect them.
type memberReport struct {
	// Incarnation is random and differs for each Open.
	Incarnation uint64
	Term        uint64
	Last        entryID
	LineageID   uint64
	// IsSeed is true if the log is exactly as Restore created it.
	IsSeed bool
	// IsVoter is memberState.IsVoter. IsWaiting is true until the member has joined.
	IsVoter, IsWaiting bool
	// IsStuck means that the member has joined, but has found no leader from which to catch up.
	IsStuck bool
	// Certificate is the latest one that the member has issued.
	Certificate certificate
	// Version is that of the program, padded with zeros.
	Version paddedVersion
	// ConnectedPeerIDs has the members to which this one has a link, and zero for each other peer.
	ConnectedPeerIDs [replicatedMemberCount - 1]uint64
}

// admission decides what a starting member, whose disk may be empty or rolled back, may do. It
// performs no I/O.
//
// Every vote that the member has forgotten went to a peer, and every committed entry that it has
// forgotten is in a peer's log. It therefore waits for a report from each peer, or for one report
// with a certificate, which stands in for the other. Then:
//
//   - It adopts their highest term with the vote spent, so it cannot vote twice in a term or
//     acknowledge a deposed leader.
//   - It is catching up until its durable log is as up to date as the floor, the most up-to-date
//     reported log. Until then it does not campaign.
//   - While catching up it votes only for a log that has reached the floor, as it would have done
//     with its lost entries. Without this rule, a restart of all members would elect nobody.
//   - If its directory was created empty, it does not vote at all while catching up, unless the
//     floor is empty (a new cluster) or a restored seed.
//
// Its append responses need no rule, because each proves that it holds the whole log up to that
// index. The leader discards the responses of its earlier incarnations.
type admission struct {
	peerIDs []uint64
	// floorsByPeer holds one report of each peer, made after this member started.
	floorsByPeer map[uint64]memberReport
	// ownCertificate is the result of certifyOwnLog.
	ownCertificate certificate
	hasJoined      bool
	isCaughtUp     bool
}

// recordReport keeps the latest report before joining, and the lowest after it. Each report is a
// sufficient floor, and a peer can lose an uncommitted suffix that no log would reach again.
func (a *admission) recordReport(peerID uint64, report memberReport) {
	if !a.hasJoined || report.Last.compare(a.floorsByPeer[peerID].Last) < 0 {
		a.floorsByPeer[peerID] = report
	}
}

// applyCertificate replaces the floors with report, which certifies this member. A peer that has failed cannot
// lower its floor, which may include entries that no other log has. A restart would have the same effect.
func (a *admission) applyCertificate(peerID uint64, report memberReport) {
	if a.hasJoined && len(a.floorsByPeer) > 1 {
		a.floorsByPeer = map[uint64]memberReport{peerID: report}
	}
}

// tryJoin returns the state with which the member, whose log ends at last, starts raft. The
// error says what it is waiting for.
func (a *admission) tryJoin(state memberState, last entryID, incarnation uint64) (memberState, error) {
	missingIDs := slices.DeleteFunc(slices.Clone(a.peerIDs), func(id uint64) bool {
		_, hasReported := a.floorsByPeer[id]
		return hasReported
	})
	isCertified := slices.ContainsFunc(a.peerIDs, func(id uint64) bool { return a.floorsByPeer[id].Certificate.Incarnation == incarnation })
	if len(missingIDs) > 0 && !isCertified && a.ownCertificate.Incarnation == 0 {
		return state, fmt.Errorf("members %v must be reachable to verify this member's disk, "+
			"unless the data servers confirm that one reachable member holds all metadata; "+
			"to replace a lost member, start an empty one with its ID", missingIDs)
	}
	hasLineage := last.Index > 0
	for _, id := range a.peerIDs {
		report := a.floorsByPeer[id]
		if report.Last.Index > 0 {
			if hasLineage && report.LineageID != state.LineageID {
				return state, fmt.Errorf("member %d has lineage %#x, expected %#x; "+
					"after a restore, the other members must start with empty directories", id, report.LineageID, state.LineageID)
			}
			state.LineageID, hasLineage = report.LineageID, true
		}
		if term := max(report.Term, report.Certificate.ElectionTerm, a.ownCertificate.ElectionTerm); term > state.Term {
			state.Term = term
			state.Vote = 0
		}
	}
	if state.Vote == 0 {
		state.Vote = state.Identity.MemberID
	}
	floor := a.getFloor()
	state.IsVoter = state.IsVoter || floor.Last.Index == 0 || floor.IsSeed
	a.hasJoined = true
	return state, nil
}

func (a *admission) getFloor() (floor memberReport) {
	for _, report := range a.floorsByPeer {
		if report.Last.compare(floor.Last) > 0 {
			floor = report
		}
	}
	return floor
}

// updateCaughtUp returns true at the one call where the durable log has reached the floor.
func (a *admission) updateCaughtUp(durable entryID) bool {
	if a.isCaughtUp || !a.hasJoined || durable.compare(a.getFloor().Last) < 0 {
		return false
	}
	a.isCaughtUp = true
	return true
}

// allowsVote reports whether raft may see a vote request from a log that ends at candidate.
func (a *admission) allowsVote(isVoter bool, candidate entryID) bool {
	return a.isCaughtUp || isVoter && candidate.compare(a.getFloor().Last) >= 0
}
