package quorum

import (
	"cmp"
	"slices"
)

const (
	// maxDomainCount witnesses tolerate the loss of two failure domains. Each further one would receive the whole log too.
	maxDomainCount = 5
	// maxWitnessCount applies to fewer domains. With several witnesses in each, a disk can fail while another domain is down.
	maxWitnessCount = 6
)

// Condition describes a Candidate. A lower one is preferred.
type Condition int

// The conditions.
const (
	Healthy Condition = iota
	// Impaired servers are up, but slow or full.
	Impaired
	// Leaving servers are up, but about to stop for maintenance.
	Leaving
	// Draining servers are up, but about to stop permanently.
	Draining
	// JustFailed servers are replaced, but do not shrink the set. Servers that lose
	// power together thus stay in it, and any quorum of them may return first.
	JustFailed
	Down
)

// Candidate is a server that may become a witness.
type Candidate struct {
	Witness
	Condition       Condition
	IsInMaintenance bool
}

// domain has the candidates of one failure domain, the preferred one first.
type domain []Candidate

func (d domain) countUpTo(worst Condition) int {
	return len(slices.DeleteFunc(slices.Clone(d), func(candidate Candidate) bool { return candidate.Condition > worst }))
}

func (d domain) countDraining() int { return d.countUpTo(Draining) - d.countUpTo(Leaving) }

// canAdd reports whether the draining servers, which may all stop at once, stay a minority with candidate.
func (d domain) canAdd(candidate Candidate) bool {
	return candidate.Condition != Draining || 2*(d.countDraining()+1) < len(d)+1
}

func (d domain) getFirst(count int) domain { return d[:min(count, len(d))] }

// isInMaintenance reports whether the operator is about to stop all that runs in the domain.
func (d domain) isInMaintenance() bool {
	return d[0].Condition >= Leaving && slices.ContainsFunc(d, func(candidate Candidate) bool { return candidate.IsInMaintenance })
}

// SelectWitnesses returns the set that should follow current. Of equal candidates it prefers the
// current witnesses, and then the earlier ones. absentMemberID is a member that is down, or 0.
func SelectWitnesses(current Set, candidates []Candidate, absentMemberID uint64) Set {
	domains := groupByDomain(current, candidates)
	set := Set{DomainCount: 2}
	var selected domain
	switch {
	case len(domains) > 2:
		selected = spreadOverDomains(domains)
	case len(domains) < 2:
		all := slices.Concat(domains...)
		selected, set.DomainCount = all.getFirst(min(3, max(1, all.countUpTo(JustFailed)))), 1
	case domains[0].isInMaintenance() || domains[1].isInMaintenance():
		selected, set.DomainCount = selectForMaintenance(domains[0], domains[1])
	default:
		selected = balanceTwoDomains(domains[0], domains[1])
	}
	for _, candidate := range selected {
		set.Witnesses = append(set.Witnesses, candidate.Witness)
	}
	if witnessCount, domainCount := set.countMatches(matchAll); domainCount == 2 && witnessCount%2 == 1 {
		set.AbsentMemberID = absentMemberID
	}
	slices.SortFunc(set.Witnesses, func(a, b Witness) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID)) })
	return set
}

// groupByDomain returns the domains in the order of their preferred candidates.
func groupByDomain(current Set, candidates []Candidate) (domains []domain) {
	getRank := func(candidate Candidate) int {
		if current.Contains(candidate.ID) {
			return 2 * int(candidate.Condition)
		}
		return 2*int(candidate.Condition) + 1
	}
	for _, candidate := range slices.SortedStableFunc(slices.Values(candidates), func(a, b Candidate) int { return getRank(a) - getRank(b) }) {
		if index := slices.IndexFunc(domains, func(d domain) bool { return d[0].FailureDomain == candidate.FailureDomain }); index >= 0 {
			domains[index] = append(domains[index], candidate)
		} else {
			domains = append(domains, domain{candidate})
		}
	}
	return domains
}

// spreadOverDomains keeps a third domain while it is down, so that its return makes up for the failure of another.
func spreadOverDomains(domains []domain) (selected domain) {
	for _, d := range domains {
		if len(selected) < 3 || len(selected) < maxDomainCount && d[0].Condition < Down && selected.canAdd(d[0]) {
			selected = append(selected, d[0])
		}
	}
	if len(selected) == maxDomainCount {
		return selected
	}
	for _, d := range domains {
		if len(selected) < maxWitnessCount && d.countUpTo(JustFailed) > 1 && selected.canAdd(d[1]) {
			selected = append(selected, d[1])
		}
	}
	return selected
}

// balanceTwoDomains keeps a second server as a standby while it is down, because it could not join again after a failure of the first.
func balanceTwoDomains(first, second domain) (selected domain) {
	count := max(2, min(maxWitnessCount/2, first.countUpTo(JustFailed)-first.countDraining(), second.countUpTo(JustFailed)-second.countDraining()))
	for _, d := range []domain{first, second} {
		for index, candidate := range d.getFirst(count) {
			candidate.IsStandby = index > 0 && candidate.Condition == Down
			selected = append(selected, candidate)
		}
	}
	return selected
}

// selectForMaintenance gives a quorum to the one of two domains that keeps running, so
// that it can take changes and start alone. If either may stop, each gets half.
func selectForMaintenance(staying, leaving domain) (selected domain, domainCount int) {
	if staying.isInMaintenance() && leaving.isInMaintenance() && leaving[0].Condition < Down {
		count := min(2, len(staying), len(leaving))
		return slices.Concat(staying.getFirst(count), leaving.getFirst(count)), 1
	}
	if !leaving.isInMaintenance() {
		staying, leaving = leaving, staying
	}
	if count := staying.countUpTo(Leaving); count != 2 {
		return staying.getFirst(min(3, max(1, count))), 1
	}
	// Two servers count as two domains, so that the third replaces either for as long as it runs.
	selected = slices.Concat(staying.getFirst(2), leaving.getFirst(2))
	for index := range 2 {
		selected[index].FailureDomain += "/" + selected[index].Name
	}
	return selected, 2
}

// KeepWitnesses is SelectWitnesses while too few of current run to replace any.
func KeepWitnesses(current Set, absentMemberID uint64) Set {
	if !current.IsProvisional() && !current.HasSpareDomain() {
		current.AbsentMemberID = absentMemberID
	}
	return current
}
