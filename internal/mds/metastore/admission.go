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
	// IsVoter is memberState.IsVoter.
	IsVoter bool
	// IsStalled means that its disk hangs.
	IsStalled bool
	// IsBlocked means that it has had the votes of a majority, but could not lead.
	IsBlocked bool
	// Version is that of the program, padded with zeros.
	Version paddedVersion
	// ConnectedPeerIDs has the members to which this one has a link, and zero for each other peer.
	ConnectedPeerIDs [replicatedMemberCount - 1]uint64
}

// admission decides what a starting member, whose disk may be empty or rolled back, may do. It
// performs no I/O.
//
// Package quorum makes elections and commits safe against such a disk. The admission adds what
// the peers know, which also covers entries that have reached no witness. The member waits for the
// report of one peer that has a log, or of both. Then:
//
//   - It adopts their lineage, and their highest term with the vote spent.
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
	// isSoleVoter means that no commit has depended on the peers, so their reports do not count.
	isSoleVoter bool
	// floorsByPeer holds one report of each peer, made after this member started.
	floorsByPeer map[uint64]memberReport
	hasJoined    bool
	isCaughtUp   bool
}

// recordReport keeps the latest report before joining, and the lowest after it. Each report is a
// sufficient floor, and a peer can lose an uncommitted suffix that no log would reach again.
func (a *admission) recordReport(peerID uint64, report memberReport) {
	floor, found := a.floorsByPeer[peerID]
	if !a.isSoleVoter && (!a.hasJoined || !found || report.Last.compare(floor.Last) < 0) {
		a.floorsByPeer[peerID], a.isCaughtUp = report, false
	}
}

// replaceFloors records the reports, and drops the floors of the other peers. A peer that has
// failed cannot lower its floor, which may include entries that no other log has.
func (a *admission) replaceFloors(reportsByPeer map[uint64]memberReport) {
	for _, id := range a.peerIDs {
		if report, found := reportsByPeer[id]; found {
			a.recordReport(id, report)
		} else {
			delete(a.floorsByPeer, id)
		}
	}
}

// tryJoin returns the state with which the member, whose log ends at last, starts raft. The
// error says what it is waiting for.
func (a *admission) tryJoin(state memberState, last entryID) (memberState, error) {
	missingIDs := slices.DeleteFunc(slices.Clone(a.peerIDs), func(id uint64) bool {
		_, hasReported := a.floorsByPeer[id]
		return hasReported
	})
	hasPeerWithLog := slices.ContainsFunc(a.peerIDs, func(id uint64) bool {
		report := a.floorsByPeer[id]
		return report.IsVoter && report.Last.Index > 0 && !report.IsSeed
	})
	if len(missingIDs) > 0 && !hasPeerWithLog && !a.isSoleVoter {
		return state, fmt.Errorf("members %v must be reachable, unless one peer already holds the metadata; "+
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
		if report.Term > state.Term {
			state.Term = report.Term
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

// updateCaughtUp returns true at each call where the durable log has reached the floor.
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
