// Package snapshot creates and deletes the snapshots of directory trees, and runs their schedules.
// Package namespace stores them, and package layout clones their files. See journal/snapshots.md.
package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/layout"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const lostContentCheckInterval = time.Second

// Config holds the dependencies of a Manager.
type Config struct {
	Namespace *namespace.Namespace
	Files     *filestate.Table
	Layouts   *layout.Manager
	Registry  *serverregistry.Registry
	// ReleaseFile deletes a file that has no link, unless it is open or retained. ReleaseClosedFile does so also during grace.
	ReleaseFile, ReleaseClosedFile func(object.FileID)
	// ListUnrepairableFiles returns files whose repair no expected return of a server can continue.
	ListUnrepairableFiles func() []object.FileID
	// AwaitInvalidations returns once every mount sees the earlier changes of the namespace.
	AwaitInvalidations func()
	// DiscardClientCaches makes every mount ask again, as the start of auditing requires.
	DiscardClientCaches func()
	// RecordTakeover precedes a change of a file's permissions from those of before to those of after, and finish follows it.
	RecordTakeover func(before, after *namespace.Inode) (finish func())
	// IsMetadataFull is true while the members' disks have no space for new names.
	IsMetadataFull *atomic.Bool
	// Confirmed is closed once the metadata is known to be current.
	Confirmed <-chan struct{}
	Logger    *slog.Logger
}

// Manager serves one leadership term. It is safe for concurrent use.
type Manager struct {
	Config
	ctx context.Context
	// creationToken holds one value while no snapshot is being created. RunCollection adds the first.
	creationToken chan struct{}
	// hasIssuedToken belongs to RunCollection, which is called again after an error.
	hasIssuedToken bool
	// collectionDue and schedulesChanged wake RunCollection and RunSchedules.
	collectionDue, schedulesChanged chan struct{}

	mutex sync.Mutex
	// creationByRequestID has the creations that are running, or have failed and were not reported yet.
	creationByRequestID map[uint64]*creation
	// errorBySchedule has the result of the latest run of each directory's schedule.
	errorBySchedule map[object.FileID]error
}

// New returns a Manager, whose work ends with ctx.
func New(ctx context.Context, config Config) *Manager {
	return &Manager{
		Config: config, ctx: ctx, creationToken: make(chan struct{}, 1), collectionDue: make(chan struct{}, 1), schedulesChanged: make(chan struct{}, 1),
		creationByRequestID: map[uint64]*creation{}, errorBySchedule: map[object.FileID]error{},
	}
}

func sendSignal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// DeleteSnapshot makes snapshot id unreadable, if it exists. Its space is freed in the background.
func (m *Manager) DeleteSnapshot(id namespace.SnapshotID) error {
	return m.finishDeletion(m.Namespace.DeleteSnapshot(id))
}

// finishDeletion returns err, the result of a snapshot's deletion.
func (m *Manager) finishDeletion(err error) error {
	sendSignal(m.collectionDue)
	m.AwaitInvalidations()
	return err
}

// RunCollection frees the space of deleted snapshots until ctx ends. The stored write intents must have been loaded.
func (m *Manager) RunCollection(ctx context.Context) error {
	select {
	case <-m.Confirmed:
	case <-ctx.Done():
		return ctx.Err()
	}
	if !m.hasIssuedToken {
		if err := m.deleteInterruptedWork(); err != nil {
			return err
		}
		m.hasIssuedToken = true
		m.creationToken <- struct{}{}
	}
	for {
		for _, snapshot := range m.Namespace.ListSnapshots(namespace.SnapshotDeleting) {
			if err := m.Namespace.CollectSnapshot(ctx, snapshot, m.ReleaseClosedFile); err != nil {
				return err
			}
		}
		m.discardLostContent()
		select {
		case <-time.After(lostContentCheckInterval):
		case <-m.collectionDue:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// discardLostContent deletes the content files that have no data left. No user can remove them, and the cluster would stay at risk.
func (m *Manager) discardLostContent() {
	if len(m.Namespace.ListSnapshots(namespace.SnapshotReady)) == 0 {
		return
	}
	for _, file := range m.ListUnrepairableFiles() {
		inode, err := m.Namespace.GetInode(file)
		if err != nil || !inode.IsSnapshotContent() {
			continue
		}
		path, _ := m.Namespace.FindPath(file) // Its snapshots may have been deleted.
		var isDiscarded bool
		// After an error, the next check tries again.
		_ = m.Layouts.UpdateFile(file, func(entry *filestate.Entry) error {
			if isDiscarded = entry.File.HasOnlyLostMirrors() && m.Namespace.DiscardContentFile(file) == nil; isDiscarded {
				entry.File.OutlivesDeletion = true
				m.Files.Destroy(entry)
			}
			return nil
		})
		if isDiscarded {
			m.Logger.Warn("a file in a snapshot is lost, and gives EIO", "path", path, "file", file)
		}
	}
}

// deleteInterruptedWork deletes the snapshots and clones that an earlier term has not finished. Nobody has seen them.
func (m *Manager) deleteInterruptedWork() error {
	targets, err := m.Namespace.ListInterruptedClones()
	for _, snapshot := range m.Namespace.ListSnapshots(namespace.SnapshotCreating) {
		err = errors.Join(err, m.Namespace.DeleteSnapshot(snapshot.ID))
	}
	for _, target := range targets {
		err = errors.Join(err, m.Namespace.AbandonContentClone(target))
		m.ReleaseClosedFile(target)
	}
	m.releaseDeferredOrphans()
	return err
}

func (m *Manager) releaseDeferredOrphans() {
	for _, file := range m.Namespace.TakeDeferredOrphans() {
		m.ReleaseClosedFile(file)
	}
}
