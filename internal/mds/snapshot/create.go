package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/layout"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// maxParallelCloneCount bounds the load that a creation adds, and so the delay of each writer; see journal/snapshots.md.
	maxParallelCloneCount = 128
	// cloneTimeout is how long a creation or a restore waits for the data servers of one file.
	cloneTimeout = 30 * time.Second
)

// ErrInProgress means that the creation of a snapshot continues. A repetition of the call waits for it again.
var ErrInProgress = errors.New("the snapshot is still being created")

// creation is the result of one request, which is valid once done is closed.
type creation struct {
	done     chan struct{}
	snapshot namespace.Snapshot
	err      error
}

// CreateSnapshot creates a snapshot with the Directory, Name and nonzero RequestID of request, unless
// that request has done so already. It returns ErrInProgress if ctx ends first.
func (m *Manager) CreateSnapshot(ctx context.Context, request namespace.Snapshot) (namespace.Snapshot, error) {
	running := m.startCreation(request)
	select {
	case <-running.done:
		m.forgetCreation(request.RequestID)
		return running.snapshot, running.err
	case <-ctx.Done():
		return namespace.Snapshot{}, ErrInProgress
	}
}

func (m *Manager) startCreation(request namespace.Snapshot) *creation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	running := m.creationByRequestID[request.RequestID]
	if running != nil {
		return running
	}
	running = &creation{done: make(chan struct{})}
	for _, running.snapshot = range m.Namespace.ListTreeSnapshots(request.Directory) {
		if running.snapshot.RequestID == request.RequestID {
			close(running.done)
			return running
		}
	}
	m.creationByRequestID[request.RequestID] = running
	go func() {
		defer close(running.done)
		if running.snapshot, running.err = m.runCreation(request); running.err == nil {
			m.forgetCreation(request.RequestID)
		}
	}()
	return running
}

func (m *Manager) forgetCreation(requestID uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.creationByRequestID, requestID)
}

// runCreation leaves no snapshot if it fails.
func (m *Manager) runCreation(request namespace.Snapshot) (namespace.Snapshot, error) {
	select {
	case token := <-m.creationToken:
		defer func() { m.creationToken <- token }()
	case <-m.ctx.Done():
		return namespace.Snapshot{}, context.Cause(m.ctx)
	}
	if err := cmp.Or(checkCloneSupport(m.Registry.ListViews()), m.checkMetadataSpace()); err != nil {
		return namespace.Snapshot{}, err
	}
	if err := m.Files.LoadUncommittedFiles(); err != nil {
		return namespace.Snapshot{}, err
	}
	capture := m.Layouts.BeginCapture()
	snapshot, err := m.Namespace.BeginSnapshot(request)
	if err != nil {
		capture.End()
		return snapshot, err
	}
	defer m.releaseDeferredOrphans()
	err = m.captureWrittenFiles(snapshot.ID)
	if pendingClones := capture.End(); err == nil {
		err = m.awaitSecondCopies(pendingClones)
	}
	if err == nil {
		err = m.Namespace.FinishSnapshot(snapshot.ID)
	}
	if err != nil {
		return snapshot, errors.Join(err, m.DeleteSnapshot(snapshot.ID))
	}
	m.AwaitInvalidations()
	return snapshot, nil
}

func (m *Manager) checkMetadataSpace() error {
	if m.IsMetadataFull.Load() {
		return errors.New("the disks of the metadata servers are full")
	}
	return nil
}

// checkCloneSupport fails if an online server cannot clone, because the writers of its files would wait for its upgrade.
func checkCloneSupport(servers []*serverregistry.View) error {
	for _, server := range servers {
		if server.State == recovery.ServerUp && server.Health.IgnoresCloneSource {
			return fmt.Errorf("%w: data server %s runs an earlier release; upgrade and restart it", namespace.ErrInvalidSnapshot, server.Name)
		}
	}
	return nil
}

// captureWrittenFiles clones the files of snapshot id that had a writer when it began. Any later writer
// clones its file itself. The second step finds those whose writer had finished before the first one reached them.
func (m *Manager) captureWrittenFiles(id namespace.SnapshotID) error {
	if err := m.preserveFiles(m.Files.ListActiveFiles(), m.Layouts.IsBeingWritten); err != nil {
		return err
	}
	files, err := m.Namespace.ListWrittenFiles(id)
	if err != nil {
		return err
	}
	return m.preserveFiles(files, func(object.FileID) bool { return true })
}

func (m *Manager) preserveFiles(files []object.FileID, isSelected func(object.FileID) bool) error {
	return runCloneSteps(m.ctx, files, func(ctx context.Context, file object.FileID) error {
		if !isSelected(file) {
			return nil
		}
		return m.explainCaptureError(file, m.Layouts.PreserveContent(ctx, file))
	})
}

func (m *Manager) awaitSecondCopies(clones []layout.PendingClone) error {
	return runCloneSteps(m.ctx, clones, func(ctx context.Context, clone layout.PendingClone) error {
		return m.explainCaptureError(clone.GetSource(), clone.AwaitRedundancy(ctx))
	})
}

// runCloneSteps calls step for items in parallel, each with cloneTimeout, until one fails.
func runCloneSteps[Item any](ctx context.Context, items []Item, step func(context.Context, Item) error) error {
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(maxParallelCloneCount)
	for _, item := range items {
		steps.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, cloneTimeout)
			defer cancel()
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return step(ctx, item)
		})
	}
	return steps.Wait()
}

func (m *Manager) explainCaptureError(file object.FileID, err error) error {
	// ESTALE means that the file was destroyed, so the snapshot does not contain it.
	if err == nil || errors.Is(err, syscall.ESTALE) {
		return nil
	}
	path, _ := m.Namespace.FindPath(file) // It may have been deleted since.
	return fmt.Errorf("cannot add %q, which is being written, to the snapshot: %w", cmp.Or(path, fmt.Sprint("file ", file)), explainCloneError(err))
}

func explainCloneError(err error) error {
	switch {
	case errors.Is(err, nfs4.ErrDelay):
		return fmt.Errorf("its mirrors have been unavailable, or it has had only one, for %v", cloneTimeout)
	case errors.Is(err, nfs4.ErrNoSpc):
		return errors.New("its data servers are full")
	case errors.Is(err, nfs4.ErrIO):
		return errors.New("its data is lost")
	}
	return err
}
