// Package layout implements the pNFS layout operations of the metadata server
// (RFC 8435, RFC 9737), and its own reads, writes and truncates. It translates
// between NFS state and the decisions of package recovery.
package layout

import (
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/hostcert"
	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/mirrorio"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushrecords"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/layoutrecords"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/marks"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/stalls"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/tails"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/requesthold"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// holdTimeout is how long a request waits for its file before the client is told to retry.
const holdTimeout = 3 * time.Second

// Sessions is what the Manager needs to know about clients.
type Sessions interface {
	stalls.Sessions
	GetCertificate(clientstate.Key) (serial hostcert.Serial, found bool)
	GetLeasePeriod() time.Duration
	IsInGrace(clientstate.Key) bool
	GetHost(clientstate.Key) netip.Addr
	GetProfile(clientstate.Key) clientstate.Profile
	GetDataPath(clientstate.Key) clientstate.DataPath
	RecordMissingSync(clientstate.Key)
	// RecallLayout sends one CB_LAYOUTRECALL and returns its status or a transport error.
	RecallLayout(context.Context, clientstate.Key, object.FileID, nfs4.FileHandle, nfs4.StateID) error
}

// Scheduler runs the recalls, verifications and repairs of a locked entry.
type Scheduler interface {
	Schedule(*filestate.Entry)
}

// Config holds the dependencies of a Manager.
type Config struct {
	Leader    *metastore.Leader
	Namespace *namespace.Namespace
	Sessions  Sessions
	Registry  *serverregistry.Registry
	Files     *filestate.Table
	Scheduler Scheduler
	Signer    *filehandle.Signer
	// DataServers carries the reads and writes that go through the metadata server.
	DataServers *mirrorio.Pool
	// MirrorCount is the default, by which free space is divided.
	MirrorCount uint32
	// ExtraMirrorTimeout is how long a file keeps the extra mirrors that its readers no longer need.
	ExtraMirrorTimeout time.Duration
	// ObserveRevocation runs in its own goroutine after the revocation of a writer has been submitted.
	ObserveRevocation func(writer clientstate.Key, file object.FileID)
	// StartTime is the start of the term, from which Counters.ReclaimDuration counts.
	StartTime time.Time
	Logger    *slog.Logger
}

// Manager holds the layouts of one leadership term. It is safe for concurrent
// use. Its callers wait for durability before they reply to a client.
type Manager struct {
	Config
	filestate.Tasks
	ctx context.Context
	// clients maps a clientstate.Key to its *clientState.
	clients sync.Map
	// staleLayouts holds the layoutKey of each stale layout; staleLayoutCount is their number.
	staleLayouts     sync.Map
	staleLayoutCount atomic.Int64
	// unreclaimedGrants maps the object.Epoch of a stored intent to the time.Time of its recordUnreclaimedGrant.
	unreclaimedGrants sync.Map
	// paddedWrites maps a layoutKey to the *paddedWrite that was refused last.
	paddedWrites sync.Map
	// undecidedClientCount is the number of clients whose stored intents lack a verdict.
	undecidedClientCount atomic.Int64
	// readRotation spreads the first readers of files over the mirrors.
	readRotation atomic.Uint32
	hotFiles     hotFiles
	// contentClones runs one cloneForSnapshots for each file at a time.
	contentClones singleflight.Group
	// awaitedCloneByFile has the *fileClone of each running cloneForSnapshots that a change of its file has started.
	awaitedCloneByFile sync.Map
	// capture is nil unless the creation of a snapshot is cloning the files that have a writer.
	capture atomic.Pointer[Capture]
	// FlushRecords is changed only by the Manager, with the file's entry locked.
	FlushRecords *flushrecords.Table
	// These hold what only Linux hosts need.
	flushes       *flushquery.Querier
	marks         *marks.Tracker
	tails         *tails.Tracker
	layoutRecords *layoutrecords.Table
	// opens is valid once opensAttached is closed.
	opens         Opens
	opensAttached chan struct{}

	reclaimedIntentCount, unreclaimedIntentCount atomic.Uint64
	acceptedReportCount, rejectedReportCount     atomic.Uint64
	reclaimDuration                              atomic.Int64
	bytesRead, bytesWritten                      atomic.Uint64
}

// Counters summarizes the recovery of the current term.
type Counters struct {
	ReclaimedIntents, UnreclaimedIntents uint64
	AcceptedReports, RejectedReports     uint64
	// ReclaimDuration is the time until the latest verdict on a reclaimed intent.
	ReclaimDuration time.Duration
	// BytesRead and BytesWritten count the file data that has passed through the metadata server.
	BytesRead, BytesWritten uint64
}

// New returns a Manager that must not be used before LoadFiles has returned. Its recalls end with ctx.
func New(ctx context.Context, config Config) *Manager {
	m := &Manager{Config: config, ctx: ctx, opensAttached: make(chan struct{}), hotFiles: hotFiles{byID: map[object.FileID]*hotFile{}}}
	m.Tasks = filestate.NewTasks(ctx, config.Files)
	m.createLinuxState()
	config.Files.SetObserver(m.applyEffects)
	return m
}

// LoadFiles reads the stored intents and the state of their files.
func (m *Manager) LoadFiles() error {
	intents, err := m.Files.Load()
	if err != nil {
		return err
	}
	for client, files := range intents {
		state := m.getClient(client)
		state.storedIntents = files
		state.isUndecided.Store(true)
	}
	m.undecidedClientCount.Store(int64(len(intents)))
	if err := m.loadHotFiles(); err != nil {
		return err
	}
	if err := m.marks.LoadRecords(); err != nil {
		return err
	}
	if err := m.layoutRecords.LoadInheritedLayouts(); err != nil {
		return err
	}
	if err := m.tails.LoadTails(); err != nil {
		return err
	}
	m.Namespace.SetRestoringReservations(true)
	go m.loadIntents(intents)
	go m.runQuotaRecalls()
	go func() {
		if err := m.Files.LoadUncommittedFiles(); err != nil && m.ctx.Err() == nil {
			m.Logger.Error("cannot load the files with uncommitted writes", "error", err)
		}
	}()
	return nil
}

// GetCounters returns the current Counters.
func (m *Manager) GetCounters() Counters {
	return Counters{
		ReclaimedIntents: m.reclaimedIntentCount.Load(), UnreclaimedIntents: m.unreclaimedIntentCount.Load(),
		AcceptedReports: m.acceptedReportCount.Load(), RejectedReports: m.rejectedReportCount.Load(),
		ReclaimDuration: time.Duration(m.reclaimDuration.Load()),
		BytesRead:       m.bytesRead.Load(), BytesWritten: m.bytesWritten.Load(),
	}
}

// GetSpace returns the capacity and the free space for files with the default mirror count.
func (m *Manager) GetSpace() (totalBytes, freeBytes uint64) {
	totalBytes, freeBytes = m.Registry.GetSpace()
	return totalBytes / uint64(m.MirrorCount), freeBytes / uint64(m.MirrorCount)
}

// UpdateFile runs update on the locked entry of file, then schedules whatever it made due.
func (m *Manager) UpdateFile(file object.FileID, update func(*filestate.Entry) error) error {
	entry, err := m.Files.Lock(file)
	if err != nil {
		return err
	}
	defer m.unlock(entry)
	return update(entry)
}

// notifyFile is UpdateFile for an event that has no reply. A deleted file ignores it.
func (m *Manager) notifyFile(file object.FileID, update func(*filestate.Entry)) {
	err := m.UpdateFile(file, func(entry *filestate.Entry) error {
		update(entry)
		return nil
	})
	if err != nil && !errors.Is(err, syscall.ESTALE) && m.ctx.Err() == nil {
		m.Logger.Error("cannot load the state of a file", "file", file, "error", err)
	}
}

func (m *Manager) unlock(entry *filestate.Entry) {
	entry.WakeWaiters()
	m.Scheduler.Schedule(entry)
	m.Files.Unlock(entry)
}

// retryUntilAvailable calls attempt, with entry locked, whenever the file or a
// server has changed, for as long as it returns recovery.ErrMustWait and
// its requesthold duration has not passed. onFirstWait, which may be nil, runs before the first wait.
func (m *Manager) retryUntilAvailable(ctx context.Context, entry *filestate.Entry, attempt func() error, onFirstWait func()) error {
	var timeout <-chan time.Time
	for {
		registryChanged, version := m.Registry.Changed(), entry.File.GetVersion()
		err := attempt()
		if !errors.Is(err, recovery.ErrMustWait) {
			return err
		}
		isFirst := timeout == nil
		if isFirst {
			duration, endHold := requesthold.Begin(ctx, holdTimeout)
			defer endHold()
			timeout = time.After(duration)
			if onFirstWait != nil {
				onFirstWait()
			}
		}
		if isFirst || entry.File.GetVersion() != version {
			m.Scheduler.Schedule(entry)
		}
		// Watching before the flush makes the attempt see its own effects, such as a recall.
		changed, isOver := entry.WatchChanges(), false
		m.Files.Suspend(entry)
		select {
		case <-changed:
		case <-registryChanged:
		case <-timeout:
			isOver = true
		case <-ctx.Done():
			isOver = true
		}
		m.Files.Resume(entry)
		if entry.IsDeleted() {
			return syscall.ESTALE
		} else if isOver {
			return err
		}
	}
}

// awaitGrant is retryUntilAvailable for a request that takes the file from its writer.
func (m *Manager) awaitGrant(ctx context.Context, entry *filestate.Entry, waiter clientstate.Key, attempt func() error) error {
	isQueued := false
	err := m.retryUntilAvailable(ctx, entry, attempt, func() {
		entry.File.AddWaiter(waiter)
		isQueued = true
	})
	if isQueued {
		entry.File.RemoveWaiter(waiter)
	}
	return err
}

// toStatus converts the refusals of package recovery.
func toStatus(err error, retryStatus nfs4.Status) error {
	switch {
	case errors.Is(err, recovery.ErrMustWait):
		return retryStatus
	case errors.Is(err, recovery.ErrNoSpace):
		return nfs4.ErrNoSpc
	case errors.Is(err, recovery.ErrDataLost):
		return nfs4.ErrIO
	case errors.Is(err, recovery.ErrOnlyRangesSurvive):
		return nfs4.ErrLayoutUnavailable
	}
	return err
}
