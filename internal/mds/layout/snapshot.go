package layout

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"syscall"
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

// secondCopyCheckInterval is how often a clone that waits for its second copy examines its source and its snapshots.
const secondCopyCheckInterval = 500 * time.Millisecond

// contentWait is one request's wait for the clone that snapshots need before the request changes its file.
type contentWait struct {
	// result is nil unless a PreserveContent is running.
	result chan error
	// isForChange is false for a reader's wait.
	isForChange bool
}

// checkContentUnshared precedes each write grant and truncate, under the same lock of entry. While a snapshot holds the
// file's content, it starts a clone and returns recovery.ErrMustWait, so the request keeps its position among the waiters.
func (m *Manager) checkContentUnshared(entry *filestate.Entry, waiter clientstate.Key, wait *contentWait) error {
	// Only a snapshot that is being created shares a file with a writer, and it clones that file itself.
	if entry.File.IsHeldBy(waiter) {
		return nil
	}
	wait.isForChange = true
	return m.requestContentClone(entry.File.ID, wait)
}

// requestContentClone returns recovery.ErrMustWait while a snapshot holds the content of file, and wakes its waiters after a clone.
func (m *Manager) requestContentClone(file object.FileID, wait *contentWait) error {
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
		result, isForChange := make(chan error, 1), wait.isForChange
		wait.result = result
		go func() {
			ctx, cancel := context.WithTimeout(m.ctx, holdTimeout)
			defer cancel()
			result <- m.preserveContent(ctx, file, isForChange)
			m.notifyFile(file, (*filestate.Entry).WakeWaiters)
		}()
	}
	return recovery.ErrMustWait
}

// awaitDecidedContent precedes each use of content, a result of ResolveContent. A snapshot may share mirrors that differ in unsaved writes.
// Nobody reads them before a repair has made them identical, or a clone has fixed one version. The caller then repeats ResolveContent.
func (m *Manager) awaitDecidedContent(ctx context.Context, content object.FileID) error {
	var wait contentWait
	return toStatus(m.UpdateFile(content, func(entry *filestate.Entry) error {
		return m.retryUntilAvailable(ctx, entry, func() error {
			if !entry.File.MayChangeInRepair() && !entry.HasUndecidedClone {
				return checkVerification(entry)
			}
			switch err := m.requestContentClone(content, &wait); {
			case errors.Is(err, syscall.ESTALE):
				return recovery.ErrMustWait // A deleted file has no clone, so only its repair decides.
			case errors.Is(err, nfs4.ErrNoSpc), errors.Is(err, nfs4.ErrIO):
				return nfs4.ErrDelay // A reader needs no space, and the next request finds out whether the data is lost.
			default:
				return err
			}
		}, entry.File.ExpediteVerification)
	}), nfs4.ErrDelay)
}

// GetVerifiedContent returns the length and the digest of file. It waits for a verification that is due, and reports whether they are known.
func (m *Manager) GetVerifiedContent(ctx context.Context, file object.FileID) (content object.Status, isKnown bool) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		err := m.retryUntilAvailable(ctx, entry, func() error { return checkVerification(entry) }, entry.File.ExpediteVerification)
		content, isKnown = object.Status{Length: entry.File.Length, Digest: entry.File.Digest}, err == nil && entry.File.IsVerified() && !entry.File.HasIntent()
	})
	return content, isKnown
}

func checkVerification(entry *filestate.Entry) error {
	if entry.File.AwaitsVerification() {
		return recovery.ErrMustWait
	}
	return nil
}

// PreserveContent returns nil once no snapshot shares the content of file, or NFS4ERR_DELAY at the end of ctx.
func (m *Manager) PreserveContent(ctx context.Context, file object.FileID) error {
	return m.preserveContent(ctx, file, false)
}

// preserveContent is PreserveContent. isForChange means that a write or a truncate waits for the result.
func (m *Manager) preserveContent(ctx context.Context, file object.FileID, isForChange bool) error {
	for {
		if isShared, err := m.Namespace.IsContentShared(file); err != nil || !isShared {
			return err
		}
		results := m.contentClones.DoChan(strconv.FormatUint(uint64(file), 16), func() (any, error) { return nil, m.cloneForSnapshots(file, isForChange) })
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

func (m *Manager) cloneForSnapshots(file object.FileID, isForChange bool) error {
	clone, err := m.Namespace.BeginContentClone(file)
	if clone == nil {
		return err
	}
	dataClone := m.newServerClone(file, clone.Target, object.MaxLength)
	if isForChange {
		m.awaitedCloneByFile.Store(file, dataClone)
		defer m.awaitedCloneByFile.Delete(file)
	}
	defer m.trackUndecidedClone(dataClone)()
	if err = dataClone.copyContent(m.ctx); err == nil {
		err = m.awaitSecondCopy(clone, dataClone)
	} else if errors.Is(err, recovery.ErrCloneFailed) {
		err = cmp.Or(m.UpdateFile(file, func(entry *filestate.Entry) error { return entry.File.LeaveFullServers() }), err)
	}
	if err = toCloneStatus(err); err == nil {
		err = m.Namespace.FinishContentClone(clone)
	}
	if m.deleteFailedClone(clone.Target, err); errors.Is(err, namespace.ErrCloneUnneeded) {
		return nil
	}
	return err
}

// trackUndecidedClone maintains Entry.HasUndecidedClone for the source of clone, until the caller calls endTracking.
func (m *Manager) trackUndecidedClone(clone *fileClone) (endTracking func()) {
	var pinned *filestate.Entry
	clone.onClone = func(source *filestate.Entry) {
		if source.File.MayChangeInRepair() || source.File.AwaitsVerification() {
			source.HasUndecidedClone, pinned = true, source
			m.Files.Pin(source)
		}
	}
	return func() {
		if pinned != nil {
			m.Files.Resume(pinned)
			pinned.HasUndecidedClone = false
			pinned.WakeWaiters()
			m.Files.Unlock(pinned)
		}
	}
}

// awaitSecondCopy returns nil once the source of clone may change. A ready snapshot has the mirrors of that source until the clone has two
// copies. One that is being created has promised nothing yet, so its Capture takes over a long wait from the writer.
func (m *Manager) awaitSecondCopy(clone *namespace.ContentClone, dataClone *fileClone) error {
	for {
		ctx, cancel := context.WithTimeout(m.ctx, secondCopyCheckInterval)
		err := dataClone.awaitRedundancy(ctx, recovery.ClientWaiter)
		if cancel(); !errors.Is(err, recovery.ErrMustWait) || m.ctx.Err() != nil {
			return err
		}
		switch remaining := m.Namespace.ListCloneHolders(clone); {
		case len(remaining) == 0:
			return namespace.ErrCloneUnneeded
		case len(remaining) == 1 && m.capture.Load().addPendingClone(remaining[0], dataClone):
			return nil
		}
	}
}

func (m *Manager) deleteFailedClone(target object.FileID, cloneErr error) {
	// If this fails too, the next term deletes the target.
	if cloneErr != nil && m.Namespace.AbandonContentClone(target) == nil {
		m.DeleteFile(target)
	}
}

// CopySnapshotFile clones version, a regular file in a snapshot, and passes the clone to addName.
// It returns NFS4ERR_DELAY at the end of ctx, or after idleTimeout in which no copy has made progress.
func (m *Manager) CopySnapshotFile(ctx context.Context, version object.FileID, idleTimeout time.Duration, addName func(clone object.FileID) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	idleTimer := time.AfterFunc(idleTimeout, cancel)
	defer idleTimer.Stop()
	inode, err := m.Namespace.GetInode(version)
	if err != nil {
		return err
	}
	for {
		clone, err := m.Namespace.CreateCloneTarget(version)
		if err != nil {
			return err
		}
		if inode.Size > 0 {
			err = m.cloneVersion(ctx, &inode, clone, func() { idleTimer.Reset(idleTimeout) })
		}
		if err == nil {
			err = addName(clone)
		}
		if m.deleteFailedClone(clone, err); !errors.Is(err, nfs4.ErrDelay) || !contexttime.Sleep(ctx, cloneRetryDelay) {
			return err
		}
	}
}

func (m *Manager) cloneVersion(ctx context.Context, version *namespace.Inode, target object.FileID, onProgress func()) error {
	content, err := m.Namespace.ResolveContent(version.ID)
	if err != nil {
		return err
	}
	// The content may be longer than version, by a dead writer's unsaved tail.
	clone := m.newServerClone(content, target, version.Size)
	clone.onProgress = onProgress
	if err = m.awaitDecidedContent(ctx, content); err == nil {
		err = clone.copyContent(ctx)
	}
	if current, _ := m.Namespace.ResolveContent(version.ID); current != content {
		return nfs4.ErrDelay // A writer may have changed content, which was the live file.
	}
	if err == nil {
		err = clone.awaitRedundancy(ctx, recovery.CommandWaiter)
	}
	return toCloneStatus(err)
}

// detachLostContent reports whether the data of file is lost, so that no clone can keep it for the snapshots. They then no longer share it.
func (m *Manager) detachLostContent(ctx context.Context, file object.FileID) (isDetached bool) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		if errors.Is(m.retryUntilAvailable(ctx, entry, func() error {
			_, err := entry.File.PlanClone(0)
			return err
		}, nil), recovery.ErrDataLost) {
			missing, err := m.Namespace.DetachSharedContent(file)
			isDetached = err == nil && missing.HasHolders()
		}
	})
	return isDetached
}

// IsBeingWritten reports whether the creation of a snapshot must clone file. That includes an open file whose
// writer is between two grants, as in a repair's pause, because that writer would otherwise wait for the clone's second copy.
func (m *Manager) IsBeingWritten(file object.FileID) bool {
	if m.MayChangeWithoutGrant(file) || m.hasAwaitedClone(file) {
		return true
	}
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	isInPause, lastWriter := entry.File.IsInPause(entry.Driver != nil), entry.File.Succession.LastWriter
	m.Files.Unlock(entry)
	// A writer in grace may yet reclaim its open.
	return isInPause && (m.Sessions.IsInGrace(lastWriter) || m.awaitOpens() && m.opens.HasOtherWriteOpen(0, file))
}

// hasAwaitedClone reports whether a change of file waits for a clone whose second copy is under way.
// That clone serves no later snapshot, so the change would wait for another copy for each one that shares the content.
func (m *Manager) hasAwaitedClone(file object.FileID) bool {
	clone, isAwaited := m.awaitedCloneByFile.Load(file)
	return isAwaited && clone.(*fileClone).isCopying.Load()
}

// MayChangeWithoutGrant reports whether the content or the size of file can change before its next checkContentUnshared.
func (m *Manager) MayChangeWithoutGrant(file object.FileID) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	state := entry.File
	hasUnknownSize := state.MayHaveUncommittedWrites() || state.IsUnverified && state.InterruptedWriter != 0 || state.AwaitsCandidate() && state.IsSavedSizeUnknown()
	return state.HasIntent() || state.HasUndecidedWrites || hasUnknownSize || entry.HiddenTail.IsActive()
}
