package layout

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// WriteUnstable implements nfsserver.Layouts.
func (m *Manager) WriteUnstable(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte) error {
	return m.writeData(ctx, client, file, offset, data, true)
}

// CommitWrites implements nfsserver.Layouts.
func (m *Manager) CommitWrites(client clientstate.Key, file object.FileID) error {
	return m.commitPrefix(client, file, object.MaxLength)
}

// commitPrefix precedes a reply that makes the writes of client below length synced.
func (m *Manager) commitPrefix(client clientstate.Key, file object.FileID, length uint64) error {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return nil
	}
	defer m.Files.Unlock(entry)
	endOffset := min(length, entry.HiddenTail.GetFlushEnd(client))
	if err := m.awaitQueuedWrites(entry, endOffset); err != nil {
		return err
	}
	return m.revealTail(entry, func() { entry.HiddenTail.RecordCommit(client, endOffset) })
}

// LimitSize implements nfsserver.Layouts. It waits for the pending holes below its result.
func (m *Manager) LimitSize(client clientstate.Key, file object.FileID, size uint64) uint64 {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return size
	}
	defer m.Files.Unlock(entry)
	size = entry.HiddenTail.LimitSize(client, size)
	m.awaitPendingHoles(entry, client, size)
	return size
}

// HasWrittenUpTo implements nfsserver.Layouts.
func (m *Manager) HasWrittenUpTo(client clientstate.Key, file object.FileID, size uint64) bool {
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return false
	}
	defer m.Files.Unlock(entry)
	if entry.Barrier.LastExtension == (flushbarrier.Extension{Client: client, Size: size}) {
		return true
	}
	endsAtSize := func(mirror flushbarrier.Mirror) bool { return mirror.WriteCount > 0 && mirror.AdmittedLength == size }
	grant := findLayoutGrant(entry, client)
	return grant != nil && entry.File.IsHeldBy(client) && slices.ContainsFunc(m.queryFlush(entry, grant), endsAtSize)
}

// trackPendingWrite adds write to entry.PendingWrites until the call of the function that it returns.
func trackPendingWrite(entry *filestate.Entry, write filestate.PendingWrite) (finish func()) {
	entry.PendingWrites = append(entry.PendingWrites, write)
	return func() {
		index := slices.Index(entry.PendingWrites, write)
		entry.PendingWrites = slices.Delete(entry.PendingWrites, index, index+1)
	}
}

// awaitQueuedWrites precedes a reply that makes the writes up to endOffset synced. It unlocks entry meanwhile.
func (m *Manager) awaitQueuedWrites(entry *filestate.Entry, endOffset uint64) error {
	tail := &entry.HiddenTail
	fillsHole := func(write filestate.PendingWrite) bool {
		return tail.HasHoleIn(write.Offset, min(write.EndOffset, endOffset))
	}
	wait := flushbarrier.HoleWait{EndOffset: endOffset}
	for !wait.IsOver(time.Now(), tail, slices.ContainsFunc(entry.PendingWrites, fillsHole)) {
		if !m.sleepUnlocked(entry, flushPollInterval) {
			return m.ctx.Err()
		}
	}
	if !wait.HasHoles() {
		return nil
	}
	m.startHoleTimeouts(entry, endOffset)
	return m.revealTail(entry, func() { tail.RevealPrefix(endOffset) })
}

// recordTailWrite precedes the update of the inode for a write through the metadata server.
func (m *Manager) recordTailWrite(entry *filestate.Entry, client clientstate.Key, offset, endOffset uint64, isUnstable bool) {
	if inode, err := m.Namespace.GetInode(entry.File.ID); err == nil {
		m.updateTail(entry, func() { entry.HiddenTail.RecordWrite(time.Now(), client, inode.Size, offset, endOffset, isUnstable) })
		if endOffset > inode.Size {
			entry.Barrier.LastExtension = flushbarrier.Extension{Client: client, Size: endOffset}
		}
		m.trackHoles(entry, client, inode.Size, offset, endOffset)
		m.startHoleTimeouts(entry, entry.HiddenTail.LimitSize(0, endOffset))
	}
}

// updateTail calls update, which changes entry.HiddenTail. A tail has a record exactly while it has holes.
func (m *Manager) updateTail(entry *filestate.Entry, update func()) {
	tail := &entry.HiddenTail
	hadHoles := tail.HasHoles()
	update()
	if tail.HasHoles() {
		var batch metastore.Batch
		records.SetValue(&batch, makeTailKey(entry.File.ID), tail)
		m.Leader.Submit(&batch)
	} else if hadHoles {
		records.Delete(m.Leader, makeTailKey(entry.File.ID))
		entry.WakeWaiters()
	}
	m.scheduleTailExpiry(entry)
}

// revealTail is updateTail for a change that no write accompanies. A new size needs a new change attribute.
func (m *Manager) revealTail(entry *filestate.Entry, update func()) error {
	hadHoles := entry.HiddenTail.HasHoles()
	m.updateTail(entry, update)
	if !hadHoles || entry.IsDeleted() {
		return nil
	}
	return m.recordUncommittedWrites(entry, 0, 0)
}

// scheduleTailExpiry also keeps entry in memory while its tail is active.
func (m *Manager) scheduleTailExpiry(entry *filestate.Entry) {
	tail := &entry.HiddenTail
	if !tail.IsActive() || entry.IsTailExpiryScheduled {
		return
	}
	entry.IsTailExpiryScheduled = true
	m.scheduleTask(entry, time.Until(tail.GetExpiryTime()), func() {
		entry.IsTailExpiryScheduled = false
		if time.Now().Before(tail.GetExpiryTime()) {
			m.scheduleTailExpiry(entry)
		} else if err := m.revealTail(entry, func() { *tail = flushbarrier.HiddenTail{} }); err != nil {
			m.Logger.Error("cannot reveal the tail of an unfinished flush", "file", entry.File.ID, "error", err)
		}
	})
}

func makeTailKey(file object.FileID) []byte {
	return records.MakeKey(records.PrefixHiddenTail, uint64(file))
}

// loadHiddenTails restores the tails of earlier terms.
func (m *Manager) loadHiddenTails() error {
	tailByFile := map[object.FileID]*flushbarrier.HiddenTail{}
	if err := records.ScanValues(m.Leader, records.MakeKey(records.PrefixHiddenTail), func(key []byte, tail *flushbarrier.HiddenTail) {
		tailByFile[object.FileID(records.GetKeyField(key, 0))] = tail
	}); err != nil {
		return err
	}
	for file, tail := range tailByFile {
		entry, err := m.Files.Lock(file)
		if errors.Is(err, syscall.ESTALE) {
			records.Delete(m.Leader, makeTailKey(file))
			continue
		} else if err != nil {
			return err
		}
		tail.RenewExpiry(time.Now())
		entry.HiddenTail = *tail
		m.scheduleTailExpiry(entry)
		m.Files.Unlock(entry)
	}
	return nil
}
