// Package serverregistry is the metadata server's view of the data servers. It admits
// and probes them, detects wiped and rolled-back disks, places new mirrors, and
// carries the fence, copy and delete calls.
package serverregistry

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/quorum"
)

// MaxServerCount limits the stores that a cluster has ever had.
const MaxServerCount = 4096

// ErrUnknownServer means that no data server has the given name.
var ErrUnknownServer = errors.New("unknown data server")

// ErrServerOnline means that a data server must be stopped first.
var ErrServerOnline = errors.New("data server is online")

// Config holds the settings of a Registry.
type Config struct {
	// ObserveFlushes, unless it is nil, runs before a store may acknowledge the flushes that it has synced.
	ObserveFlushes func(context.Context, object.StoreID)

	Leader *metastore.Leader
	TLS    *tls.Config
	// DeadTimeout is how long a server is down before its files are re-mirrored.
	DeadTimeout time.Duration
	// ListMemberAddresses returns control.ProbeRequest.MemberAddresses. It may be nil.
	ListMemberAddresses func() []string
	// InitialWatermark expires the earlier read handles from the start of the term.
	InitialWatermark object.Epoch
	// Fail stops the metadata server when a data server proves that its metadata is outdated.
	Fail   func(error)
	Logger *slog.Logger
}

// Registry holds the data servers for one leadership term. It implements
// recovery.Environment and is safe for concurrent use.
type Registry struct {
	config  Config
	ctx     context.Context
	tasks   sync.WaitGroup
	history *history

	confirmation confirmation
	dedicated    dedicatedWitnesses
	// isWitnessOutage is the negation of AcceptsChanges, which every change calls.
	isWitnessOutage     atomic.Bool
	witnessWarningLimit rate.Sometimes
	// termConfirmationTime is the latest time at which no later term is known to have existed, or nil.
	termConfirmationTime atomic.Pointer[time.Time]

	// servers is replaced, never modified, under mutex.
	servers atomic.Pointer[serverSet]
	mutex   sync.Mutex
	changed atomic.Pointer[chan struct{}]
	version atomic.Uint64
	domains domainSpellings

	// copyRoutes maps a source and a target store to their *copyRoute.
	copyRoutes           sync.Map
	reservations         spaceReservations
	referenceSyncLatency atomic.Int64
	linkReports          linkReports
	linkSampleBytes      atomic.Uint64
	readWatermark        object.Watermark
	tombstoneWatermark   object.Watermark
	spaceSource          atomic.Pointer[func(recovery.Shortage) bool]
}

type serverSet struct {
	byStore map[object.StoreID]*server
	list    []*server
}

// Start loads the known servers and monitors them until ctx ends.
func Start(ctx context.Context, config Config) (*Registry, error) {
	history, err := beginHistory(ctx, config.Leader)
	if err != nil {
		return nil, err
	}
	records, err := loadServerRecords(config.Leader)
	if err != nil {
		return nil, err
	}
	excludeSkippedServers(records, history.restoreTerm)
	r := &Registry{config: config, ctx: ctx, history: history, witnessWarningLimit: rate.Sometimes{Interval: time.Minute}}
	r.confirmation = confirmation{startTime: time.Now(), done: make(chan struct{}), foreignNames: map[uint64]map[string]bool{}}
	r.servers.Store(&serverSet{byStore: map[object.StoreID]*server{}})
	r.changed.Store(new(make(chan struct{})))
	r.version.Store(1)
	r.readWatermark.Raise(config.InitialWatermark)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// A monitor must not count the confirmations of an incomplete list.
	r.confirmation.mutex.Lock()
	for _, record := range records {
		r.addServer(record)
	}
	r.confirmation.mutex.Unlock()
	for _, member := range config.Leader.GetWitnessConfig().Current.Witnesses {
		if member.IsDedicated {
			r.addDedicatedWitness(member)
		}
	}
	r.tasks.Go(r.runConfirmation)
	r.tasks.Go(r.finishCreation)
	r.tasks.Go(r.updateStatistics)
	r.tasks.Go(r.monitorLinks)
	r.tasks.Go(r.runTermConfirmations)
	r.tasks.Go(r.reportPositions)
	r.tasks.Go(func() { r.runAfterChanges(r.publishWitnessStates) })
	r.tasks.Go(func() { r.runAfterChanges(r.replaceWitnesses) })
	return r, nil
}

// Wait returns once the context of Start has ended and all calls have stopped.
func (r *Registry) Wait() { r.tasks.Wait() }

// GetClusterID returns the random identity of the cluster.
func (r *Registry) GetClusterID() uint64 { return r.history.clusterID }

// addServer needs r.mutex.
func (r *Registry) addServer(record serverRecord) {
	r.domains.getSpelling(record.FailureDomain)
	added := newServer(r, record)
	old := r.servers.Load()
	set := &serverSet{byStore: maps.Clone(old.byStore), list: append(slices.Clone(old.list), added)}
	set.byStore[record.Store] = added
	r.servers.Store(set)
	r.tasks.Go(added.monitor)
	r.tasks.Go(added.sendFences)
	r.tasks.Go(added.sendDeletions)
}

func (r *Registry) findServer(store object.StoreID) *server { return r.servers.Load().byStore[store] }

// Announce registers a new store, or notes that a known one waits for admission.
func (r *Registry) Announce(identity control.Identity) error {
	if err := r.checkCluster(identity); err != nil {
		return err
	}
	if identity.IsDedicatedWitness() {
		r.addDedicatedWitness(quorum.Witness{ID: uint64(identity.Store), Name: identity.Name, Address: identity.ControlAddress, FailureDomain: identity.FailureDomain})
		return nil
	}
	if _, err := netip.ParseAddrPort(identity.NFSAddress); err != nil {
		return fmt.Errorf("data server %q: NFS address %q is not IP:port: %w", identity.Name, identity.NFSAddress, err)
	}
	r.mutex.Lock()
	if known := r.findServer(identity.Store); known != nil {
		r.mutex.Unlock()
		known.noteAnnouncement(identity.ControlAddress)
		return nil
	}
	defer r.mutex.Unlock()
	if len(r.servers.Load().list) >= MaxServerCount {
		return fmt.Errorf("data server %q: the cluster already has %d stores", identity.Name, MaxServerCount)
	}
	if r.ctx.Err() == nil {
		r.addServer(serverRecord{Store: identity.Store, Name: identity.Name, ControlAddress: identity.ControlAddress})
	}
	return nil
}

func (r *Registry) hasServerInState(state recovery.ServerState) bool {
	return slices.ContainsFunc(r.servers.Load().list, func(s *server) bool { return s.view.Load().State == state })
}

// Changed returns a channel that is closed at the next change of a recovery.Server.
func (r *Registry) Changed() <-chan struct{} { return *r.changed.Load() }

func (r *Registry) notifyChange() {
	r.version.Add(1)
	close(*r.changed.Swap(new(make(chan struct{}))))
}

// Now implements recovery.Environment.
func (r *Registry) Now() time.Time { return time.Now() }

// AllocateEpoch implements recovery.Environment.
func (r *Registry) AllocateEpoch() object.Epoch { return object.Epoch(r.config.Leader.AllocateID()) }

// GetRegistryVersion implements recovery.Environment.
func (r *Registry) GetRegistryVersion() uint64 { return r.version.Load() }

// GetServer implements recovery.Environment.
func (r *Registry) GetServer(store object.StoreID) recovery.Server {
	view := r.GetView(store)
	server := view.Server
	server.FreeBytes = view.Health.FreeBytes
	return server
}

// GetView returns the state of a server. An unknown store is dead.
func (r *Registry) GetView(store object.StoreID) *View {
	if found := r.findServer(store); found != nil {
		return found.view.Load()
	}
	return &View{Store: store, Server: recovery.Server{State: recovery.ServerDead}}
}

// ListViews returns the state of every server, ordered by name.
func (r *Registry) ListViews() []*View {
	var views []*View
	for _, s := range r.servers.Load().list {
		views = append(views, s.view.Load())
	}
	sortViews(views)
	return views
}

func sortViews(views []*View) {
	slices.SortFunc(views, func(a, b *View) int {
		if len(a.Name) != len(b.Name) {
			return len(a.Name) - len(b.Name)
		}
		return strings.Compare(a.Name, b.Name)
	})
}

// SetPolicy sets the operator's policy for every store of the named server.
func (r *Registry) SetPolicy(name string, policy Policy) error {
	err := ErrUnknownServer
	if policy == PolicyDead {
		err = r.removeDedicatedWitness(name)
	}
	for _, s := range r.servers.Load().list {
		if s.view.Load().Name == name {
			s.updateRecord(func(record *serverRecord) {
				record.Policy, record.PolicyChangeCount = policy, record.PolicyChangeCount+1
			})
			err = nil
		}
	}
	r.notifyChange() // Maintenance changes no recovery.Server, but can change the witnesses.
	if err != nil {
		return fmt.Errorf("%w %q", err, name)
	}
	return nil
}

// RemoveServer stops probing and listing a store that holds no mirror, until it
// announces itself again, and discards its queued deletions. It returns
// ErrServerOnline, and changes nothing, if the store is up.
func (r *Registry) RemoveServer(store object.StoreID) error {
	s, isOnline := r.findServer(store), false
	s.update(func() {
		if isOnline = s.connection != nil; !isOnline {
			s.record.IsReplaced = true
			if s.record.Policy != PolicyDead {
				s.record.Policy = PolicyDraining // The store must receive no mirror if it returns.
			}
			s.requestOrphanCollection()
		}
	})
	if isOnline {
		return ErrServerOnline
	}
	return s.discardDeletions()
}

// FinishRollbackScan records that every file of store has been told of the
// rollback at epoch, and that the store's orphan objects have been collected.
func (r *Registry) FinishRollbackScan(store object.StoreID, epoch object.Epoch) {
	r.findServer(store).updateRecord(func(record *serverRecord) { record.ScannedRollbackEpoch = epoch })
}

// updateStatistics maintains the values that compare servers, and the watermark.
func (r *Registry) updateStatistics() {
	// A read handle, or a handle of an object that was never written, lasts at least this long.
	const handleLifetime = time.Hour
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	sampleTime, sampleEpoch := time.Now(), r.AllocateEpoch()
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-ticker.C:
		}
		var online []*View
		for _, s := range r.servers.Load().list {
			s.recentPlacementCount.Store(s.recentPlacementCount.Load() * 7 / 8)
			if view := s.view.Load(); view.State == recovery.ServerUp {
				online = append(online, view)
			}
		}
		if len(online) > 0 {
			r.referenceSyncLatency.Store(int64(computeReferenceLatency(online)))
		}
		if time.Since(sampleTime) > handleLifetime {
			r.readWatermark.Raise(sampleEpoch)
			r.tombstoneWatermark.Raise(sampleEpoch)
			sampleTime, sampleEpoch = time.Now(), r.AllocateEpoch()
		}
	}
}
