// Package quorum decides, without I/O, when the metadata server may elect a leader, commit an entry
// and acknowledge a change, and which servers are its witnesses. model/witness_quorum.pml is its model.
//
// Raft assumes that no disk loses what it has synced, but a member cannot tell whether its disk was rolled
// back while it was down. A member is therefore trusted only once it holds a committed entry that was
// proposed after its start. The witnesses stand in for the memory of the others:
//
//   - An entry commits on all members, or on a majority of them and on witnesses (CommitGate).
//   - A change is acknowledged once it is committed, and a write quorum of the witnesses has it.
//   - A candidate stores its term on the witnesses, and replays the entries that it finds there (Election).
//
// With three or five witnesses in as many failure domains, every quorum is a majority. The kinds
// differ for an even number, so that either of two failure domains can still serve reads.
package quorum

import "slices"

// Witness is a server that stores a witness.Record.
type Witness struct {
	// ID identifies the disk. An emptied disk has another, so it cannot answer for the record that it has lost.
	ID      uint64 `json:"id"`
	Name    string `json:"name,omitempty"`
	Address string `json:"address"`
	// FailureDomain is that of the time of the selection, because all quorums of a Set must use the same.
	FailureDomain string `json:"failure_domain,omitempty"`
	// IsDedicated means that the server is no data server.
	IsDedicated bool `json:"dedicated,omitempty"`
	// IsStandby means that it counts for its failure domain, but not toward half of the witnesses.
	IsStandby bool `json:"standby,omitempty"`
}

// Subset selects witnesses by their ID.
type Subset func(id uint64) bool

func (isMatch Subset) getComplement() Subset { return func(id uint64) bool { return !isMatch(id) } }

func matchAll(uint64) bool { return true }

// Set is a group of witnesses with its quorums.
type Set struct {
	Witnesses []Witness `json:"witnesses"`
	// DomainCount is the number of failure domains that a write quorum spans: 2, or 1 if there is no
	// second one outside maintenance. It is 0 in a provisional set.
	DomainCount int `json:"domain_count"`
	// AbsentMemberID, unless it is 0, is a member that was down at the selection. The
	// other two can then serve reads, and restart, beside either of two failure domains.
	AbsentMemberID uint64 `json:"absent_member_id,omitempty"`
}

// IsProvisional reports whether no witnesses have been selected yet: the metadata is new, restored or of
// an earlier release. Such a set has no write quorum, so no change is acknowledged under it.
func (s Set) IsProvisional() bool { return s.DomainCount == 0 }

// Equal reports whether both sets have the same fields.
func (s Set) Equal(other Set) bool {
	return slices.Equal(s.Witnesses, other.Witnesses) && s.DomainCount == other.DomainCount && s.AbsentMemberID == other.AbsentMemberID
}

// Contains reports whether id is that of a witness.
func (s Set) Contains(id uint64) bool {
	return slices.ContainsFunc(s.Witnesses, func(member Witness) bool { return member.ID == id })
}

func (s Set) countMatches(isMatch Subset) (witnessCount, domainCount int) {
	domains := make([]string, 0, maxWitnessCount)
	for _, member := range s.Witnesses {
		if !isMatch(member.ID) {
			continue
		}
		if !member.IsStandby {
			witnessCount++
		}
		if !slices.Contains(domains, member.FailureDomain) {
			domains = append(domains, member.FailureDomain)
		}
	}
	return witnessCount, len(domains)
}

func (s Set) isHalf(witnessCount int) bool {
	totalCount, _ := s.countMatches(matchAll)
	return 2*witnessCount >= totalCount
}

// IsWriteQuorum reports whether isMatch has at least half of the witnesses, in DomainCount failure domains.
// The empty set of a cluster without servers needs none.
func (s Set) IsWriteQuorum(isMatch Subset) bool {
	witnessCount, domainCount := s.countMatches(isMatch)
	return !s.IsProvisional() && s.isHalf(witnessCount) && domainCount >= min(s.DomainCount, len(s.Witnesses))
}

// IsReadQuorum reports whether isMatch includes a witness of every write quorum.
func (s Set) IsReadQuorum(isMatch Subset) bool {
	return len(s.Witnesses) == 0 || !s.IsWriteQuorum(isMatch.getComplement())
}

// IsCommitQuorum reports whether two trusted members may elect and commit with isMatch. It
// needs at least half of the witnesses, in two failure domains if the set has three.
func (s Set) IsCommitQuorum(isMatch Subset) bool {
	witnessCount, domainCount := s.countMatches(isMatch)
	return s.isHalf(witnessCount) && (domainCount >= 2 || !s.HasSpareDomain())
}

// IsMajority reports whether isMatch includes a witness of every commit quorum. It is then a read quorum too.
func (s Set) IsMajority(isMatch Subset) bool { return !s.IsCommitQuorum(isMatch.getComplement()) }

// isPairQuorum reports whether the two members in isInPair may elect and commit with isMatch.
//
// Two pairs share one member, so their quorums must intersect unless that member remembers both. Normally a
// trusted pair needs a commit quorum, and any other a majority. AbsentMemberID gives the smaller quorum to the
// pair without that member instead. One of these two is current, and so holds all that this pair has committed.
func (s Set) isPairQuorum(isMatch Subset, isTrusted bool, isInPair func(memberID uint64) bool) bool {
	switch {
	case s.AbsentMemberID == 0:
		return s.IsMajority(isMatch) || isTrusted && s.IsCommitQuorum(isMatch)
	case isInPair(s.AbsentMemberID):
		return !s.isRemainingQuorum(isMatch.getComplement())
	}
	return s.isRemainingQuorum(isMatch) && (isTrusted || s.IsReadQuorum(isMatch))
}

// isRemainingQuorum reports whether isMatch has a commit quorum, or all witnesses of a failure domain.
func (s Set) isRemainingQuorum(isMatch Subset) bool {
	_, domainCount := s.countMatches(matchAll)
	_, incompleteDomainCount := s.countMatches(isMatch.getComplement())
	return s.IsCommitQuorum(isMatch) || incompleteDomainCount < domainCount
}

// HasSpareDomain reports whether a write quorum survives the loss of any one failure domain.
func (s Set) HasSpareDomain() bool {
	_, domainCount := s.countMatches(matchAll)
	return domainCount > 2 && !s.IsProvisional()
}

// Loss says why a witness is not expected to answer again.
type Loss int

const (
	// NotLost is a witness that runs or may return. No timeout changes that, because it may hold the only evidence of a change.
	NotLost Loss = iota
	// DeclaredDead is one that the operator has given up. Its disk may still exist, and answer with an old record.
	DeclaredDead
	// Erased is one whose server has returned with another disk.
	Erased
)

// CanRetire reports whether the set may be replaced, once hasEntry holds the entry that names next.
//
// A log without that entry consults this set, and must find the entry there. An erased witness is in no
// read quorum, which is as good as holding it. A dead one is left out at the operator's risk, if two domains hold it.
func (s Set) CanRetire(next Set, hasEntry Subset, lossByID map[uint64]Loss) bool {
	holderCount, domainCount := s.countMatches(hasEntry)
	hasEntryOrIsErased := func(id uint64) bool { return hasEntry(id) || lossByID[id] == Erased }
	switch {
	case s.hasAllSurvivors(hasEntry, lossByID):
		return true
	case s.IsProvisional(), slices.Equal(s.Witnesses, next.Witnesses) && s.DomainCount == next.DomainCount:
		return s.IsCommitQuorum(hasEntry) // No write quorum is given up.
	case domainCount > 1:
		s = s.omitWitnesses(func(id uint64) bool { return !hasEntry(id) && lossByID[id] == DeclaredDead })
	}
	return holderCount > 0 && s.IsWriteQuorum(hasEntryOrIsErased)
}

func (s Set) omitWitnesses(isOmitted Subset) Set {
	s.Witnesses = slices.DeleteFunc(slices.Clone(s.Witnesses), func(member Witness) bool { return isOmitted(member.ID) })
	if _, domainCount := s.countMatches(matchAll); domainCount == 1 {
		s.DomainCount = min(s.DomainCount, 1)
	}
	return s
}

func (s Set) hasAllSurvivors(isMatch Subset, lossByID map[uint64]Loss) bool {
	return !slices.ContainsFunc(s.Witnesses, func(member Witness) bool { return !isMatch(member.ID) && lossByID[member.ID] == NotLost })
}

// Config is the part of the metadata that names the witnesses.
//
// A replacement takes two entries. The first adds Next. Once Current can retire, the second makes Next
// current. Leaders write to Current, and candidates read both. Each prefix of the log thus names a
// set that has an entry beyond it, if any later change was acknowledged.
type Config struct {
	// LineageID is that of the log. The witnesses of a backup know nothing about a log that was restored from it.
	LineageID uint64 `json:"lineage_id"`
	Current   Set    `json:"current"`
	Next      *Set   `json:"next,omitempty"`
}

// ListSets returns the sets that a candidate must read.
func (c Config) ListSets() []Set {
	if c.Next == nil {
		return []Set{c.Current}
	}
	return []Set{*c.Next, c.Current}
}

// ListWitnesses returns each witness of sets once, as the last set that has it describes it.
func ListWitnesses(sets ...Set) []Witness {
	var union Set
	for _, set := range slices.Backward(sets) {
		for _, member := range set.Witnesses {
			if !union.Contains(member.ID) {
				union.Witnesses = append(union.Witnesses, member)
			}
		}
	}
	return union.Witnesses
}
