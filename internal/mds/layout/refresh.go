package layout

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RefreshAttributes takes the size from a mirror, and advances the change
// attribute, if a host writes file with the Linux client. Linux can return
// from close, fdatasync and an unlock before it has sent its LAYOUTCOMMIT. The mtime
// still waits for that commit, and the writer is not disturbed.
//
// The writer itself needs that size too. Once its pages are clean it accepts a smaller
// one from any reply, and its next append would overwrite saved data.
//
// It first waits for interrupted flushes, and for the fence of a lost writer. That writer's locks are already
// free, and their next holder fetches the attributes before it reads.
func (m *Manager) RefreshAttributes(ctx context.Context, client clientstate.Key, file object.FileID) error {
	var err error
	entry := m.Files.LockIfActive(file)
	// A dead writer's file is inactive while its repair waits for a server, and its size may be unknown.
	if entry == nil && m.FlushRecords.HasLoss(file) {
		entry, err = m.Files.Lock(file)
	}
	if err != nil || entry == nil {
		return err
	}
	err = m.awaitFlushes(ctx, entry, client)
	if err == nil {
		err = m.awaitKnownSize(ctx, entry)
	}
	if err != nil {
		m.Files.Unlock(entry)
		return toStatus(err, nfs4.ErrDelay)
	}
	if !entry.File.Intent.SavesWithoutCommit {
		m.Files.Unlock(entry)
		return nil
	}
	defer m.unlock(entry)
	status, found, err := m.queryWriterStatus(ctx, entry)
	if !found || status == entry.RefreshedStatus {
		return err
	}
	if entry.File.IsHeldBy(client) {
		// A new change attribute without a new size would only discard the writer's cache.
		if inode, err := m.Namespace.GetInode(file); err != nil || status.Length <= inode.Size {
			return err
		}
	}
	return m.recordWriterStatus(entry, status)
}

// HasUnfinishedWrites reports whether file has a Linux host's write intent or an interrupted flush.
// Otherwise RefreshAttributes changes nothing until such a host opens the file for writing.
func (m *Manager) HasUnfinishedWrites(file object.FileID) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	return entry.File.Intent.SavesWithoutCommit || len(entry.Barrier.Marks) > 0
}

func (m *Manager) awaitKnownSize(ctx context.Context, entry *filestate.Entry) error {
	return m.retryUntilAvailable(ctx, entry, func() error {
		if entry.File.IsFencingLostWriter() || entry.File.IsSavedSizeUnknown() {
			return recovery.ErrMustWait
		}
		return nil
	}, nil)
}

// queryWriterStatus returns the status of a mirror that the holder of the intent
// may have written. It unlocks entry meanwhile.
func (m *Manager) queryWriterStatus(ctx context.Context, entry *filestate.Entry) (status object.Status, found bool, err error) {
	if !entry.File.Intent.SavesWithoutCommit {
		return status, false, nil
	}
	entry.File.ObserveServers()
	query, found := entry.File.PlanStatusQuery()
	if !found {
		return status, false, nil // Every complete mirror is dead, so nobody can read the newer data either.
	}
	m.Files.Suspend(entry)
	status, err = m.queryStatus(ctx, query)
	m.Files.Resume(entry)
	switch {
	case err != nil:
		return status, false, nfs4.ErrDelay
	case entry.IsDeleted() || !entry.File.HasIntent() || entry.File.GrantEpoch != query.Epoch:
		// The end of the intent has recorded the size, and a truncate may have followed.
		return status, false, nil
	}
	return status, status.WriteEpoch != 0, nil
}

func (m *Manager) recordWriterStatus(entry *filestate.Entry, status object.Status) error {
	entry.RefreshedStatus = status
	hasGrown := false
	_, err := m.Files.UpdateInode(entry, nil, func(inode *namespace.Inode) error {
		hasGrown = status.Length > inode.Size
		inode.Size = max(inode.Size, status.Length)
		return nil
	})
	if hasGrown {
		m.enforceQuota(entry)
	}
	return err
}

func (m *Manager) queryStatus(ctx context.Context, query recovery.Fence) (object.Status, error) {
	if err := m.Leader.WaitDurable(ctx); err != nil {
		return object.Status{}, err
	}
	results, err := m.Registry.Fence([]recovery.Fence{query})
	if err != nil {
		return object.Status{}, err
	}
	return results[0].Status, results[0].Err
}
