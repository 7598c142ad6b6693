package openstate

import (
	"maps"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// An expired lock is one that a client held when its lease or grace period ended. It denies no request.
// A client that returns cannot tell its expiry from a restart of the server, and so reclaims its locks. Such a
// late reclaim is safe while no conflicting lock has been granted (RFC 8881 section 8.4.2.1).
//
// Invariant: while file.expiredLocks has an entry, no other client has been granted a lock that conflicts with it,
// or been told that it could have one. The deletion of the entry's record precedes that reply in the log, so this holds
// across restarts. An entry lasts at most as long as an expiredClient with its identity.

// makeExpiredLockKey has the identity in place of a client's key. A release without expired locks deletes such a record.
func makeExpiredLockKey(identity clientstate.Identity, id object.FileID) []byte {
	return makeRecordKey(clientstate.Key(identity), id)
}

// retainLocks copies the locks of client in a file to its expired locks. The client must still hold them, or be entitled to reclaim them.
func (t *Table) retainLocks(client clientstate.Key, identity clientstate.Identity, id object.FileID) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		// After an interrupted late reclaim, the existing entry covers the reclaimed locks and the remaining ones.
		isNew := func(lock rangelock.Lock) bool { return !isLockCovered(f.expiredLocks[identity], lock) }
		if held := h.buildRecord(); held != nil && slices.ContainsFunc(held.locks, isNew) {
			t.setExpiredLocks(f, identity, slices.Clone(held.locks))
			records.Set(t.leader, makeExpiredLockKey(identity, id), &record{locks: held.locks})
		}
	})
}

func (t *Table) setExpiredLocks(f *file, identity clientstate.Identity, locks []rangelock.Lock) {
	if f.expiredLocks == nil {
		f.expiredLocks = map[clientstate.Identity][]rangelock.Lock{}
	}
	f.expiredLocks[identity] = locks
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	if t.expired.lockedFilesByIdentity[identity] == nil {
		t.expired.lockedFilesByIdentity[identity] = map[object.FileID]struct{}{}
	}
	t.expired.lockedFilesByIdentity[identity][f.id] = struct{}{}
}

// isLockCovered reports whether each byte of lock is in one of locks that is at least as strong.
func isLockCovered(locks []rangelock.Lock, lock rangelock.Lock) bool {
	uncovered := rangelock.Set{lock}
	for _, held := range locks {
		if held.Overlaps(lock.Range) && (held.IsExclusive || !lock.IsExclusive) {
			uncovered = uncovered.ReplaceRange(held.Range)
		}
	}
	return len(uncovered) == 0
}

// revokeExpiredLocks precedes the grant of lock. A client with a conflicting expired lock loses all of them in f.
// reclaimer is exempt, and may be zero.
func (t *Table) revokeExpiredLocks(f *file, lock rangelock.Lock, reclaimer clientstate.Identity) {
	for identity, locks := range f.expiredLocks {
		if identity != reclaimer && slices.ContainsFunc(locks, lock.ConflictsWith) {
			t.deleteExpiredLocks(f, identity)
		}
	}
}

func (t *Table) deleteExpiredLocks(f *file, identity clientstate.Identity) {
	delete(f.expiredLocks, identity)
	records.Delete(t.leader, makeExpiredLockKey(identity, f.id))
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	files := t.expired.lockedFilesByIdentity[identity]
	if delete(files, f.id); len(files) == 0 {
		delete(t.expired.lockedFilesByIdentity, identity)
	}
}

// DiscardExpiredLocks follows the RECLAIM_COMPLETE of the client with identity, or the end of its expired opens.
func (t *Table) DiscardExpiredLocks(identity clientstate.Identity) {
	t.expired.mutex.Lock()
	files := maps.Clone(t.expired.lockedFilesByIdentity[identity])
	t.expired.mutex.Unlock()
	for id := range files {
		f := t.lockFile(id)
		t.deleteExpiredLocks(f, identity)
		t.unlockFile(f)
	}
}

// CheckLateReclaim returns nil if the client with identity has expired locks in a file. Its other files
// get NFS4ERR_RECLAIM_BAD, because Linux abandons all its remaining reclaims after one NFS4ERR_NO_GRACE.
func (t *Table) CheckLateReclaim(identity clientstate.Identity, id object.FileID) error {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	switch {
	case f.expiredLocks[identity] != nil:
		return nil
	case t.expired.lockedFilesByIdentity[identity] != nil:
		return nfs4.ErrReclaimBad
	}
	return nfs4.ErrNoGrace
}
