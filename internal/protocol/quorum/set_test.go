package quorum

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// parseCandidates takes names whose first letter is the failure domain. A suffix gives the condition: "-" for
// down, "!" for just failed, "~" for draining, "?" for impaired and "*" for maintenance. The ID is the index plus 1.
func parseCandidates(text string) (candidates []Candidate) {
	for index, field := range strings.Fields(text) {
		condition := map[byte]Condition{'-': Down, '!': JustFailed, '~': Draining, '?': Impaired, '*': Leaving}[field[len(field)-1]]
		member := Witness{ID: uint64(index + 1), Name: strings.TrimRight(field, "-!~?*"), FailureDomain: field[:1]}
		candidates = append(candidates, Candidate{member, condition, strings.Contains(field, "*")})
	}
	return candidates
}

func listNames(set Set) (names []string) {
	for _, member := range set.Witnesses {
		names = append(names, member.Name)
	}
	return names
}

func TestSelectionSpreadsWitnessesOverDomains(t *testing.T) {
	for candidates, expected := range map[string]string{
		"":                           "[] in 1",
		"a1 a2 a3 a4":                "[a1 a2 a3] in 1",
		"a b-":                       "[a b] in 2",
		"a1 a2- b1 b2":               "[a1 a2 b1 b2] in 2",
		"a1 a2 a3 a4 b1 b2 b3 b4":    "[a1 a2 a3 b1 b2 b3] in 2",
		"a1 a2 a3 b1- b2 b3":         "[a1 a2 b2 b3] in 2",
		"a b*":                       "[a] in 1",
		"a* b*":                      "[a b] in 1",
		"a*- b*":                     "[b] in 1",
		"a1* a2 b1 b2":               "[a1 a2 b1 b2] in 2",
		"a1* a2~ b1 b2":              "[a1 a2 b1 b2] in 2",
		"a1* a2* b1 b2~":             "[b1] in 1",
		"a1* b1* b2*":                "[a1 b1] in 1",
		"a b c-":                     "[a b c] in 2",
		"a1 a2 a3 b1 b2 b3 c1 c2 c3": "[a1 a2 b1 b2 c1 c2] in 2",
		"a1- a2- b1 b2 c1 c2":        "[a1 b1 b2 c1 c2] in 2",
		"a b c d! e!":                "[a b c d e] in 2",
		"a b c d- e-":                "[a b c] in 2",
		"a! b* c? d e f g h":         "[d e f g h] in 2",
		"a1 a2 b1 b2 c d e":          "[a1 b1 c d e] in 2",
	} {
		set := SelectWitnesses(Set{}, parseCandidates(candidates), 0)
		require.Equal(t, expected, fmt.Sprint(listNames(set), " in ", set.DomainCount), candidates)
		require.Equal(t, set, SelectWitnesses(set, parseCandidates(candidates), 0), "the second selection among %s", candidates)
	}
}

func TestReturnedServerDisplacesNoWitness(t *testing.T) {
	current := SelectWitnesses(Set{}, parseCandidates("a- b c d e f"), 0)
	require.Equal(t, current, SelectWitnesses(current, parseCandidates("a b c d e f"), 0))
}

func TestQuorumsIntersectAndEveryMajorityServes(t *testing.T) {
	for _, candidates := range []string{
		"a", "a b", "a* b*", "a1 a2 b", "a1 a2 b1 b2", "a1 a2 b1* b2*", "a1 a2 a3 b1 b2 b3", "a b c", "a1 a2 b c", "a1 a2 b1 b2 c",
		"a1 a2 b1 b2 c1 c2", "a b c d", "a1 a2 b1 b2 c d", "a b c d e",
	} {
		set := SelectWitnesses(Set{}, parseCandidates(candidates), 0)
		makeSubset := func(mask uint) Subset { return func(id uint64) bool { return mask>>(id-1)&1 == 1 } }
		for mask := range uint(1) << len(set.Witnesses) {
			subset, label := makeSubset(mask), fmt.Sprintf("%s, mask %b", candidates, mask)
			if _, domainCount := set.countMatches(subset); 2*bits.OnesCount(mask) > len(set.Witnesses) {
				require.True(t, set.IsMajority(subset) && set.IsCommitQuorum(subset) && set.IsReadQuorum(subset), label)
				require.Equal(t, domainCount >= set.DomainCount, set.IsWriteQuorum(subset), label)
			}
			for otherMask := range uint(1) << len(set.Witnesses) {
				if other := makeSubset(otherMask); mask&otherMask == 0 {
					require.False(t, set.IsWriteQuorum(subset) && (set.IsReadQuorum(other) || set.IsMajority(other)), label)
					require.False(t, set.IsCommitQuorum(subset) && set.IsMajority(other), label)
				}
			}
		}
		for _, lost := range set.Witnesses {
			isRemaining := func(id uint64) bool { return set.Witnesses[id-1].FailureDomain != lost.FailureDomain }
			require.True(t, set.DomainCount == 1 || set.IsReadQuorum(isRemaining), candidates)
			require.True(t, !set.HasSpareDomain() || set.IsWriteQuorum(isRemaining) && set.IsMajority(isRemaining), candidates)
		}
	}
}

// parseStates takes one letter for each witness: "y" if it answers, "x" if it answers
// with a damaged record, "-" if it is down, "d" if it is dead, and "e" if it is erased.
func parseStates(states string) (hasAnswered Subset, lossByID map[uint64]Loss) {
	lossByID = map[uint64]Loss{}
	for index, state := range states {
		lossByID[uint64(index+1)] = map[rune]Loss{'d': DeclaredDead, 'e': Erased}[state]
	}
	return func(id uint64) bool { return states[id-1] >= 'x' }, lossByID
}

func TestLostWitnessesEndWaitsOnlyWithTheSurvivors(t *testing.T) {
	for states, expected := range map[string]struct{ canRetire, canStart bool }{
		"y-": {false, true}, "yd": {true, true}, "ye": {true, true}, "-d": {false, false}, "-e": {false, false}, "ee": {true, true},
		"x-": {false, false}, "xx": {true, true}, "y--": {false, false}, "yd-": {false, true}, "ye-": {true, false}, "yde": {true, true},
		"yy---": {false, false}, "yy--d": {true, false}, "yy-dd": {true, true}, "yyddd": {true, true}, "yy--e": {true, false},
	} {
		set := SelectWitnesses(Set{}, parseCandidates("a b c d e")[:len(states)], 0)
		hasAnswered, lossByID := parseStates(states)
		require.Equal(t, expected.canRetire, set.CanRetire(Set{}, hasAnswered, lossByID), states)
		election := NewElection(1, 1, []Set{set})
		for index, state := range states {
			if record, found := map[rune]witness.Record{'y': {}, 'x': witness.MakeDamagedRecord(0)}[state]; found {
				election.RecordAnswer(uint64(index+1), record)
			}
		}
		election.RecordVote(1, false)
		require.Equal(t, expected.canStart, election.Decide(Log{Contains: matchAnyPosition}, 0, lossByID) == Won, states)
	}
}

func TestRetiredSetHasNoReadQuorumWithoutItsEntryOrADeadWitness(t *testing.T) {
	makeSubset := func(mask uint) Subset { return func(id uint64) bool { return mask>>(id-1)&1 == 1 } }
	for _, candidates := range []string{"a b", "a1 a2 b", "a1 a2 b1 b2", "a1 a2 b1* b2*", "a1 a2 a3 b1 b2", "a b c", "a1 a2 b1 b2 c", "a b c d", "a b c d e"} {
		set, retirementCount := SelectWitnesses(Set{}, parseCandidates(candidates), 0), 0
		for deadMask := range uint(1) << len(set.Witnesses) {
			lossByID := map[uint64]Loss{}
			for _, member := range set.Witnesses {
				if makeSubset(deadMask)(member.ID) {
					lossByID[member.ID] = DeclaredDead
				}
			}
			for holderMask := range uint(1) << len(set.Witnesses) {
				if others := makeSubset(^(deadMask | holderMask)); set.CanRetire(Set{}, makeSubset(holderMask), lossByID) {
					retirementCount++
					require.False(t, set.IsReadQuorum(others) || set.IsMajority(others), "%s, dead %b, holders %b", candidates, deadMask, holderMask)
				}
			}
		}
		require.Positive(t, retirementCount, candidates)
	}
}

func matchAnyPosition(witness.Position) bool { return true }

func TestTwoUpgradedMembersStartUnlessOneWasExcludedWithoutBound(t *testing.T) {
	for excludedID, expected := range map[uint64]Verdict{0: Won, 1: NeedsWitnesses, 2: NeedsWitnesses, 3: Won} {
		election := NewElection(2, 3, []Set{{Witnesses: []Witness{{ID: 1}, {ID: 2}, {ID: 3}}}})
		for id := range uint64(2) {
			election.RecordAnswer(id+1, witness.Record{Exclusion: witness.Exclusion{Term: 1, MemberID: excludedID}})
			election.RecordVote(id+1, false)
		}
		require.Equal(t, expected, election.Decide(Log{Contains: matchAnyPosition}, 0, nil), "excluded member %d", excludedID)
	}
}

func TestServerOfTwoDomainsThatIsDownCanReturnButIsNotAwaited(t *testing.T) {
	set := SelectWitnesses(Set{}, parseCandidates("a1 a2- b1 b2"), 0)
	for _, states := range []string{"y-y-", "y--y", "-yyy"} {
		isUp, _ := parseStates(states)
		require.True(t, set.IsWriteQuorum(isUp) && set.IsReadQuorum(isUp) && set.IsMajority(isUp), states)
	}
}

func TestEveryMajorityInBothDomainsServesBesideAnAbsentMember(t *testing.T) {
	for _, candidates := range []string{"a b", "a1 a2 b", "a1 a2 b1 b2", "a1 a2 a3 b1 b2 b3"} {
		set := KeepWitnesses(SelectWitnesses(Set{}, parseCandidates(candidates), 0), 3)
		withAbsent, withoutAbsent := func(id uint64) bool { return id != 1 }, func(id uint64) bool { return id != 3 }
		for mask := range uint(1) << len(set.Witnesses) {
			subset, label := Subset(func(id uint64) bool { return mask>>(id-1)&1 == 1 }), fmt.Sprintf("%s, mask %b", candidates, mask)
			if witnessCount, domainCount := set.countMatches(subset); 2*witnessCount > len(set.Witnesses) && domainCount == 2 {
				require.True(t, set.isPairQuorum(subset, false, withAbsent) && set.isPairQuorum(subset, false, withoutAbsent), label)
			}
			require.False(t, set.isPairQuorum(subset, true, withAbsent) && set.isPairQuorum(subset.getComplement(), true, withoutAbsent), label)
		}
		for _, domain := range []string{"a", "b"} {
			require.True(t, set.isPairQuorum(func(id uint64) bool { return set.Witnesses[id-1].FailureDomain == domain }, false, withoutAbsent), candidates)
		}
	}
}
