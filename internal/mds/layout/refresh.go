package layout

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// errStatusOutdated means that a truncate or a recovery of the size has overtaken a status query.
var errStatusOutdated = errors.New("the file has changed during the status query")

// RefreshAttributes precedes every reply with the size or the change attribute of file. Linux can return from
// close, fdatasync and an unlock without a LAYOUTCOMMIT, so this function takes both from the mirrors. Afterwards
// they cover every write that Linux has synced, and the size covers no flush that is still in progress.
// For other clients the times cover those writes too. The writer is not disturbed.
//
// The writer itself must get at least minimumSize, which covers its flush in progress too. Once its
// pages are clean it accepts a smaller size from any reply, and its next append would overwrite saved data.
//
// It first waits for interrupted flushes, and for the fence of a lost writer. That writer's locks are already
// free, and their next holder fetches the attributes before it reads.
func (m *Manager) RefreshAttributes(ctx context.Context, client clientstate.Key, file object.FileID) (minimumSize uint64, err error) {
	entry := m.Files.LockIfUncommitted(file)
	// A dead writer's file is inactive while its repair waits for a server, and its size may be unknown.
	if entry == nil && m.FlushRecords.HasLoss(file) {
		entry, err = m.Files.Lock(file)
	}
	if err != nil || entry == nil {
		return 0, err
	}
	defer m.Files.Unlock(entry)
	if err := m.awaitFlushes(ctx, entry, client); err != nil {
		return 0, toStatus(err, nfs4.ErrDelay)
	}
	if inode, err := m.Namespace.GetInode(file); err == nil {
		if err := m.tails.AwaitPendingHoles(entry, client, inode.Size); err != nil {
			return 0, toStatus(err, nfs4.ErrDelay)
		}
	}
	return m.refreshInode(ctx, entry, client)
}

// HasUnfinishedWrites reports whether file may have uncommitted writes of a Linux host, a pending hole, an interrupted flush,
// or writes since a restored backup. Otherwise RefreshAttributes changes nothing until such a host opens the file for writing.
func (m *Manager) HasUnfinishedWrites(file object.FileID) bool {
	entry := m.Files.LockIfUncommitted(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	return entry.File.MayHaveUncommittedWrites() || entry.File.AwaitsCandidate() ||
		len(entry.Barrier.Marks) > 0 || m.tails.FindPendingHole(entry, 0) < object.MaxLength
}

// MayBeFlushedTo reports whether a Linux host may be writing a mirror of file on store.
func (m *Manager) MayBeFlushedTo(store object.StoreID, file object.FileID) bool {
	entry := m.Files.LockIfUncommitted(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	for index := range entry.File.Mirrors {
		if entry.File.Mirrors[index].Store == store {
			return entry.File.HasIntent() && entry.File.MayHaveUncommittedWrites()
		}
	}
	return false
}

// QuerySyncedSize implements nfsserver.Layouts.
func (m *Manager) QuerySyncedSize(ctx context.Context, file object.FileID) uint64 {
	entry := m.Files.LockIfUncommitted(file)
	if entry == nil {
		return 0
	}
	defer m.Files.Unlock(entry)
	if entry.File.IsSavedSizeUnknown() {
		return 0
	}
	writes, err := m.queryUncommittedWrites(ctx, entry)
	if err != nil {
		// The size may have been recovered meanwhile.
		inode, _ := m.Namespace.GetInode(file)
		return inode.Size
	}
	needsIncrement := len(writes.statuses) > 0 && entry.ChangeCoverage.RevealStatuses(writes.statuses)
	if (needsIncrement || writes.syncedLength > writes.recordedSize) && m.recordUncommittedWrites(entry, writes.syncedLength, writes.writeTime) != nil {
		return 0
	}
	return writes.syncedLength
}

// refreshInode is RefreshAttributes without the wait for interrupted flushes.
func (m *Manager) refreshInode(ctx context.Context, entry *filestate.Entry, client clientstate.Key) (minimumSize uint64, err error) {
	for deadline := time.Now().Add(holdTimeout); time.Now().Before(deadline); {
		if err := m.awaitKnownSize(ctx, entry); err != nil {
			return 0, toStatus(err, nfs4.ErrDelay)
		}
		writes, err := m.queryUncommittedWrites(ctx, entry)
		switch {
		case errors.Is(err, errStatusOutdated):
			continue
		case err != nil || len(writes.statuses) == 0:
			return 0, err
		}
		if entry.File.Succession.LastWriter == client {
			minimumSize = writes.length
		}
		// A layout commit has covered the writes of a sole writer that has finished. Until then its host may ask through another mount.
		hasFinished := !entry.File.HasIntent() || entry.File.Intent.IsClosed
		needsIncrement := (!hasFinished || !entry.ChangeCoverage.IsSoleWriter(client)) && entry.ChangeCoverage.RevealStatuses(writes.statuses)
		if needsIncrement || writes.syncedLength > writes.recordedSize {
			err = m.recordUncommittedWrites(entry, writes.syncedLength, writes.writeTime)
		}
		return minimumSize, err
	}
	return 0, nfs4.ErrDelay
}

func (m *Manager) awaitKnownSize(ctx context.Context, entry *filestate.Entry) error {
	return m.retryUntilAvailable(ctx, entry, func() error {
		if entry.File.IsFencingLostWriter() || entry.File.IsSavedSizeUnknown() {
			return recovery.ErrMustWait
		}
		return nil
	}, nil)
}

// uncommittedWrites describes the mirrors that have all saved data. It has no statuses if Linux has written to none.
type uncommittedWrites struct {
	statuses []object.Status
	// length is that of the shortest mirror, because Linux counts a write as done only when every mirror has it.
	length uint64
	// maxLength is that of the longest mirror, which a repair can make the size.
	maxLength uint64
	// syncedLength is length without a flush in progress, whose concurrent WRITEs leave temporary holes.
	syncedLength uint64
	// recordedSize is the size in the inode.
	recordedSize uint64
	// writeTime is the time of the current grant's last write in Unix nanoseconds, or zero.
	writeTime int64
}

// queryUncommittedWrites unlocks entry meanwhile.
func (m *Manager) queryUncommittedWrites(ctx context.Context, entry *filestate.Entry) (writes uncommittedWrites, err error) {
	file := entry.File
	if !file.MayHaveUncommittedWrites() {
		return writes, nil
	}
	file.ObserveServers()
	m.Scheduler.Schedule(entry)
	// There are no queries if every complete mirror is abandoned. The repair then takes the size from the partial ones.
	queries := file.PlanStatusQueries()
	m.Files.Flush(entry)
	invalidationCount := entry.InvalidationCount
	inode, err := m.Namespace.GetInode(file.ID)
	if err != nil {
		return writes, err
	}
	m.Files.Suspend(entry)
	writes, err = m.queryStatuses(ctx, queries)
	m.Files.Resume(entry)
	if err != nil {
		return writes, nfs4.ErrDelay
	}
	writes.syncedLength = writes.length
	writes.recordedSize = inode.Size
	if grant := flushquery.FindGrant(entry, file.Intent.Client); grant != nil && writes.length > inode.Size {
		writes.syncedLength = m.flushes.QueryFlush(entry, grant).LimitToSyncedLength(writes.length)
	}
	if entry.IsDeleted() || !file.MayHaveUncommittedWrites() || entry.InvalidationCount != invalidationCount {
		return writes, errStatusOutdated
	}
	for index, status := range writes.statuses {
		writes.writeTime = max(writes.writeTime, file.FindWriteTime(queries[index].Store, status))
	}
	return writes, nil
}

func (m *Manager) queryStatuses(ctx context.Context, queries []recovery.Fence) (writes uncommittedWrites, err error) {
	if err := m.Leader.WaitDurable(ctx); err != nil {
		return writes, err
	}
	results, err := m.Registry.Fence(queries)
	if err != nil {
		return writes, err
	}
	writes.length = object.MaxLength
	isWritten := false
	for _, result := range results {
		if result.Err != nil {
			return writes, result.Err
		}
		writes.statuses = append(writes.statuses, result.Status)
		writes.length = min(writes.length, result.Status.Length)
		writes.maxLength = max(writes.maxLength, result.Status.Length)
		isWritten = isWritten || result.Status.WriteEpoch != 0
	}
	if !isWritten {
		return uncommittedWrites{}, nil
	}
	return writes, nil
}

// recordUncommittedWrites increments the change attribute, raises the size to length, and the times to writeTime unless that is zero.
func (m *Manager) recordUncommittedWrites(entry *filestate.Entry, length uint64, writeTime int64) error {
	hasGrown := false
	_, err := m.Files.UpdateInode(entry, nil, func(inode *namespace.Inode) error {
		hasGrown = length > inode.Size
		inode.RaiseDataEnd(length)
		// An mtime in the future was set explicitly, which precedes the grant.
		if writeTime != 0 && (writeTime > inode.ModifyTime || inode.ModifyTime > m.Namespace.Now()) {
			inode.ModifyTime, inode.ChangeTime = writeTime, max(inode.ChangeTime, writeTime)
		}
		return nil
	})
	if hasGrown {
		m.enforceQuota(entry)
	}
	return err
}
