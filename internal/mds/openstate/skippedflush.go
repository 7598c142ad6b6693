package openstate

import (
	"maps"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// A process on a Linux host with layouts skips its flush if it exits during a state recovery, and tells no server.
// With the option sync, that leaves its stores to a shared mapping dirty until the periodic write-back.
// They change no size, so only a call that is ordered after the exit has to wait: a new open, a truncate
// by name, or a lock. Each dirty page references its open, so the end of that open ends the wait.

// DelayAccessAfterRecovery delays other clients until deadline on each file that client may have mapped, unless locks order its use.
// That holds if client has asked for a lock since its latest OPEN, or another client has the file open for writing too.
func (t *Table) DelayAccessAfterRecovery(client clientstate.Key, deadline time.Time) {
	index := t.findIndex(client)
	if index == nil {
		return
	}
	for id := range index.collectFiles() {
		t.visitHolder(client, id, func(f *file, h *holder) {
			isOther := func(other *holder, _ *open) bool { return other != h }
			if h.isMappable() && !h.usesLocks && f.collectAccess(isOther)&ShareWrite == 0 {
				t.delayAccess(f, client, deadline)
			}
		})
	}
}

// DelayAccessAfterUnlock is DelayAccessAfterRecovery for a file whose use locks order. It precedes an Unlock that may belong to such an exit.
func (t *Table) DelayAccessAfterUnlock(client clientstate.Key, id object.FileID, stateID nfs4.StateID, deadline time.Time) {
	t.visitHolder(client, id, func(f *file, _ *holder) {
		_, owner, _ := f.findLockOwner(client, stateID)
		if owner != nil && owner.open.isMappable && slices.ContainsFunc(owner.locks, func(lock rangelock.Lock) bool { return lock.IsExclusive }) {
			t.delayAccess(f, client, deadline)
		}
	})
}

func (t *Table) delayAccess(f *file, client clientstate.Key, deadline time.Time) {
	if inode, err := t.inodes.GetInode(f.id); err == nil && inode.Size == 0 && !t.observer.HasUnfinishedWrites(f.id) {
		return // An empty file has no page.
	}
	if f.writeBackDeadlines == nil {
		f.writeBackDeadlines = map[clientstate.Key]time.Time{}
	}
	f.writeBackDeadlines[client] = deadline
}

// hasSkippedFlush reports whether a host other than client may have skipped a flush of f.
func (f *file) hasSkippedFlush(client clientstate.Key) bool {
	maps.DeleteFunc(f.writeBackDeadlines, func(writer clientstate.Key, deadline time.Time) bool {
		h := f.holderByClient[writer]
		return h == nil || !h.isMappable() || time.Now().After(deadline)
	})
	for writer := range f.writeBackDeadlines {
		if writer != client {
			return true
		}
	}
	return false
}

func (h *holder) isMappable() bool {
	return slices.ContainsFunc(h.opens, func(o *open) bool { return o.isMappable })
}

// HasMappableOpen reports whether client may have a shared, writable mapping of a file.
func (t *Table) HasMappableOpen(client clientstate.Key, id object.FileID) (isMappable bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) { isMappable = h.isMappable() })
	return isMappable
}

// HasHandedOverLocks reports whether client has released all its locks of a file before endTime, and another client holds one now.
func (t *Table) HasHandedOverLocks(client clientstate.Key, id object.FileID, endTime time.Time) (hasHandedOver bool) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		hasUnlocked := h.usesLocks && h.countedLocks == 0 && !h.unlockTime.IsZero() && h.unlockTime.Before(endTime)
		hasHandedOver = hasUnlocked && slices.ContainsFunc(f.recorded, func(other *holder) bool { return other.countedLocks > 0 })
	})
	return hasHandedOver
}
