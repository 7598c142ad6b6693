package quorum

import "slices"

// WitnessProgress maps the ID of a witness to the last index that it has stored for the leader.
type WitnessProgress map[uint64]uint64

// GetIndex returns the highest index that a quorum of the given kind holds, up to maxIndex.
func (p WitnessProgress) GetIndex(isQuorum func(Subset) bool, maxIndex uint64) (highestIndex uint64) {
	isHeld := func(index uint64) bool { return isQuorum(func(id uint64) bool { return p[id] >= index }) }
	if isHeld(maxIndex) {
		return maxIndex
	}
	for _, index := range p {
		if index > highestIndex && isHeld(index) {
			highestIndex = index
		}
	}
	return highestIndex
}

// MemberProgress is what the leader knows about the running process of a member.
type MemberProgress struct {
	ID           uint64
	DurableIndex uint64
	// StoredCommitIndex is a commit index that the member has stored, and so applies at its next start.
	StoredCommitIndex uint64
	IsTrusted         bool
	hasRestarted      bool
}

// CommitGate holds the progress of one or three members in a term, and decides how far the leader may commit.
//
// A plain majority is not enough. If one holder of an entry is absent and the other is rolled
// back, the third member cannot know that it lacks something, unless the witnesses have it.
type CommitGate []MemberProgress

// GetMember returns the progress of the member id.
func (g CommitGate) GetMember(id uint64) *MemberProgress {
	return &g[slices.IndexFunc(g, func(member MemberProgress) bool { return member.ID == id })]
}

// RecordRestart notes a new process of the follower id. Even all three members can commit for a deposed leader if both
// followers have forgotten its successor. So the other must acknowledge the entries after committedIndex again,
// which reveals its own restart, and the leader must resign if the result is false.
func (g CommitGate) RecordRestart(id, leaderID, committedIndex uint64) (mayContinue bool) {
	for index, member := range g {
		if member.ID != leaderID {
			g[index].DurableIndex = min(member.DurableIndex, committedIndex)
		}
	}
	*g.GetMember(id) = MemberProgress{ID: id, hasRestarted: true}
	return !slices.ContainsFunc(g, func(other MemberProgress) bool { return other.ID != id && other.hasRestarted && !other.IsTrusted })
}

// getCommonProgress returns what is true of all members but omittedID.
func (g CommitGate) getCommonProgress(omittedID uint64) (durableIndex uint64, isTrusted bool) {
	durableIndex, isTrusted = ^uint64(0), true
	for _, member := range g {
		if member.ID != omittedID || len(g) == 1 {
			durableIndex, isTrusted = min(durableIndex, member.DurableIndex), isTrusted && member.IsTrusted
		}
	}
	return durableIndex, isTrusted
}

// GetMajorityIndex returns the highest index that a majority of the members holds.
func (g CommitGate) GetMajorityIndex() (majorityIndex uint64) {
	for _, omitted := range g {
		index, _ := g.getCommonProgress(omitted.ID)
		majorityIndex = max(majorityIndex, index)
	}
	return majorityIndex
}

// GetCommitIndex returns the highest index that may be committed.
//
// An untrusted member may have forgotten its vote for a later leader. That leader's term is
// on a commit quorum, so a majority of the witnesses reveals it.
func (g CommitGate) GetCommitIndex(set Set, witnesses WitnessProgress) uint64 {
	commitIndex, _ := g.getCommonProgress(0)
	for _, omitted := range g {
		pairIndex, isTrusted := g.getCommonProgress(omitted.ID)
		if pairIndex <= commitIndex {
			continue
		}
		commitIndex = max(commitIndex, witnesses.GetIndex(func(hasEntry Subset) bool {
			return set.isPairQuorum(hasEntry, isTrusted, func(id uint64) bool { return id != omitted.ID })
		}, pairIndex))
	}
	return commitIndex
}

// GetRetainedIndex returns the highest committed index that no member discards in silence after a rollback of one other.
//
// Two members with old logs can elect a leader. The third then takes its further entries for
// proposals that have failed, unless it has stored their commit. No two are old if all hold an entry.
func (g CommitGate) GetRetainedIndex() uint64 {
	retainedIndex, _ := g.getCommonProgress(0)
	for index, first := range g {
		for _, second := range g[:index] {
			retainedIndex = max(retainedIndex, min(first.StoredCommitIndex, second.StoredCommitIndex))
		}
	}
	return retainedIndex
}
