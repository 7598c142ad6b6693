package openstate

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// HeldLock describes a lock for operators.
type HeldLock struct {
	rangelock.Lock
	File   object.FileID
	Client clientstate.Key
	UID    uint32
	// WaiterCount is the number of blocking requests of other owners that conflict with the lock.
	WaiterCount int
}

// CountLocks returns the number of ranges that client has locked.
func (t *Table) CountLocks(client clientstate.Key) int {
	if index := t.findIndex(client); index != nil {
		return int(index.lockCount.Load())
	}
	return 0
}

// ListLocks returns up to limit locks, first those of the files with the most waiters.
func (t *Table) ListLocks(limit int) (locks []HeldLock) {
	for _, id := range t.listLockedFiles() {
		f := t.lockFile(id)
		locks = f.appendLocks(locks, limit)
		t.unlockFile(f)
		if len(locks) == limit {
			break
		}
	}
	return locks
}

// listLockedFiles visits only the files of clients that have a lock.
func (t *Table) listLockedFiles() (files []object.FileID) {
	waiterCountByFile := map[object.FileID]int{}
	for _, value := range t.indexByClient.Range {
		index := value.(*clientIndex)
		if index.lockCount.Load() == 0 {
			continue
		}
		for id := range index.collectFiles() {
			f := t.lockFile(id)
			if _, isListed := waiterCountByFile[id]; !isListed && len(f.recorded) > 0 {
				waiterCountByFile[id] = len(f.waiters)
				files = append(files, id)
			}
			t.unlockFile(f)
		}
	}
	slices.SortFunc(files, func(a, b object.FileID) int {
		return cmp.Or(cmp.Compare(waiterCountByFile[b], waiterCountByFile[a]), cmp.Compare(a, b))
	})
	return files
}

func (f *file) appendLocks(locks []HeldLock, limit int) []HeldLock {
	for _, h := range f.recorded {
		for _, owner := range h.lockOwners {
			for _, lock := range owner.locks[:min(len(owner.locks), limit-len(locks))] {
				held := HeldLock{Lock: lock, File: f.id, Client: h.client, UID: owner.open.uid}
				for _, waiter := range f.waiters {
					if waiter.lock.ConflictsWith(lock) && (waiter.client != h.client || waiter.owner != owner.name) {
						held.WaiterCount++
					}
				}
				locks = append(locks, held)
			}
		}
	}
	return locks
}

// FindOpener returns the user of the open of client that has stateID. For any other
// stateID it selects the oldest open for writing, or else the oldest open.
func (t *Table) FindOpener(client clientstate.Key, id object.FileID, stateID nfs4.StateID) (uid uint32, found bool) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	h := f.holderByClient[client]
	if h == nil || len(h.opens) == 0 {
		return 0, false
	}
	index := slices.IndexFunc(h.opens, func(o *open) bool { return o.stateID.Other == stateID.Other })
	if index < 0 {
		index = slices.IndexFunc(h.opens, func(o *open) bool { return o.access&ShareWrite != 0 })
	}
	return h.opens[max(0, index)].uid, true
}

// IsOpenBesideOtherLock reports whether client has a file open, and holds a lock of another file.
func (t *Table) IsOpenBesideOtherLock(client clientstate.Key, id object.FileID) (isBeside bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) { isBeside = len(h.opens) > 0 && t.CountLocks(client) > h.countedLocks })
	return isBeside
}
