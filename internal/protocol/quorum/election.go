package quorum

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// Verdict is the next step of a candidate.
type Verdict int

const (
	// NeedsVotes means that too few members have voted.
	NeedsVotes Verdict = iota
	// NeedsWitnesses means that a majority has voted, but that too few witnesses have answered to rule out old disks.
	NeedsWitnesses
	// NeedsReplay means that the candidate must append the result of Election.GetReplay, and campaign again.
	NeedsReplay
	// NeedsLaterTerm means that another candidate has used the term, or a later one.
	NeedsLaterTerm
	// NeedsOtherMember means that the voters lack entries which only a member that has not voted can have.
	NeedsOtherMember
	// Outdated means that every member has lost entries, which the witnesses cannot replace.
	Outdated
	// Won means that the candidate may lead.
	Won
)

// Log is the durable log of a candidate.
type Log struct {
	Last           witness.Position
	CommittedIndex uint64
	Contains       func(witness.Position) bool
}

// Election is one candidacy. The candidate merges its term into the record of every
// witness, requests the votes meanwhile, and follows the result of Decide.
type Election struct {
	term        uint64
	memberCount int
	// sets has every set that the applied Config or a later one in the log names, because the
	// candidate cannot know which of them are committed.
	sets []Set

	// merged is the merge of the records before this election.
	merged           witness.Record
	recordByID       map[uint64]witness.Record
	copyIDs          []uint64
	isLogCopy        bool
	isTrustedByVoter map[uint64]bool
}

// NewElection returns the candidacy for term of one of memberCount members.
func NewElection(term uint64, memberCount int, sets []Set) *Election {
	return &Election{term: term, memberCount: memberCount, sets: sets, recordByID: map[uint64]witness.Record{}, isTrustedByVoter: map[uint64]bool{}}
}

// ListWitnesses returns the witnesses to call.
func (e *Election) ListWitnesses() []Witness { return ListWitnesses(e.sets...) }

// RecordAnswer notes that the witness id has stored the term, and had the record previous before that.
func (e *Election) RecordAnswer(id uint64, previous witness.Record) {
	e.recordByID[id] = previous
	e.merged, _ = e.merged.Merge(previous)
}

// RecordCopy notes that the answer of the witness id had witness.Reply.IsCopy. Unlike after a crash, it may have lost entries.
func (e *Election) RecordCopy(id uint64) { e.copyIDs = append(e.copyIDs, id) }

// RecordLogCopy notes that the log of the candidate is in a copy of its files.
func (e *Election) RecordLogCopy() { e.isLogCopy = true }

func (e *Election) hasOriginalRecord(id uint64) bool {
	return e.HasRecord(id) && !slices.Contains(e.copyIDs, id)
}

// HasAnswer reports whether the witness id has stored the term.
func (e *Election) HasAnswer(id uint64) bool {
	_, found := e.recordByID[id]
	return found
}

// HasRecord reports whether the witness id has answered with an undamaged record.
func (e *Election) HasRecord(id uint64) bool { return e.HasAnswer(id) && !e.recordByID[id].IsDamaged() }

// IsTermOnQuorum reports whether no voter that forgets its vote can become trusted under an earlier leader.
// It covers every set, because an earlier leader may already be writing to the next one.
func (e *Election) IsTermOnQuorum() bool {
	return !slices.ContainsFunc(e.sets, func(set Set) bool { return !set.isPairQuorum(e.HasAnswer, true, e.hasVote) })
}

func (e *Election) hasVote(memberID uint64) bool {
	_, found := e.isTrustedByVoter[memberID]
	return found
}

// RecordVote notes a granted vote, which may be the candidate's own.
func (e *Election) RecordVote(memberID uint64, isTrusted bool) {
	e.isTrustedByVoter[memberID] = isTrusted
}

// GetPreviousTerm returns the highest term that the witnesses had before this election.
func (e *Election) GetPreviousTerm() uint64 { return e.merged.ElectionTerm }

// GetReplay returns the part of the witnesses' tail that continues log, if there is one.
func (e *Election) GetReplay(log Log) (_ witness.Tail, found bool) {
	tail := e.merged.Tail
	for count := len(tail.Entries); count >= 0; count-- {
		if position := tail.GetPosition(count); position.Index >= log.CommittedIndex && log.Contains(position) {
			return witness.Tail{Base: position, Entries: tail.Entries[count:]}, true
		}
	}
	return witness.Tail{}, false
}

// Decide returns the next step. emptyCount is the number of running members that have no vote, because their disk was empty.
func (e *Election) Decide(log Log, emptyCount int, lossByID map[uint64]Loss) Verdict {
	isShorter := log.Last.Precedes(e.merged.Tail.GetLast())
	isBehind := isShorter || e.hasCommitOutside(log)
	_, canReplay := e.GetReplay(log)
	isUnanimous := len(e.isTrustedByVoter)+emptyCount >= e.memberCount
	switch {
	case e.merged.ElectionTerm >= e.term:
		return NeedsLaterTerm
	case isShorter && canReplay:
		return NeedsReplay
	case 2*len(e.isTrustedByVoter) <= e.memberCount:
		return NeedsVotes
	case isBehind && isUnanimous:
		return Outdated // No voter's log is more up to date than the candidate's.
	case isBehind:
		return NeedsOtherMember
	case e.hasTrustedMajority() && (e.IsTermOnQuorum() || isUnanimous):
		return Won
	}
	for _, set := range e.sets {
		if !e.hasMajority(set) && (!isUnanimous || !e.hasReadQuorum(set, lossByID)) {
			return NeedsWitnesses
		}
	}
	return Won
}

// hasCommitOutside reports whether a witness knows of a commit that log lacks. After a rollback of all members,
// a minority of the witnesses can hold a later term of the abandoned history, so log may only seem up to date.
func (e *Election) hasCommitOutside(log Log) bool {
	for _, record := range e.recordByID {
		if record.Committed.Index > log.CommittedIndex && !log.Contains(record.Committed) {
			return true
		}
	}
	return false
}

// hasTrustedMajority reports whether Raft's own argument applies: a voter holds each committed entry.
func (e *Election) hasTrustedMajority() bool {
	trustedCount := 0
	for _, isTrusted := range e.isTrustedByVoter {
		if isTrusted {
			trustedCount++
		}
	}
	return 2*trustedCount > e.memberCount
}

// hasMajority reports whether the answers of set reveal each term and each commit of
// which only one voter knew, and prevent all further such commits in earlier terms.
func (e *Election) hasMajority(set Set) bool {
	if set.IsProvisional() {
		// Release ca1c134a wrote to as few as half of the witnesses, rounded down, and could omit the bound of an exclusion.
		missingCount, _ := set.countMatches(Subset(e.HasRecord).getComplement())
		_, isVoterExcluded := e.isTrustedByVoter[e.merged.Exclusion.MemberID]
		if missingCount >= max(2, len(set.Witnesses)/2) || isVoterExcluded && e.merged.Exclusion.MaxIndex == 0 {
			return false
		}
	}
	return set.isPairQuorum(e.hasOriginalRecord, false, e.hasVote)
}

// hasReadQuorum reports whether the answers of set reveal each acknowledged change, or as many as the surviving witnesses can.
func (e *Election) hasReadQuorum(set Set, lossByID map[uint64]Loss) bool {
	// Unlike an erased witness, a dead or damaged one was not counted as holding an entry that it lacks.
	remaining := set.omitWitnesses(func(id uint64) bool { return !e.HasRecord(id) && (e.HasAnswer(id) || lossByID[id] == DeclaredDead) })
	isQuorum := func(set Set) bool {
		if e.isLogCopy {
			// No crash leaves a copy, so it needs no start beside half of the witnesses, which may have been retired while down.
			return set.IsMajority(e.hasOriginalRecord)
		}
		return set.IsReadQuorum(e.hasOriginalRecord) || set.IsMajority(e.HasRecord)
	}
	return isQuorum(set) || isQuorum(remaining) || set.hasAllSurvivors(e.HasAnswer, lossByID)
}
