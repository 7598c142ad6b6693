package serverregistry

import (
	"context"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

// The log witnesses are the data servers that can reveal an old disk of the metadata server.
// A quorum has witnesses in two failure domains, or in one if there are no others.
//
// Invariant: for each prefix of the log that lacks an acknowledged change, a quorum of the witnesses that the
// prefix names has a durable position beyond it. Hence the prefix is current if all witnesses outside one domain
// confirm it. A removal keeps the invariant at once, unless it makes the quorums smaller; see deferQuorumChange. An addition takes
// effect after the earlier witnesses have its position, unless no quorum can avoid them. See journal/change-without-log-witness.md.

type witnessRole uint32

const (
	roleWitness witnessRole = iota
	roleExcluded
	// roleJoining must confirm the metadata, but is in no quorum. It also precedes roleExcluded; see deferQuorumChange.
	roleJoining
	// roleLeaving is still in quorums, but its confirmation no longer replaces that of another domain.
	// It also precedes roleWitness while requiresServerPair is true, because a sole witness is a quorum alone.
	roleLeaving
	// roleOptional has left for maintenance; see maintenance.go.
	roleOptional
	// roleUnknown is that of a record from before the roles, until it is loaded.
	roleUnknown
)

const (
	quorumDomainCount = recovery.MinimumMirrorCount
	// exclusionDelay keeps servers that fail together as witnesses, so that any of them can return first.
	exclusionDelay    = time.Second
	roleChangeTimeout = 2 * time.Second
)

func (r witnessRole) isInQuorums() bool { return r == roleWitness || r == roleLeaving }

func (r *serverRecord) isExpectedBack() bool {
	return r.Boot != 0 && !r.IsReplaced && r.Policy != PolicyDead
}

// getWitnessRole excludes a store that is not expected to return.
func (r *serverRecord) getWitnessRole() witnessRole {
	if !r.isExpectedBack() {
		return roleExcluded
	}
	return r.WitnessRole
}

// resolveWitnessRole replaces roleUnknown. A store without mirrors may have been stopped long ago, so it must first join.
func (r *serverRecord) resolveWitnessRole(leader *metastore.Leader) error {
	if r.WitnessRole != roleUnknown {
		return nil
	}
	r.WitnessRole = roleExcluded
	return records.ScanKeys(leader, records.MakeKey(records.PrefixStoreMirror, uint64(r.Store)), nil, func(_, _ []byte) bool {
		r.WitnessRole = roleWitness
		return false
	})
}

// countWitnessDomains returns the number of failure domains with a matching witness, up to limit.
func (r *Registry) countWitnessDomains(limit int, isMatch func(*View) bool) int {
	domains := make([]string, 0, quorumDomainCount+1)
	for _, s := range r.servers.Load().list {
		if view := s.view.Load(); view.witnessRole.isInQuorums() && !slices.Contains(domains, view.FailureDomain) && isMatch(view) {
			if domains = append(domains, view.FailureDomain); len(domains) == limit {
				break
			}
		}
	}
	return len(domains)
}

func matchAll(*View) bool { return true }

func (r *Registry) hasQuorum(isMatch func(*View) bool) bool {
	if r.countsServers() {
		counts := r.countWitnessServers(isMatch)
		return counts.isQuorumOf(r.countWitnessServers(matchAll)) &&
			(counts.getTotal() >= quorumServerCount || !r.requiresServerPair()) && r.hasSecondServer(isMatch)
	}
	domainCount := r.countWitnessDomains(quorumDomainCount, matchAll)
	return r.countWitnessDomains(quorumDomainCount, isMatch) >= domainCount && (domainCount == quorumDomainCount || r.hasSecondServer(isMatch))
}

// AcceptsChanges reports whether a quorum of log witnesses is up or has not been tried yet.
func (r *Registry) AcceptsChanges() bool {
	return r.hasQuorum(func(view *View) bool {
		return view.State == recovery.ServerUp || view.State == recovery.ServerConnecting
	})
}

// HasSpareDomain reports whether a quorum of log witnesses survives the loss of any one failure domain.
func (r *Registry) HasSpareDomain() bool {
	return r.countWitnessDomains(quorumDomainCount+1, matchAll) > quorumDomainCount
}

// AwaitLogWitnesses briefly waits until the servers that are up have their final roles. Whoever
// has then seen a new server online, or has set one to maintenance, can stop a server.
func (r *Registry) AwaitLogWitnesses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, roleChangeTimeout)
	defer cancel()
	isChanging := func(s *server) bool {
		view := s.view.Load()
		return view.State == recovery.ServerUp && view.witnessRole != r.getFinalRole(view) || view.recordedRole == roleJoining
	}
	for slices.ContainsFunc(r.servers.Load().list, isChanging) && r.AcceptsChanges() {
		if !contexttime.Sleep(ctx, hedgeDelay) {
			return
		}
	}
}

// maintainLogWitnesses adds the servers that are up, and removes those that are down, so that a start does not wait for them.
func (r *Registry) maintainLogWitnesses() {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for r.ctx.Err() == nil {
		changed := r.Changed()
		servers := r.servers.Load().list
		for _, s := range servers {
			s.updateWitnessRole()
		}
		// The last server of a domain to leave must have the entries of the others.
		for _, s := range servers {
			s.startRoleChange()
		}
		select {
		case <-changed:
		case <-ticker.C:
		case <-r.ctx.Done():
		}
	}
}

func (s *server) updateWitnessRole() {
	s.mutex.Lock()
	isChanged := s.selectWitnessRole() != s.record.WitnessRole
	s.mutex.Unlock()
	if isChanged {
		s.update(func() { s.record.WitnessRole = s.selectWitnessRole() })
	}
}

// getPendingRole keeps roleJoining for a store that is not expected back, because that role also ends with a quorum.
func (v *View) getPendingRole() witnessRole {
	if v.recordedRole == roleJoining {
		return roleJoining
	}
	return v.witnessRole
}

func (s *server) startRoleChange() {
	r, pendingRole := s.registry, s.view.Load().getPendingRole()
	if pendingRole != roleJoining && pendingRole != roleLeaving || s.isRolePending.Swap(true) {
		return
	}
	r.config.Leader.RunAfterDurable(func(err error) {
		r.runAfterWitnessed(&r.quorumWaiters, err, func(err error) {
			if err == nil {
				s.finishRoleChange(pendingRole)
			}
		})
	})
}

// finishRoleChange follows the sync of pendingRole's entry on a quorum.
func (s *server) finishRoleChange(pendingRole witnessRole) {
	s.updateRecord(func(record *serverRecord) {
		switch view := s.view.Load(); {
		case record.WitnessRole != pendingRole:
		case pendingRole == roleJoining && !view.canJoin():
			record.WitnessRole = roleExcluded
		case pendingRole == roleJoining, view.State == recovery.ServerUp && s.registry.getFinalRole(view) == roleWitness:
			record.WitnessRole = roleWitness
		default:
			record.WitnessRole = roleOptional
		}
	})
	s.isRolePending.Store(false)
}

// selectWitnessRole needs s.mutex.
func (s *server) selectWitnessRole() witnessRole {
	r, view := s.registry, s.view.Load()
	switch role := s.record.WitnessRole; {
	case role == roleWitness && (view.witnessRole == roleExcluded || s.isDispensableWitness()):
		return roleExcluded
	case (role == roleOptional || role == roleLeaving) && view.witnessRole == roleExcluded && !s.isRolePending.Load() &&
		r.countWitnessDomains(1, func(other *View) bool { return other.witnessRole == roleWitness }) > 0:
		return roleExcluded // A witness has ended requiresServerPair, so a later maintenance must not count this store.
	case role == roleWitness && !s.downTime.IsZero() && !s.isRolePending.Load() &&
		(r.isDomainLeaving(view.FailureDomain) || r.countsServers() && time.Since(s.downTime) > exclusionDelay && r.AcceptsChanges()):
		return roleLeaving
	case role == roleJoining, role == roleLeaving, s.isRolePending.Load(), view.State != recovery.ServerUp, role == r.getFinalRole(view):
		return role
	case role == roleOptional && view.witnessRole == roleExcluded && r.requiresServerPair():
		return role // The dead server may not have stored its exclusion, so requiresServerPair must still count it.
	case role == roleOptional && r.requiresServerPair() && r.countWitnessServers(matchAll).required > 0:
		return role // The leaving server may have been the sole witness, which no quorum must avoid yet.
	case role == roleWitness, role == roleOptional && r.requiresServerPair():
		return roleLeaving
	case r.countWitnessDomains(quorumDomainCount, matchAll) < quorumDomainCount &&
		r.countWitnessDomains(1, func(other *View) bool { return other.FailureDomain == view.FailureDomain }) == 0 &&
		(role == roleOptional || !r.countsServers() && !r.hasDeferredExclusion()):
		return roleWitness
	}
	return roleJoining
}

// isDispensableWitness reports whether the server is down, and its removal leaves a quorum that survives the
// loss of any domain that it survives now. One that is dead or draining needs no such spare. It needs s.mutex.
func (s *server) isDispensableWitness() bool {
	r, view := s.registry, s.view.Load()
	isUp := func(other *View) bool { return other.State == recovery.ServerUp }
	if s.downTime.IsZero() || time.Since(s.downTime) <= exclusionDelay || !r.hasQuorum(isUp) || r.hasDeferredExclusion() {
		return false
	}
	if r.countsServers() {
		return r.countWitnessServers(isUp).required >= quorumServerCount
	}
	return view.IsEvacuated() ||
		r.countWitnessDomains(quorumDomainCount+1, func(other *View) bool { return other.Store != view.Store }) > quorumDomainCount ||
		r.countWitnessDomains(1, func(other *View) bool { return isUp(other) && other.FailureDomain == view.FailureDomain }) > 0
}

// excludeSkippedServers excludes the servers that the restore of restoreTerm has not admitted.
// The records of a program that stored no positions do not tell them apart.
func excludeSkippedServers(records []serverRecord, restoreTerm uint64) {
	isAdmitted := func(record serverRecord) bool { return record.History.Term >= restoreTerm }
	if !slices.ContainsFunc(records, isAdmitted) {
		return
	}
	for index := range records {
		if !isAdmitted(records[index]) {
			records[index].WitnessRole = roleExcluded
		}
	}
}
