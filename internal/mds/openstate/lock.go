package openstate

import (
	"fmt"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// lockOwner holds the locks of one lock-owner in one file.
type lockOwner struct {
	stateID nfs4.StateID
	name    string
	// open is the open that the owner presented last. Closing it releases the locks.
	open  *open
	locks rangelock.Set
	// releaseCount counts the unlocks that have left no lock.
	releaseCount uint64
}

// LockRequest describes a LOCK. Locks are advisory, and any open permits both
// types, as flock(2) does.
type LockRequest struct {
	Client clientstate.Key
	File   object.FileID
	Lock   rangelock.Lock
	// StateID is an open stateid if IsNewOwner, and otherwise a lock stateid.
	StateID    nfs4.StateID
	IsNewOwner bool
	// Owner names the lock-owner if IsNewOwner.
	Owner     string
	IsReclaim bool
	// LateReclaimer is the client's identity in a reclaim outside its grace period, and otherwise zero.
	LateReclaimer clientstate.Identity
	// RepeatsDowngrade means that the client reclaims the write lock of an unanswered
	// downgrade, and then repeats that request, as Linux does.
	RepeatsDowngrade bool
	// IsBlocking means that the client repeats a denied request, which then keeps its position in a queue.
	IsBlocking bool
	// NeedsCurrentSize means that the client uses its cached size after the grant. Lock may then return an *UnconfirmedSizeError.
	NeedsCurrentSize bool
	// Barriers is valid with NeedsCurrentSize.
	Barriers sizerefresh.Barriers
	// ConfirmedSize is nil, or the size that the client is known to have after that error.
	ConfirmedSize *sizerefresh.Version
}

// ConflictError describes the lock that denies a request.
type ConflictError struct {
	Client clientstate.Key
	Owner  string
	Lock   rangelock.Lock
}

func (e *ConflictError) Error() string {
	return fmt.Sprintf("bytes %d to %d are locked by owner %q of client %d", e.Lock.First, e.Lock.Last, e.Owner, e.Client)
}

// Lock takes a lock, which replaces the owner's other locks in its range, and
// returns the lock stateid. It never waits: a conflict is a *ConflictError.
func (t *Table) Lock(request LockRequest) (nfs4.StateID, error) {
	f := t.lockFile(request.File)
	defer t.unlockFile(f)
	h, owner, parent, err := f.resolveLockOwner(request)
	if err != nil {
		return nfs4.StateID{}, err
	}
	if request.LateReclaimer != 0 && !isLockCovered(f.expiredLocks[request.LateReclaimer], request.Lock) {
		return nfs4.StateID{}, nfs4.ErrReclaimConflict
	}
	granted := rangelock.Set{request.Lock}
	h.usesLocks = true
	err = t.admitLockWithSize(f, request, owner.name, parent)
	defer t.notifyWaiters(f)
	isAdmitted := err == nil
	if !isAdmitted && request.IsReclaim {
		granted, err = f.reduceReclaim(h, request, owner.name)
	}
	if err != nil {
		return nfs4.StateID{}, err
	}
	locks := owner.locks.ReplaceRange(request.Lock.Range, granted...)
	var recordedCount int
	if h.unreclaimed != nil {
		recordedCount = len(h.unreclaimed.locks)
	}
	if t.exceedsLockLimit(h, owner, locks) || (isAdmitted && h.unreclaimed != nil && !h.unreclaimed.coverLock(request.Lock)) {
		return nfs4.StateID{}, nfs4.ErrNoSpc
	}
	if owner.open == nil {
		if owner.stateID, err = t.allocateStateID(request.Client, f.id, kindLock); err != nil {
			return nfs4.StateID{}, err
		}
		h.lockOwners = append(h.lockOwners, owner)
	}
	t.revokeExpiredLocks(f, request.Lock, request.LateReclaimer)
	owner.open, owner.locks = parent, locks
	if !request.IsReclaim {
		t.recordLockGrant(f, request.Client, request.Lock.IsExclusive)
	}
	if h.unreclaimed != nil && len(h.unreclaimed.locks) == recordedCount {
		t.updateLockCount(h) // The record stays that of the previous term.
	} else {
		t.saveRecord(f, h)
	}
	return advanceSequence(&owner.stateID), nil
}

// reduceReclaim returns the recorded locks of h in the range of a conflicting reclaim, if they cover it.
// Every granted lock is recorded before its reply, so a weaker one results from the client's own downgrade.
func (f *file) reduceReclaim(h *holder, request LockRequest, ownerName string) (granted rangelock.Set, err error) {
	if !request.RepeatsDowngrade || h.unreclaimed == nil {
		return nil, nfs4.ErrReclaimConflict
	}
	uncovered := rangelock.Set{request.Lock}
	for _, lock := range h.unreclaimed.locks {
		if !lock.Overlaps(request.Lock.Range) {
			continue
		}
		lock.First, lock.Last = max(lock.First, request.Lock.First), min(lock.Last, request.Lock.Last)
		lock.IsExclusive = lock.IsExclusive && request.Lock.IsExclusive
		if f.checkLock(request.Client, ownerName, lock) != nil {
			return nil, nfs4.ErrReclaimConflict
		}
		granted, uncovered = granted.ReplaceRange(lock.Range, lock), uncovered.ReplaceRange(lock.Range)
	}
	if len(uncovered) > 0 {
		return nil, nfs4.ErrReclaimConflict
	}
	return granted, nil
}

// resolveLockOwner returns the owner and the open of request. An owner that h
// does not list yet has no open.
func (f *file) resolveLockOwner(request LockRequest) (*holder, *lockOwner, *open, error) {
	if !request.IsNewOwner {
		h, owner, err := f.findLockOwner(request.Client, request.StateID)
		if err != nil {
			return nil, nil, nil, err
		}
		return h, owner, owner.open, nil
	}
	h, parent, err := f.findOpen(request.Client, request.StateID)
	if err != nil {
		return nil, nil, nil, err
	}
	for _, owner := range h.lockOwners {
		if owner.name == request.Owner {
			return h, owner, parent, nil
		}
	}
	return h, &lockOwner{name: request.Owner}, parent, nil
}

// exceedsLockLimit reports whether h or its client would have too many locks if owner had locks.
func (t *Table) exceedsLockLimit(h *holder, owner *lockOwner, locks rangelock.Set) bool {
	growth := len(locks) - len(owner.locks)
	return growth > 0 &&
		(h.countLocks()+growth > MaxLockCount || t.ensureIndex(h.client).lockCount.Load()+int64(growth) > MaxClientLockCount)
}

func (h *holder) countLocks() (lockCount int) {
	for _, owner := range h.lockOwners {
		lockCount += len(owner.locks)
	}
	return lockCount
}

// updateLockCount must follow every change of the locks of h.
func (t *Table) updateLockCount(h *holder) {
	lockCount := h.countLocks()
	if lockCount == h.countedLocks {
		return
	}
	if index := t.findIndex(h.client); index != nil {
		index.lockCount.Add(int64(lockCount - h.countedLocks))
	}
	h.countedLocks = lockCount
}

// TestLock returns the error that a lock by owner would get now. The caller may take a success
// for the death of the previous holder, so it ends the conflicting expired locks as a grant does.
func (t *Table) TestLock(client clientstate.Key, id object.FileID, owner string, lock rangelock.Lock) error {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	err := f.checkLock(client, owner, lock)
	if err == nil {
		t.revokeExpiredLocks(f, lock, 0)
	}
	return err
}

// checkLock returns a *ConflictError if a held or reserved lock conflicts with lock, and
// otherwise NFS4ERR_GRACE if another client's unreclaimed lock does.
func (f *file) checkLock(client clientstate.Key, ownerName string, lock rangelock.Lock) error {
	err := f.checkReservations(client, ownerName, lock)
	for _, h := range f.recorded {
		for _, owner := range h.lockOwners {
			if h.client == client && owner.name == ownerName {
				continue
			}
			if index := slices.IndexFunc(owner.locks, lock.ConflictsWith); index >= 0 {
				return &ConflictError{Client: h.client, Owner: owner.name, Lock: owner.locks[index]}
			}
		}
		if h.client != client && h.unreclaimed != nil && slices.ContainsFunc(h.unreclaimed.locks, lock.ConflictsWith) {
			err = nfs4.ErrGrace
		}
	}
	return err
}

// Unlock releases the locks of a lock stateid in byteRange, and returns the new stateid.
func (t *Table) Unlock(client clientstate.Key, id object.FileID, stateID nfs4.StateID, byteRange rangelock.Range) (nfs4.StateID, error) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	h, owner, err := f.findLockOwner(client, stateID)
	if err != nil {
		return nfs4.StateID{}, err
	}
	locks := owner.locks.ReplaceRange(byteRange)
	if t.exceedsLockLimit(h, owner, locks) {
		return nfs4.StateID{}, nfs4.ErrNoSpc
	}
	owner.locks, h.unlockTime = locks, time.Now()
	if len(locks) == 0 {
		owner.releaseCount++
	}
	t.saveRecord(f, h)
	return advanceSequence(&owner.stateID), nil
}
