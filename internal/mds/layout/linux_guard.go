package layout

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// overlapError means that a write must first be compared with the bytes that a flushbarrier.Guard protects.
type overlapError struct{ overlap object.RangeSet }

func (*overlapError) Error() string { return "the write overlaps another client's changes" }

// GuardFile implements openstate.DataObserver.
func (m *Manager) GuardFile(file object.FileID, host, successor clientstate.Key, mustWait bool, deadline time.Time) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		m.marks.GuardFile(entry, host, successor, mustWait, deadline)
		if hasUnguardedGrant(entry) {
			m.StartTask(entry, func() { m.endUnguardedGrant(entry) })
		}
	})
}

// hasUnguardedGrant reports whether the holder of the write grant can change the file without the knowledge of a guard.
func hasUnguardedGrant(entry *filestate.Entry) bool {
	intent := entry.File.Intent
	layout := entry.Layouts[intent.Client]
	return layout != nil && layout.HasWrite && (entry.Barrier.IsBehindGuard(intent.Client) || intent.SavesWithoutCommit && entry.Barrier.NeedsWriteRanges(intent.Client))
}

func (m *Manager) endUnguardedGrant(entry *filestate.Entry) {
	entry.ChangeCount++
	for isRunning := true; isRunning && hasUnguardedGrant(entry); isRunning = m.SleepUnlocked(entry, flushPollInterval) {
		if intent := entry.File.Intent; intent.SavesWithoutCommit {
			m.recordContention(entry)
			m.deferRecall(entry)
		} else {
			m.startRecall(entry, intent.Client, entry.Layouts[intent.Client])
		}
	}
	entry.ChangeCount--
}

// RecordLockGrant implements openstate.DataObserver.
func (m *Manager) RecordLockGrant(client clientstate.Key, file object.FileID, isExclusive bool) {
	m.paddedWrites.Delete(layoutKey{client: client, file: file})
	entry := m.Files.LockIfActive(file)
	if entry == nil {
		return
	}
	defer m.Files.Unlock(entry)
	m.marks.RemoveGuard(entry, client) // Linux flushes the file before it asks for a lock.
	if isExclusive {
		m.marks.AdmitWriter(entry, client)
	}
}

// mayHideKilledWrite reports whether a process of client can have been killed in a write that waited for the current LAYOUTRETURN.
func (m *Manager) mayHideKilledWrite(entry *filestate.Entry, client clientstate.Key) bool {
	return entry.Barrier.Marks[client] != nil && m.marks.HasSyncMounts(client)
}

// isBehindGuard reports whether a change by client must wait. The truncate of an empty file need not, because that is how a shell opens a lock file.
func (m *Manager) isBehindGuard(entry *filestate.Entry, client, waiter clientstate.Key) bool {
	if !entry.Barrier.IsBehindGuard(client) {
		return false
	}
	inode, err := m.Namespace.GetInode(entry.File.ID)
	return waiter != recovery.AttributeWaiter || err != nil || inode.Size > 0 || entry.File.MayHaveUncommittedWrites()
}

// admitAppend ends the wait of client for a guard if its write at offset follows the file's content.
// The first write of an empty file is no sign of an appender.
func (m *Manager) admitAppend(entry *filestate.Entry, client clientstate.Key, offset uint64) {
	if !entry.Barrier.IsBehindGuard(client) {
		return
	}
	if inode, err := m.Namespace.GetInode(entry.File.ID); err == nil && inode.Size > 0 && offset >= inode.Size {
		m.marks.AdmitWriter(entry, client)
	}
}

// writeUnlessLate is writeOnce, but returns NFS4ERR_IO for a write that would undo what a guard protects. Linux then discards its pages.
func (m *Manager) writeUnlessLate(ctx context.Context, entry *filestate.Entry, client clientstate.Key, offset uint64, data []byte, isUnstable bool) error {
	m.admitAppend(entry, client, offset)
	var verified object.RangeSet
	for {
		err := m.writeOnce(ctx, entry, client, offset, data, isUnstable, verified)
		conflict, isConflict := errors.AsType[*overlapError](err)
		if !isConflict {
			return err
		}
		if err := m.runUnlocked(entry, func() error { return m.verifyOverlap(ctx, client, entry.File.ID, offset, data, conflict.overlap) }); err != nil {
			return err
		}
		verified = conflict.overlap
	}
}

func (m *Manager) verifyOverlap(ctx context.Context, client clientstate.Key, file object.FileID, offset uint64, data []byte, overlap object.RangeSet) error {
	stored, _, err := m.Read(ctx, client, file, offset, make([]byte, len(data)))
	if err != nil {
		return err
	}
	inode, err := m.Namespace.GetInode(file)
	if err == nil && (offset > inode.Size || flushbarrier.UndoesChanges(overlap, offset, data, stored)) {
		m.Logger.Warn("refused a write of a Linux host that would undo a later change", "file", file, "client", client, "offset", offset, "length", len(data))
		return nfs4.ErrIO
	}
	return err
}
