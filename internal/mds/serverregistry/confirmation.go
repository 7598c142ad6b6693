package serverregistry

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// Only a data server that has seen a later log position can reveal outdated metadata, so one that has been
// down proves nothing. Until enough of them have confirmed the metadata, a term serves no client and admits
// no server, because an admission would store the position of a history that is about to be refused.

// announcementPeriod is the time in which every running data server announces itself to a new leader.
const announcementPeriod = time.Second

// contact is what a server's first answer in a term says about the metadata. The log contains its position.
type contact struct {
	name, failureDomain string
	hasOldDisk          bool
}

// confirmationVote is the part of a server that decides whether the metadata is confirmed.
type confirmationVote struct {
	record serverRecord
	// contact is nil until the server has answered.
	contact *contact
	// isConnecting means that no attempt to reach the server has failed.
	isConnecting bool
}

// domainSet is a set of failure domains.
type domainSet map[string]bool

// hasConfirmationQuorum requires an answer from every quorum of log witnesses. It ignores the servers that can never confirm.
// A witness's disk may have been rolled back with the metadata, so every server that may have become one must have been tried.
func hasConfirmationQuorum(votes []confirmationVote) bool {
	contactedNames := map[string]bool{}
	for _, vote := range votes {
		if vote.contact != nil {
			contactedNames[vote.contact.name] = true
		}
	}
	witnesses, missing := domainSet{}, domainSet{}
	var allCounts, missingCounts witnessCounts
	optionalSizes := domainSizes{}
	// A joining or leaving server can become a witness, which ends requiresServerPair, before any server stores a later entry.
	areAllOptional := true
	for _, vote := range votes {
		record, hasConfirmed := &vote.record, vote.contact != nil
		if !hasConfirmed && vote.isConnecting && record.isExpectedBack() {
			return false
		}
		role := record.getWitnessRole()
		areAllOptional = areAllOptional && (role == roleOptional || role == roleExcluded)
		if role == roleExcluded || hasConfirmed && vote.contact.hasOldDisk || !hasConfirmed && contactedNames[record.Name] {
			continue
		}
		if role == roleWitness {
			witnesses[record.FailureDomain] = true
		}
		if role == roleWitness || role == roleOptional {
			allCounts.addServer(role)
		}
		if role == roleOptional {
			optionalSizes[record.FailureDomain]++
		}
		if !hasConfirmed {
			missingCounts.addServer(role)
		}
		if !hasConfirmed && role != roleOptional {
			missing[record.FailureDomain] = true
		}
	}
	if len(witnesses) < quorumDomainCount && allCounts.optional > 0 {
		return !missingCounts.isQuorumOf(allCounts) ||
			areAllOptional && missingCounts == witnessCounts{optional: 1} && optionalSizes.hasTwoPairs()
	}
	return len(missing) == 0 || len(missing) < min(len(witnesses), quorumDomainCount)
}

// confirmation holds the state of a term's confirmation.
type confirmation struct {
	startTime time.Time
	// done is closed once the metadata is confirmed.
	done chan struct{}

	mutex sync.Mutex
	// foreignNames has the names of the servers of each other cluster that have answered.
	foreignNames map[uint64]map[string]bool
}

// IsConfirmed reports whether enough data servers have confirmed that the metadata is current.
func (r *Registry) IsConfirmed() bool {
	select {
	case <-r.confirmation.done:
		return true
	default:
		return false
	}
}

// runConfirmation repeats the check, because time and the operator's policies change its result.
func (r *Registry) runConfirmation() {
	for r.checkConfirmation(); !r.IsConfirmed() && contexttime.Sleep(r.ctx, probeTick); {
		r.checkConfirmation()
	}
}

func (r *Registry) checkConfirmation() {
	r.confirmation.mutex.Lock()
	defer r.confirmation.mutex.Unlock()
	if r.IsConfirmed() || r.ctx.Err() != nil {
		return
	}
	var votes []confirmationVote
	domains := r.listAdmittedDomains()
	for _, s := range r.servers.Load().list {
		record, _ := s.getRecord()
		vote := confirmationVote{record: record, contact: s.contact.Load(), isConnecting: s.view.Load().State == recovery.ServerConnecting}
		if votes = append(votes, vote); vote.contact != nil {
			domains[vote.contact.failureDomain] = true
		}
	}
	// Metadata with fewer domains holds no file content, so it may be an empty disk that does not know the real servers.
	mayBeEmptyDisk := len(domains) < recovery.MinimumMirrorCount && time.Since(r.confirmation.startTime) < announcementPeriod
	// Only a confirmed term sends positions. If one has done so since this member joined, this is a failover without a start from disk.
	continuesConfirmedTerm := slices.ContainsFunc(votes, func(vote confirmationVote) bool {
		position := vote.record.History
		return position.Term > r.history.restoreTerm && position.Index > r.config.Leader.GetJoinIndex()
	})
	if !mayBeEmptyDisk && (continuesConfirmedTerm || hasConfirmationQuorum(votes)) {
		close(r.confirmation.done)
		r.notifyChange()
	}
}

func (r *Registry) listAdmittedDomains() domainSet {
	domains := domainSet{}
	for _, s := range r.servers.Load().list {
		if view := s.view.Load(); view.Boot != 0 {
			domains[view.FailureDomain] = true
		}
	}
	return domains
}

// confirmMetadata counts a server whose position the log contains, and waits for the quorum.
func (s *server) confirmMetadata(ctx context.Context, client *control.Client, identity control.Identity, hasOldDisk bool) error {
	r := s.registry
	if r.IsConfirmed() {
		return nil
	}
	s.contact.Store(&contact{name: identity.Name, failureDomain: identity.FailureDomain, hasOldDisk: hasOldDisk})
	r.checkConfirmation()
	r.notifyChange()
	select {
	case <-r.confirmation.done:
		return nil
	case <-client.Done():
		return rpc.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// checkCluster refuses a store of another cluster. The metadata directory is the wrong or empty one, and the
// server stops, if it has too few failure domains for any file content, or fewer servers than that cluster.
func (r *Registry) checkCluster(identity control.Identity) error {
	if identity.ClusterID == 0 || identity.ClusterID == r.history.clusterID {
		return nil
	}
	err := fmt.Errorf("data server %q belongs to cluster %016x, but the metadata belongs to cluster %016x",
		identity.Name, identity.ClusterID, r.history.clusterID)
	c := &r.confirmation
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.foreignNames[identity.ClusterID] == nil {
		c.foreignNames[identity.ClusterID] = map[string]bool{}
	}
	foreign := c.foreignNames[identity.ClusterID]
	foreign[identity.Name] = true
	admitted := slices.DeleteFunc(r.ListViews(), func(view *View) bool { return view.Boot == 0 })
	if len(r.listAdmittedDomains()) < recovery.MinimumMirrorCount || len(foreign) > len(admitted) {
		r.config.Fail(fmt.Errorf("%w: %w", ErrOutdatedMetadata, err))
	}
	return err
}

// AwaitFirstContact returns once every known server has been admitted, has failed or waits for the
// confirmation, or shortly after the first admission.
func (r *Registry) AwaitFirstContact(ctx context.Context) {
	const remainingServerTimeout = 50 * time.Millisecond
	isPending := func(s *server) bool {
		return s.view.Load().State == recovery.ServerConnecting && (s.contact.Load() == nil || r.IsConfirmed())
	}
	var deadline <-chan time.Time
	for changed := r.Changed(); slices.ContainsFunc(r.servers.Load().list, isPending); changed = r.Changed() {
		if deadline == nil && r.hasServerInState(recovery.ServerUp) {
			deadline = time.After(remainingServerTimeout)
		}
		select {
		case <-changed:
		case <-deadline:
			return
		case <-ctx.Done():
			return
		}
	}
}

// AwaitConfirmation returns once the metadata is confirmed and a data server is up, or
// ctx has ended. A cluster that has never had a data server needs none.
func (r *Registry) AwaitConfirmation(ctx context.Context) {
	for changed := r.Changed(); !r.IsConfirmed() || len(r.listAdmittedDomains()) > 0 && !r.hasServerInState(recovery.ServerUp); changed = r.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
