package layout

import (
	"context"
	"errors"
	"strconv"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// cloneRetryDelay follows a clone for a snapshot that a data server's failure has interrupted.
const cloneRetryDelay = 50 * time.Millisecond

// contentWait is one request's wait for the clone that snapshots need before the request changes its file.
type contentWait struct {
	// result is nil unless a PreserveContent is running.
	result chan error
}

// checkContentUnshared precedes each write grant and truncate, under the same lock of entry. While a snapshot holds the
// file's content, it starts a clone and returns recovery.ErrMustWait, so the request keeps its position among the waiters.
func (m *Manager) checkContentUnshared(entry *filestate.Entry, waiter clientstate.Key, wait *contentWait) error {
	// Only a snapshot that is being created shares a file with a writer, and it clones that file itself.
	if entry.File.IsHeldBy(waiter) {
		return nil
	}
	file := entry.File.ID
	if isShared, err := m.Namespace.IsContentShared(file); err != nil || !isShared {
		return err
	}
	select {
	case err := <-wait.result:
		if wait.result = nil; err != nil && !errors.Is(err, nfs4.ErrDelay) {
			return err
		}
	default:
	}
	if wait.result == nil {
		result := make(chan error, 1)
		wait.result = result
		go func() {
			ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
			defer cancel()
			result <- m.PreserveContent(ctx, file)
			m.notifyFile(file, (*filestate.Entry).WakeWaiters)
		}()
	}
	return recovery.ErrMustWait
}

// PreserveContent returns nil once no snapshot shares the content of file, or NFS4ERR_DELAY at the end of ctx.
func (m *Manager) PreserveContent(ctx context.Context, file object.FileID) error {
	for {
		if isShared, err := m.Namespace.IsContentShared(file); err != nil || !isShared {
			return err
		}
		results := m.contentClones.DoChan(strconv.FormatUint(uint64(file), 16), func() (any, error) { return nil, m.cloneForSnapshots(file) })
		select {
		case <-ctx.Done():
			return nfs4.ErrDelay
		case result := <-results:
			if result.Err != nil && (!errors.Is(result.Err, nfs4.ErrDelay) || !contexttime.Sleep(ctx, cloneRetryDelay)) {
				return result.Err
			}
		}
	}
}

func (m *Manager) cloneForSnapshots(file object.FileID) error {
	clone, err := m.Namespace.BeginContentClone(file)
	if clone == nil {
		return err
	}
	if err = m.CloneFile(m.ctx, file, clone.Target); err == nil {
		err = m.Namespace.FinishContentClone(clone)
	}
	if m.deleteFailedClone(clone.Target, err); errors.Is(err, namespace.ErrCloneUnneeded) {
		return nil
	}
	return err
}

func (m *Manager) deleteFailedClone(target object.FileID, cloneErr error) {
	// If this fails too, the next term deletes the target.
	if cloneErr != nil && m.Namespace.AbandonContentClone(target) == nil {
		m.DeleteFile(target)
	}
}

// CopySnapshotFile clones version, a regular file in a snapshot, and passes the clone to addName.
// It returns NFS4ERR_DELAY if the mirrors stay unavailable until the end of ctx.
func (m *Manager) CopySnapshotFile(ctx context.Context, version object.FileID, addName func(clone object.FileID) error) error {
	for {
		content, err := m.Namespace.ResolveContent(version)
		if err != nil {
			return err
		}
		clone, err := m.Namespace.CreateCloneTarget(version)
		if err != nil {
			return err
		}
		err = m.CloneFile(ctx, content, clone)
		if current, _ := m.Namespace.ResolveContent(version); current != content {
			err = nfs4.ErrDelay // A writer may have changed content, which was the live file.
		} else if err == nil {
			err = addName(clone)
		}
		if m.deleteFailedClone(clone, err); !errors.Is(err, nfs4.ErrDelay) || !contexttime.Sleep(ctx, cloneRetryDelay) {
			return err
		}
	}
}

// MayChangeWithoutGrant reports whether the content or the size of file can change before its next checkContentUnshared.
func (m *Manager) MayChangeWithoutGrant(file object.FileID) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	state := entry.File
	hasUnknownSize := state.MayHaveUncommittedWrites() || state.IsUnverified && state.InterruptedWriter != 0
	return state.HasIntent() || state.HasUndecidedWrites || hasUnknownSize || entry.HiddenTail.IsActive()
}
