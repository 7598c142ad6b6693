package metastore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// A member's lateTickCount rises in each tick in which it lacks an entry that the other two held
// one tick earlier, and otherwise falls. It is excluded from exclusionTickCount until the count is 0.
//
// A paused member thus delays commits by about 50 ms. The tick must be shorter than the sync of a
// slow leader, which proposes only between its syncs and so never falls further behind than one.
const (
	gateTickInterval   = 10 * time.Millisecond
	exclusionTickCount = 4
	maxLateTickCount   = 20
)

type memberProgress struct {
	id uint64
	// durableIndex is the end of the log that the member has acknowledged in this term.
	durableIndex uint64
	// incarnationIndex is durableIndex without the earlier incarnations, after which the disk may have been rolled back.
	incarnationIndex uint64
	lateTickCount    int
}

// commitGate decides how far the leader of three members may commit. It performs no I/O.
//
// Invariant: every member that the witnesses do not list as excluded has acknowledged every
// committed entry. A plain majority is not enough. If one holder of an entry is absent and the
// other is rolled back, the third member could not know that it lacks something.
//
// A member that is late or disconnected is excluded in three steps:
//
//  1. The other two hold all committed entries, which makes the exclusion a true statement.
//  2. The witnesses store the exclusion.
//  3. The other two acknowledge an entry that was proposed after that, the barrier. An earlier
//     acknowledgment may be from a member that has since been rolled back, and been admitted by a
//     read of the witnesses that preceded step 2.
//
// While the exclusion is bounded, each commit also waits until the witnesses have stored its index.
// They can then check the disk of either other member without the third; see certifyOwnLog.
type commitGate struct {
	members [replicatedMemberCount]memberProgress
	// firstIndex is the first entry of the term. It follows all that earlier terms have committed.
	firstIndex uint64
	// limitIndex is the highest index that may be committed.
	limitIndex uint64
	// dueIndex is the highest index that two members had acknowledged at the previous tick.
	dueIndex  uint64
	exclusion witness.Exclusion
	// barrierIndex is 0 until the witnesses have stored exclusion.
	barrierIndex uint64
	// recordedID is the member in the latest exclusion that they have stored.
	recordedID uint64
	// isBounded means that commits without the excluded member end at recordedIndex.
	isBounded     bool
	recordedIndex uint64
}

func newCommitGate(memberIDs []uint64, first entryID, committedIndex uint64) *commitGate {
	g := &commitGate{firstIndex: first.Index, limitIndex: committedIndex, exclusion: witness.Exclusion{Term: first.Term}}
	for index, id := range memberIDs {
		g.members[index].id = id
	}
	return g
}

func (g *commitGate) getMember(id uint64) *memberProgress {
	return &g.members[slices.IndexFunc(g.members[:], func(member memberProgress) bool { return member.id == id })]
}

// getCommonIndex returns the highest index that all members but excludedID have acknowledged.
func (g *commitGate) getCommonIndex(excludedID uint64) uint64 {
	commonIndex := uint64(math.MaxUint64)
	for _, member := range g.members {
		if member.id != excludedID {
			commonIndex = min(commonIndex, member.durableIndex)
		}
	}
	return commonIndex
}

// getMajorityIndex returns the highest index that two members have acknowledged.
func (g *commitGate) getMajorityIndex() (majorityIndex uint64) {
	for _, member := range g.members {
		majorityIndex = max(majorityIndex, g.getCommonIndex(member.id))
	}
	return majorityIndex
}

// recordAcknowledgment may raise limitIndex.
func (g *commitGate) recordAcknowledgment(id, index uint64) {
	member := g.getMember(id)
	member.durableIndex = max(member.durableIndex, index)
	member.incarnationIndex = max(member.incarnationIndex, index)
	g.raiseLimit()
}

func (g *commitGate) raiseLimit() {
	g.limitIndex = max(g.limitIndex, g.getCommonIndex(0))
	if commonIndex := g.getCommonIndex(g.exclusion.MemberID); g.barrierIndex != 0 && commonIndex >= g.barrierIndex {
		g.limitIndex = max(g.limitIndex, min(commonIndex, cmp.Or(g.recordedIndex, commonIndex)))
	}
}

// setBounded chooses whether exclusions have a bound. It renews the current one after a change.
func (g *commitGate) setBounded(isBounded bool) {
	if g.isBounded != isBounded && g.exclusion.MemberID != 0 {
		g.beginExclusion(g.exclusion.MemberID)
	}
	g.isBounded = isBounded
}

func (g *commitGate) beginExclusion(id uint64) {
	g.exclusion.MemberID = id
	g.exclusion.Sequence++
	g.barrierIndex = 0
}

// recordDisconnection excludes a member without the usual delay, if a commit waits for it.
func (g *commitGate) recordDisconnection(id uint64) {
	if member := g.getMember(id); member.durableIndex < g.getCommonIndex(id) {
		member.lateTickCount = maxLateTickCount
		g.updateExclusion()
	}
}

func (g *commitGate) handleTick() {
	for index := range g.members {
		member := &g.members[index]
		if member.durableIndex < g.dueIndex {
			member.lateTickCount = min(member.lateTickCount+1, maxLateTickCount)
		} else {
			member.lateTickCount = max(member.lateTickCount-1, 0)
		}
	}
	g.dueIndex = g.getMajorityIndex()
	g.updateExclusion()
}

// updateExclusion ends an exclusion at once: commits wait for that member before the witnesses learn of its return.
func (g *commitGate) updateExclusion() {
	var excludedID uint64
	for _, member := range g.members {
		if member.id == g.exclusion.MemberID && member.lateTickCount > 0 {
			return
		}
		if member.lateTickCount >= exclusionTickCount {
			excludedID = member.id
		}
	}
	if excludedID != g.exclusion.MemberID {
		g.beginExclusion(excludedID)
	}
}

// getRecord returns exclusion with its current bound.
func (g *commitGate) getRecord() witness.Exclusion {
	record := g.exclusion
	if g.isBounded && record.MemberID != 0 {
		record.MaxIndex = g.getCommonIndex(record.MemberID)
	}
	return record
}

// isRecordDue reports whether the result of getRecord is true and the witnesses still lack it.
func (g *commitGate) isRecordDue() bool {
	if g.barrierIndex != 0 {
		return g.getRecord().MaxIndex > max(g.recordedIndex, g.limitIndex)
	}
	return g.getCommonIndex(g.exclusion.MemberID) >= max(g.firstIndex, g.limitIndex)
}

// confirmRecord notes that the witnesses had stored recorded when the log ended at lastIndex. It may raise limitIndex.
func (g *commitGate) confirmRecord(recorded witness.Exclusion, lastIndex uint64) {
	g.recordedID = recorded.MemberID
	if recorded.Sequence == g.exclusion.Sequence {
		g.barrierIndex, g.recordedIndex = cmp.Or(g.barrierIndex, lastIndex+1), recorded.MaxIndex
		g.raiseLimit()
	}
}

// mayBeExcluded reports whether this term has excluded a member and has not yet recorded its return.
func (g *commitGate) mayBeExcluded(id uint64) bool {
	return id == g.exclusion.MemberID || id == g.recordedID
}

// isBarrierDue reports whether commits wait for an entry after lastIndex.
func (g *commitGate) isBarrierDue(lastIndex uint64) bool {
	return g.exclusion.MemberID != 0 && g.barrierIndex > lastIndex
}
