// Package session manages the NFSv4.1 clients of a metadata server (RFC 8881
// section 2.10): client identities, leases, per-client grace, sessions with
// their reply caches, and callbacks.
//
// Methods submit their records and leave WaitDurable to the caller. Protocol
// errors are nfs4.Status values.
package session

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Limits of a Manager. A session gets the lower of each channel limit and the
// value that its client asks for.
const (
	// MaxClientCount limits the client IDs, confirmed or not. EXCHANGE_ID gets
	// NFS4ERR_DELAY beyond it.
	MaxClientCount = 1 << 16
	// MaxSessionCount limits the sessions of one client. CREATE_SESSION gets
	// NFS4ERR_NOSPC beyond it.
	MaxSessionCount = 64
	// MaxConnectionCount limits the connections of one session. A further
	// connection replaces the oldest.
	MaxConnectionCount = 64
	// MaxSlotCount limits the concurrent requests of one session.
	MaxSlotCount = 256
	// MaxCallbackSlotCount limits the concurrent callbacks of one session.
	MaxCallbackSlotCount = 64
	// MaxOperationCount limits the operations of one compound.
	MaxOperationCount = 1024
	// MaxMessageSize limits a request or a reply, in bytes.
	MaxMessageSize = 1<<20 + 64<<10
	// MaxCachedReplySize limits a reply that the client asks to have cached, in bytes.
	MaxCachedReplySize = 128 << 10
	// MaxClientCacheSize limits the large cached replies of one client, in bytes.
	// Beyond it, such a reply is replaced by NFS4ERR_REP_TOO_BIG_TO_CACHE.
	MaxClientCacheSize = 32 << 20
)

// ErrUnknownClient means that no client has the given name or key.
var ErrUnknownClient = errors.New("unknown client")

// Config holds the settings of a Manager. Zero values select the defaults.
type Config struct {
	LeasePeriod time.Duration
	// GracePeriod is raised to the longest lease that a recorded client had.
	GracePeriod time.Duration
	// MaxHostClientCount limits the client IDs that one address has created, as MaxClientCount does for all.
	MaxHostClientCount int
	// GetStalledDuration, which may be nil, returns how long the log has held back all replies. It must not block.
	GetStalledDuration func() time.Duration
	Logger             *slog.Logger
}

// StateKeeper holds the opens, locks and layouts of clients.
type StateKeeper interface {
	// HasState reports whether client holds state. It must not call the Manager.
	HasState(client clientstate.Key) bool
	// RecordExpiry precedes the ReleaseClient of a client whose lease or grace period has expired. It may return with ownerID and identity.
	// A client that has lost a right has the identity zero, because it keeps no lock.
	RecordExpiry(client clientstate.Key, ownerID string, identity clientstate.Identity)
	// RecordMissedGrace precedes the end of the grace period of a client that has not reclaimed. It must not block.
	RecordMissedGrace(client clientstate.Key, ownerID string)
	// RetainPushReceiver follows the removal of a client at once, whereas ReleaseClient waits for its requests in progress.
	RetainPushReceiver(client clientstate.Key)
	// RetainInheritedPushLease precedes the revocation of a mount that has not reclaimed its opens. It must not call the Manager.
	RetainInheritedPushLease(client clientstate.Key, extension time.Duration)
	// ReleaseClient discards the state of client. It is called once, without a
	// lock of the Manager, after the removal of the client's record was
	// submitted and its last request has ended.
	ReleaseClient(client clientstate.Key)
}

// Manager holds the clients and sessions of one leadership term. It is safe for
// concurrent use. BeginRequest and the queries about one client take no lock
// that two sessions share.
type Manager struct {
	// inheritedReceivers holds the clients that received pushes in an earlier term. It is constant after New.
	inheritedReceivers []*client

	leader             *metastore.Leader
	leasePeriod        time.Duration
	logger             *slog.Logger
	keeper             StateKeeper
	maxHostClientCount int
	measureStalls      func() time.Duration

	// These fields are read without the mutex.
	sessionByID     sync.Map // nfs4.SessionID to *session
	clientByKey     sync.Map // clientstate.Key to each *client of confirmedByOwner
	expiringByOwner sync.Map // Owner ID to the *client, during expireClient
	isGraceActive   atomic.Bool
	graceEnded      chan struct{}
	lastTick        atomic.Pointer[tick]
	// extensionByRemovedKey maps a clientstate.Key to the time.Duration of retainPushLeaseExtension.
	extensionByRemovedKey sync.Map

	mutex sync.Mutex
	// confirmedByOwner holds the confirmed clients, and the recorded ones that
	// have not reconnected.
	confirmedByOwner   map[string]*client
	unconfirmedByOwner map[string]*client
	clientByID         map[nfs4.ClientID]*client
	clientCountByHost  map[netip.Addr]int
	grace              *clientstate.Grace
	graceClientCount   int
	// afterUnlock holds the actions that may call the StateKeeper.
	afterUnlock []func()
}

// New loads the client records and starts their grace period.
func New(leader *metastore.Leader, config Config) (*Manager, error) {
	m := &Manager{
		leader:             leader,
		leasePeriod:        cmp.Or(config.LeasePeriod, clientstate.DefaultLeasePeriod),
		logger:             cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		maxHostClientCount: cmp.Or(config.MaxHostClientCount, MaxClientCount),
		clientCountByHost:  make(map[netip.Addr]int),
		measureStalls:      config.GetStalledDuration,
		graceEnded:         make(chan struct{}),
		confirmedByOwner:   make(map[string]*client),
		unconfirmedByOwner: make(map[string]*client),
		clientByID:         make(map[nfs4.ClientID]*client),
	}
	if config.LeasePeriod < 0 || config.GracePeriod < 0 {
		return nil, fmt.Errorf("lease period %v and grace period %v must not be negative", config.LeasePeriod, config.GracePeriod)
	}
	if err := records.Scan(leader, recordPrefix, recordKeyLength, m.loadRecord); err != nil {
		return nil, fmt.Errorf("load client records: %w", err)
	}
	gracePeriod := cmp.Or(config.GracePeriod, clientstate.DefaultGracePeriod)
	keys := make([]clientstate.Key, 0, len(m.confirmedByOwner))
	for _, c := range m.confirmedByOwner {
		keys = append(keys, c.key)
		gracePeriod = max(gracePeriod, c.recordedLease)
	}
	now := time.Now()
	m.lastTick.Store(&tick{time: now})
	m.grace = clientstate.NewGrace(now, gracePeriod, keys)
	for _, c := range m.confirmedByOwner {
		// An idle Linux host notices a restart only at its next renewal, and so can miss several short
		// terms. It gets a whole period in each (RFC 8881 section 8.4.2.1). The Go client reconnects at once.
		if !c.getProfile().Has(clientstate.RecoversLazily) {
			m.grace.ShortenPeriod(c.key, c.absentTime)
		}
	}
	m.graceClientCount = len(keys)
	if m.grace.IsActive() {
		m.isGraceActive.Store(true)
		m.logger.Info("grace period started", "clients", len(keys), "period", gracePeriod)
	} else {
		close(m.graceEnded)
	}
	return m, nil
}

// SetStateKeeper must be called once, before any method that changes a client.
func (m *Manager) SetStateKeeper(keeper StateKeeper) { m.keeper = keeper }

// unlock releases the mutex, then runs the deferred actions.
func (m *Manager) unlock() {
	actions := m.afterUnlock
	m.afterUnlock = nil
	m.mutex.Unlock()
	for _, action := range actions {
		action()
	}
}

// GetLeasePeriod returns the lease period of all clients.
func (m *Manager) GetLeasePeriod() time.Duration { return m.leasePeriod }

// IsGraceActive reports whether any client is still in grace.
func (m *Manager) IsGraceActive() bool { return m.isGraceActive.Load() }

// GraceEnded returns a channel that is closed once no client is in grace.
func (m *Manager) GraceEnded() <-chan struct{} { return m.graceEnded }

// IsInGrace reports whether a client may still reclaim its state.
func (m *Manager) IsInGrace(key clientstate.Key) bool {
	if !m.IsGraceActive() {
		return false
	}
	c := m.findClient(key)
	return c != nil && c.isInGrace.Load()
}

// HasClient reports whether a client is confirmed or may still reclaim.
func (m *Manager) HasClient(key clientstate.Key) bool { return m.findClient(key) != nil }

// GetClientName returns a client's owner ID in printable form, or a
// description of the key if the client is unknown.
func (m *Manager) GetClientName(key clientstate.Key) string {
	if c := m.findClient(key); c != nil {
		return c.formatName()
	}
	return fmt.Sprintf("former client %x", uint64(key))
}

// GetProfile returns the profile of a client, or clientstate.NativeProfile if the client is unknown.
func (m *Manager) GetProfile(key clientstate.Key) clientstate.Profile {
	if c := m.findClient(key); c != nil {
		return c.getProfile()
	}
	return clientstate.NativeProfile
}

// GetClientID returns a client's current client ID, or 0 if it has none.
func (m *Manager) GetClientID(key clientstate.Key) nfs4.ClientID {
	if c := m.findClient(key); c != nil {
		return c.id
	}
	return 0
}

func (m *Manager) findClient(key clientstate.Key) *client {
	value, _ := m.clientByKey.Load(key)
	c, _ := value.(*client)
	return c
}

func (m *Manager) registerClient(c *client) {
	m.confirmedByOwner[c.owner] = c
	m.clientByKey.Store(c.key, c)
}

// EvictClient revokes all state of the client with that name, and ends its
// grace. The client can connect again, but cannot reclaim.
func (m *Manager) EvictClient(name string) error {
	m.mutex.Lock()
	defer m.unlock()
	for _, c := range m.confirmedByOwner {
		if c.formatName() == name {
			m.retainInheritedPushLease(c)
			m.revokeClient(c, "evicted by the operator")
			return nil
		}
	}
	return fmt.Errorf("client name %q: %w", name, ErrUnknownClient)
}

// HasRecoveredOwner reports whether a client with ownerID has sent RECLAIM_COMPLETE. Until then, it may still need its expired locks.
func (m *Manager) HasRecoveredOwner(ownerID string) bool {
	m.mutex.Lock()
	defer m.unlock()
	confirmed := m.confirmedByOwner[ownerID]
	return confirmed != nil && confirmed.hasCompletedReclaim.Load()
}

// Status describes the clients for operators.
type Status struct {
	// ClientCount is the number of clients that have connected in this term
	// and have a lease.
	ClientCount   int
	IsGraceActive bool
	// GraceRemaining is the time until the missing clients lose their state.
	GraceRemaining time.Duration
	// GraceDuration is how long the grace period lasted, or has lasted so far.
	GraceDuration time.Duration
	// GraceClientCount is the number of clients that were in grace at the start of the term.
	GraceClientCount int
	// MissingClients holds the sorted names of the clients still in grace.
	MissingClients []string
}

// CountRecordedClients returns the number of confirmed clients and of those that have yet to reconnect.
func (m *Manager) CountRecordedClients() int {
	m.mutex.Lock()
	defer m.unlock()
	return len(m.confirmedByOwner)
}

// GetStatus returns the current Status.
func (m *Manager) GetStatus() Status {
	m.mutex.Lock()
	defer m.unlock()
	now := m.toServiceTime(time.Now())
	status := Status{
		ClientCount:      len(m.clientByID) - len(m.unconfirmedByOwner),
		IsGraceActive:    m.grace.IsActive(),
		GraceRemaining:   m.grace.GetRemainingTime(now),
		GraceClientCount: m.graceClientCount,
		GraceDuration:    m.grace.GetDuration(now),
	}
	for _, key := range m.grace.ListMissingClients() {
		status.MissingClients = append(status.MissingClients, m.findClient(key).formatName())
	}
	slices.Sort(status.MissingClients)
	return status
}
