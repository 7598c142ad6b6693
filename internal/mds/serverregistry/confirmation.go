package serverregistry

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// The election has checked the log against its witnesses. But metadata that is empty, restored or of an earlier release names
// none, and their disks can be old too. So each data server also stores a log position, and a start from disk tries them all.
// Until then a term serves no client and admits no server, which would store the position of a history that is about to be refused.

// confirmationRole says whether metadata without witnesses needs the confirmation of a store.
// The values are those of the log witnesses of release ca1c134a, whose other roles are required too.
type confirmationRole uint32

const (
	roleRequired confirmationRole = 0
	roleExcluded confirmationRole = 1
	// roleOptional had entered maintenance.
	roleOptional confirmationRole = 4
	// roleUnknown is that of a still earlier record, until it is loaded.
	roleUnknown confirmationRole = 5
)

func (r *serverRecord) isExpectedBack() bool {
	return r.Boot != 0 && getLoss(r.Policy, r.IsReplaced) == quorum.NotLost
}

func (r *serverRecord) mustConfirm() bool {
	return r.isExpectedBack() && r.Role != roleExcluded && r.Role != roleOptional
}

// resolveRole replaces roleUnknown. A store without mirrors may have been stopped long ago.
func (r *serverRecord) resolveRole(leader *metastore.Leader) error {
	if r.Role != roleUnknown {
		return nil
	}
	r.Role = roleExcluded
	return records.ScanKeys(leader, records.MakeKey(records.PrefixStoreMirror, uint64(r.Store)), nil, func(_, _ []byte) bool {
		r.Role = roleRequired
		return false
	})
}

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

// hasConfirmationQuorum requires an attempt to reach each server that the election has not tried. Without
// witnesses it requires the answers of all but one failure domain, because each change had reached two.
func hasConfirmationQuorum(votes []confirmationVote, witnesses quorum.Set) bool {
	contactedNames := map[string]bool{}
	for _, vote := range votes {
		if vote.contact != nil {
			contactedNames[vote.contact.name] = true
		}
	}
	required, missing, isOptionalMissing, hasRequiredRole := domainSet{}, domainSet{}, false, false
	for _, vote := range votes {
		record, hasAnswered := &vote.record, vote.contact != nil
		wasTried := hasAnswered || !vote.isConnecting || !witnesses.IsProvisional() && witnesses.Contains(uint64(record.Store))
		if !wasTried && record.isExpectedBack() {
			return false
		}
		isOptionalMissing = isOptionalMissing || record.Role == roleOptional && record.isExpectedBack() && !contactedNames[record.Name]
		canConfirm := hasAnswered && !vote.contact.hasOldDisk || !contactedNames[record.Name]
		if record.mustConfirm() && canConfirm {
			hasRequiredRole = hasRequiredRole || record.Role == roleRequired
			if required[record.FailureDomain] = true; !hasAnswered {
				missing[record.FailureDomain] = true
			}
		}
	}
	if !witnesses.IsProvisional() || isOptionalMissing && !hasRequiredRole {
		return !witnesses.IsProvisional() // With all in maintenance, or entering or leaving it, any one could take a change.
	}
	return len(missing) == 0 || len(missing) == 1 && len(required) > 1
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

// AwaitsConfirmation reports whether store is connected, and will be admitted once the metadata is confirmed.
func (r *Registry) AwaitsConfirmation(store object.StoreID) bool {
	return !r.IsConfirmed() && r.findServer(store).contact.Load() != nil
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
	if !mayBeEmptyDisk && (continuesConfirmedTerm || hasConfirmationQuorum(votes, r.GetWitnesses())) {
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
	s.contact.Store(&contact{name: identity.Name, failureDomain: r.domains.getSpelling(identity.FailureDomain), hasOldDisk: hasOldDisk})
	r.checkConfirmation()
	r.notifyChange()
	select {
	case <-r.confirmation.done:
		return nil
	case <-client.Done():
		s.contact.Store(nil)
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
		r.config.Fail(fmt.Errorf("%w: %w", metastore.ErrOutdated, err))
	}
	return err
}

// FindOnlineIdentity returns the fields that Announce needs, for any online data server.
func (r *Registry) FindOnlineIdentity() (identity control.Identity, found bool) {
	for _, view := range r.ListViews() {
		if view.State == recovery.ServerUp {
			return control.Identity{
				Name: view.Name, NFSAddress: view.NFSAddress, ControlAddress: view.ControlAddress, Store: view.Store, ClusterID: r.history.clusterID,
			}, true
		}
	}
	return identity, false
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
	r.waitUntil(ctx, func() bool {
		return r.IsConfirmed() && (len(r.listAdmittedDomains()) == 0 || r.hasServerInState(recovery.ServerUp))
	})
}

func (r *Registry) waitUntil(ctx context.Context, isDone func() bool) {
	for changed := r.Changed(); !isDone(); changed = r.Changed() {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}
