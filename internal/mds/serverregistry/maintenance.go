package serverregistry

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

// One of two failure domains that enters maintenance becomes optional while it can still learn that, so changes continue
// when it stops. Quorums then count servers instead of domains, so that a start still tolerates one missing disk.

const quorumServerCount = 2

// witnessCounts has the numbers of the servers with roleOptional, and of the other log witnesses.
type witnessCounts struct{ required, optional int }

func (c *witnessCounts) addServer(role witnessRole) {
	if role == roleOptional {
		c.optional++
	} else {
		c.required++
	}
}

func (c witnessCounts) getTotal() int { return c.required + c.optional }

// isQuorumOf requires two servers, of which one is not optional. Unless requiresServerPair is true,
// a sole such server suffices, and without one any server does.
func (c witnessCounts) isQuorumOf(all witnessCounts) bool {
	return c.required >= min(1, all.required) && c.getTotal() >= min(max(1, all.required), quorumServerCount)
}

// domainSizes maps a failure domain to a number of its servers.
type domainSizes map[string]int

// hasTwoPairs reports whether two servers remain after the stop of any one domain. No added server makes it false.
func (d domainSizes) hasTwoPairs() bool {
	pairCount := 0
	for _, size := range d {
		if size >= quorumServerCount {
			pairCount++
		}
	}
	return pairCount >= quorumDomainCount
}

// requiresServerPair reports whether a quorum needs two servers although none has roleWitness. It stays true after a log
// prefix that tolerates a missing server, until one has roleWitness or only one is left. Dead and replaced
// stores count toward the pairs, because they can still confirm a prefix from before their exclusion.
func (r *Registry) requiresServerPair() bool {
	type serverKey struct{ failureDomain, name string }
	sizes, isCounted, remainingCount := domainSizes{}, map[serverKey]bool{}, 0
	for _, s := range r.servers.Load().list {
		view := s.view.Load()
		if view.witnessRole == roleWitness {
			return false
		}
		if view.recordedRole != roleOptional && view.recordedRole != roleLeaving {
			continue
		}
		if view.witnessRole != roleExcluded {
			remainingCount++
		}
		if key := (serverKey{view.FailureDomain, view.Name}); !isCounted[key] {
			isCounted[key] = true
			sizes[view.FailureDomain]++
		}
	}
	return remainingCount >= quorumServerCount && sizes.hasTwoPairs()
}

// toleratesMissingWitness reports whether hasConfirmationQuorum may accept a prefix of the log without one of two
// witnesses of a domain, because optional servers confirm it. That witness alone must then take no change.
func (r *Registry) toleratesMissingWitness() bool {
	counts := r.countWitnessServers(matchAll)
	return counts.optional > 0 && counts.required >= quorumServerCount &&
		r.countWitnessDomains(quorumDomainCount, func(view *View) bool { return view.witnessRole == roleWitness }) < quorumDomainCount
}

// deferQuorumChange follows each change of s.record. It needs s.mutex, and the views from before the change.
//
// It gives roleJoining to a store that has just been declared dead, replaced or moved to another domain, if that could make one
// witness a quorum. The store is then in no quorum, but hasSecondServer applies until its entry is witnessed, also after a restart.
// A store that kept its role while it was not expected back must join too, because the prefixes of that time ignore it.
func (s *server) deferQuorumChange(before *serverRecord) {
	isRemoved := before.isExpectedBack() && (!s.record.isExpectedBack() || s.record.FailureDomain != before.FailureDomain)
	isReturned := !before.isExpectedBack() && s.record.isExpectedBack()
	if before.WitnessRole != roleExcluded && (isReturned || isRemoved && s.registry.toleratesMissingWitness()) {
		s.record.WitnessRole = roleJoining
	}
}

// hasDeferredExclusion reports whether a store has roleJoining, but will not become a witness.
func (r *Registry) hasDeferredExclusion() bool {
	return slices.ContainsFunc(r.servers.Load().list, func(s *server) bool {
		view := s.view.Load()
		return view.recordedRole == roleJoining && !view.canJoin()
	})
}

func (v *View) canJoin() bool {
	return v.witnessRole == roleJoining && (v.State == recovery.ServerUp || v.State == recovery.ServerConnecting)
}

// hasSecondServer reports whether isMatch covers two log witnesses, or all stores with roleJoining. Either
// reveals a prefix from before deferQuorumChange. It is also true if only one log witness is left.
func (r *Registry) hasSecondServer(isMatch func(*View) bool) bool {
	isMissing := func(s *server) bool {
		view := s.view.Load()
		return view.recordedRole == roleJoining && !isMatch(view)
	}
	return !slices.ContainsFunc(r.servers.Load().list, isMissing) ||
		r.countWitnessServers(isMatch).getTotal() >= quorumServerCount || r.countWitnessServers(matchAll).getTotal() < quorumServerCount
}

// countsServers reports whether isQuorumOf defines the quorums.
func (r *Registry) countsServers() bool {
	return r.countWitnessDomains(quorumDomainCount, matchAll) < quorumDomainCount &&
		(r.countWitnessServers(matchAll).optional > 0 || r.requiresServerPair())
}

func (r *Registry) countWitnessServers(isMatch func(*View) bool) (counts witnessCounts) {
	for _, s := range r.servers.Load().list {
		if view := s.view.Load(); (view.witnessRole.isInQuorums() || view.witnessRole == roleOptional) && isMatch(view) {
			counts.addServer(view.witnessRole)
		}
	}
	return counts
}

// getFinalRole returns the role of a server that is up. No domain starts to leave while the other is down.
func (r *Registry) getFinalRole(view *View) witnessRole {
	isInOtherDomain := func(other *View) bool { return other.FailureDomain != view.FailureDomain }
	staysInDomain := func(other *View) bool {
		return !isInOtherDomain(other) && other.witnessRole == roleWitness && !r.isAboutToStop(other) &&
			other.State != recovery.ServerDown && other.State != recovery.ServerDead
	}
	switch {
	case view.Policy == PolicyDead:
		return roleExcluded
	case !r.isAboutToStop(view), r.countWitnessDomains(quorumDomainCount, isInOtherDomain) == quorumDomainCount,
		r.countWitnessDomains(1, staysInDomain) > 0, view.witnessRole == roleWitness && !r.AcceptsChanges():
		return roleWitness
	}
	return roleOptional
}

// isAboutToStop includes the draining disks of a host in maintenance, which keep their own policy.
func (r *Registry) isAboutToStop(view *View) bool {
	return view.Policy == PolicyMaintenance || view.Policy == PolicyDraining && slices.ContainsFunc(r.servers.Load().list, func(s *server) bool {
		other := s.view.Load()
		return other.Policy == PolicyMaintenance && !other.IsReplaced && other.FailureDomain == view.FailureDomain
	})
}

// isDomainLeaving reports whether a witness of domain is up, and can thus learn that the whole domain leaves the quorums.
func (r *Registry) isDomainLeaving(domain string) bool {
	return r.countWitnessDomains(1, func(view *View) bool {
		return view.FailureDomain == domain && view.State == recovery.ServerUp && r.getFinalRole(view) == roleOptional
	}) > 0
}
