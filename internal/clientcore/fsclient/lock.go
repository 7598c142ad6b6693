package fsclient

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/clientcore/nfs4client"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// lockOwner holds the locks of one owner on one file.
type lockOwner struct {
	// file is the open that the owner last locked through. Closing it releases the locks.
	file *File
	// stateID has sequence 0, which stands for the current one.
	stateID nfs4.StateID
	ranges  rangelock.Set
	// rangesByFile divides ranges by the open that each byte was last locked through. It is replaced, never modified.
	rangesByFile map[*File]rangelock.Set
	// isClosePending means that UnlockAndClose has left the release of the locks to the close of file.
	isClosePending bool
}

func (o *lockOwner) removeRange(removed rangelock.Range) {
	remainingByFile := make(map[*File]rangelock.Set)
	for file, ranges := range o.rangesByFile {
		if remaining := ranges.ReplaceRange(removed); len(remaining) > 0 && !file.isClosed {
			remainingByFile[file] = remaining
		}
	}
	o.ranges, o.rangesByFile = o.ranges.ReplaceRange(removed), remainingByFile
}

// addLock records a lock that was taken through o.file.
func (o *lockOwner) addLock(locked rangelock.Lock) {
	o.removeRange(locked.Range)
	o.ranges = o.ranges.ReplaceRange(locked.Range, locked)
	o.rangesByFile[o.file] = o.rangesByFile[o.file].ReplaceRange(locked.Range, rangelock.Lock{Range: locked.Range})
}

// lockState holds a file's locks. Requests that change them run one at a time.
type lockState struct {
	ownerByID map[uint64]*lockOwner
	queue     lockQueue
	// weaken, if not nil, applies the unlock in progress to its owner's ranges.
	weaken func()
	// downgrade, if not nil, is the request in progress for a read lock of an owner that has locks.
	downgrade *pendingDowngrade
	// rebindingFile, if not nil, is the open of a lock request in progress whose owner last locked through another open.
	// Its CLOSE must wait, because it would release that owner's locks before a canceled request is undone.
	rebindingFile *File
}

// pendingDowngrade can still be denied, so a reclaim asks for the owner's write locks first. Only
// a conflict shows that the server has executed it, and has given another client a read lock since.
type pendingDowngrade struct {
	owner       *lockOwner
	locked      rangelock.Lock
	wasExecuted bool
}

// applyPendingRelease gives up what the request in progress may already have
// released. Reclaiming that could conflict with the lock of the next holder.
func (l *lockState) applyPendingRelease() {
	if l.weaken != nil {
		l.weaken()
		l.weaken = nil
	}
	maps.DeleteFunc(l.ownerByID, func(_ uint64, owner *lockOwner) bool { return len(owner.ranges) == 0 })
}

// applyExecutedCloses gives up the locks of each unanswered CLOSE that a later, conflicting
// lock of this client shows to be executed. Their reclaim could defeat that of the later lock.
func (l *lockState) applyExecutedCloses() {
	for _, owner := range l.ownerByID {
		if owner.file.wasCloseSent && l.hasConflict(owner) {
			l.removeOwnersOf(owner.file)
		}
	}
}

func (l *lockState) hasConflict(owner *lockOwner) bool {
	conflictsWithOwner := func(locked rangelock.Lock) bool { return slices.ContainsFunc(owner.ranges, locked.ConflictsWith) }
	for _, other := range l.ownerByID {
		if other != owner && slices.ContainsFunc(other.ranges, conflictsWithOwner) {
			return true
		}
	}
	return false
}

func (l *lockState) isHeldThrough(file *File) bool {
	for _, owner := range l.ownerByID {
		if owner.file == file {
			return true
		}
	}
	return false
}

func (l *lockState) removeOwnersOf(file *File) {
	maps.DeleteFunc(l.ownerByID, func(_ uint64, owner *lockOwner) bool { return owner.file == file })
}

func encodeLockOwner(clientID nfs4.ClientID, ownerID uint64) nfs4.StateOwner {
	return nfs4.StateOwner{ClientID: clientID, Owner: strconv.FormatUint(ownerID, 16)}
}

// newLockArgs requires state.mutex.
func (f *File) newLockArgs(clientID nfs4.ClientID, ownerID uint64, locked rangelock.Lock) *nfs4.LockArgs {
	return &nfs4.LockArgs{
		Type: getLockType(locked).toWire(), Offset: locked.First, Length: locked.GetLength(),
		IsNewOwner: true, StateID: f.stateID, Owner: encodeLockOwner(clientID, ownerID),
	}
}

// TestLock returns a lock that would conflict with lock. Its Owner is not set.
func (f *File) TestLock(ctx context.Context, lock Lock) (conflict Lock, hasConflict bool, err error) {
	if err := f.lockAndCheckAccess(nfs4.ShareAccessBoth); err != nil {
		return Lock{}, false, f.wrapError("lock", err)
	}
	var result nfs4.LockTestResult
	err = f.state.client.session.Call(ctx, nfs4client.Request{Credential: f.credential, Build: func(compound *nfs4client.Compound) {
		compound.Add(&f.state.putFH, nil)
		compound.Add(&nfs4.LockTestArgs{
			Type: lock.Type.toWire(), Offset: lock.Offset, Length: lock.toRangeLock().GetLength(),
			Owner: encodeLockOwner(compound.ClientID, lock.Owner),
		}, &result)
	}})
	if !errors.Is(err, nfs4.ErrDenied) {
		return Lock{}, false, f.wrapError("lock", translateError(err))
	}
	conflict.Offset = result.Denied.Offset
	if result.Denied.Length != math.MaxUint64 {
		conflict.Length = result.Denied.Length
	}
	if result.Denied.Type == nfs4.LockWrite || result.Denied.Type == nfs4.LockWriteBlocking {
		conflict.Type = WriteLock
	}
	return conflict, true, nil
}

// TryLock takes a lock, or fails with EAGAIN. Reads after it see every write that
// was saved before it.
func (f *File) TryLock(ctx context.Context, lock Lock) error {
	return f.wrapError("lock", f.acquireLock(ctx, lock, false))
}

// Lock is like TryLock, but waits until the lock is free. The waiters of all clients are served
// in the order of their arrival. It detects no deadlocks.
func (f *File) Lock(ctx context.Context, lock Lock) error {
	return f.wrapError("lock", f.acquireLock(ctx, lock, true))
}

func (f *File) acquireLock(ctx context.Context, lock Lock, isBlocking bool) error {
	request := func(lock Lock) error {
		if err := f.checkDowngrade(lock); err != nil {
			return err
		}
		return f.requestLock(lock, isBlocking)
	}
	call, endCall := f.state.beginLockCall(lock.Owner, false)
	defer endCall()
	for attempt := 0; ; attempt++ {
		attemptTime := time.Now()
		err := f.changeLocks(ctx, call, lock, request, f.undoLock)
		// GRACE means that a conflicting lock may still be reclaimed.
		isConflict := errors.Is(err, nfs4.ErrDenied) || errors.Is(err, nfs4.ErrGrace)
		switch {
		case errors.Is(err, nfs4.ErrDelay):
			err = nfs4client.WaitBeforeRetry(ctx, attempt)
		case isConflict && isBlocking:
			err = call.awaitNotification(ctx, time.Since(attemptTime))
		default:
			return translateError(err)
		}
		if err != nil {
			return err
		}
	}
}

// Unlock saves the unsaved writes, and releases the owner's locks in the range.
// It ignores lock.Type. If writes were discarded, it releases the locks and returns that error.
func (f *File) Unlock(ctx context.Context, lock Lock) error {
	call, endCall := f.state.beginLockCall(lock.Owner, true)
	defer endCall()
	return f.wrapError("unlock", translateError(f.changeLocks(ctx, call, lock, func(lock Lock) error {
		writeErr := f.getLockedWriteError(lock)
		return cmp.Or(f.requestUnlock(lock), writeErr)
	}, nil)))
}

// IsLocked reports whether lock.Owner holds any byte of the range of lock. It sends no request.
func (f *File) IsLocked(lock Lock) bool {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	return f.state.isLocked(lock)
}

// HoldsLocks reports whether an owner holds a byte that it last locked through this File. It sends no request.
func (f *File) HoldsLocks() bool {
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	for _, owner := range f.state.locks.ownerByID {
		if len(owner.rangesByFile[f]) > 0 {
			return true
		}
	}
	return false
}

// UnlockAndClose is like Close, but also releases the bytes that were last locked
// through this File by an owner that has since locked others through another File.
func (f *File) UnlockAndClose() (err error) {
	for _, ownerID := range f.beginLockRelease() {
		call, endCall := f.state.beginLockCall(ownerID, true)
		err = cmp.Or(err, f.changeLocks(context.Background(), call, Lock{Owner: ownerID}, f.unlockOwnRanges, nil))
		endCall()
	}
	return cmp.Or(f.Close(), f.wrapError("unlock", translateError(err)))
}

// beginLockRelease returns the owners with locks through f that are bound to another open, or that a call in
// progress may bind to one. For the other owners of f, it makes later lock calls wait for the close.
func (f *File) beginLockRelease() (ownerIDs []uint64) {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ownerID, owner := range s.locks.ownerByID {
		if len(owner.rangesByFile[f]) == 0 {
			continue
		}
		ownerName := encodeLockOwner(0, ownerID).Owner
		if owner.file != f || slices.ContainsFunc(s.locks.queue.calls, func(call *lockCall) bool { return call.owner == ownerName }) {
			ownerIDs = append(ownerIDs, ownerID)
		} else {
			owner.isClosePending = true
		}
	}
	return ownerIDs
}

// unlockOwnRanges releases the bytes that lock.Owner last locked through f.
func (f *File) unlockOwnRanges(lock Lock) (err error) {
	for _, held := range f.state.copyLockOwner(lock.Owner).rangesByFile[f] {
		err = cmp.Or(err, f.requestUnlock(newLock(lock.Owner, held)))
	}
	return err
}

// copyLockOwner returns the zero value for an owner without locks. It must be called without the mutex.
func (s *fileState) copyLockOwner(ownerID uint64) lockOwner {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if owner := s.locks.ownerByID[ownerID]; owner != nil {
		return *owner
	}
	return lockOwner{}
}

// getLockedWriteError returns the error of the discarded writes that the owner's locks in the
// range may have protected. Under a write lock, they can be those of another File.
func (f *File) getLockedWriteError(lock Lock) error {
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isLocked(lock) || !f.isWritable() && !s.isWriteLocked(lock) {
		return nil
	}
	return cmp.Or(f.writeErr, s.locks.ownerByID[lock.Owner].file.writeErr)
}

// changeLocks runs request exclusively. Once begun, request completes even if ctx
// ends, so that the client's record of its locks stays equal to the server's. If it
// then succeeds, undo, which may be nil, receives the owner's earlier state.
func (f *File) changeLocks(ctx context.Context, call *lockCall, lock Lock, request func(Lock) error, undo func(Lock, lockOwner) error) error {
	if lock.Offset == math.MaxUint64 {
		return syscall.EINVAL
	}
	s := f.state
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// Only a CLOSE ends the lock state that the server binds to this open.
	f.origin = openOrigin{}
	// The next holder must see the writes made under a lock that is released or downgraded.
	if s.isLocked(lock) {
		err := s.saveAndWait(ctx)
		if err == nil && s.remindedChange.Load() != 0 {
			s.mutex.Unlock()
			err = s.awaitPushes(ctx)
			s.mutex.Lock()
		}
		if err != nil {
			return err
		}
	}
	// A LOCK before the CLOSE of the owner's other open would bind the locks of that open to f.
	if !call.isUnlock {
		if err := s.waitUntil(ctx, func() bool {
			owner := s.locks.ownerByID[lock.Owner]
			return owner == nil || owner.file == f || !owner.isClosePending && !owner.file.isClosing
		}); err != nil {
			return err
		}
	}
	if err := s.awaitAdmission(ctx, call); err != nil {
		return err
	}
	var earlier lockOwner
	if owner := s.locks.ownerByID[lock.Owner]; owner != nil {
		if earlier = *owner; owner.file != f && !call.isUnlock {
			s.locks.rebindingFile = f
		}
	}
	var isFinished, isAbandoned bool
	var requestErr error
	go func() {
		err := request(lock)
		s.mutex.Lock()
		defer s.advanceAndUnlock()
		if isAbandoned && err == nil && undo != nil {
			// Nobody knows of this lock, so nobody would release it.
			s.mutex.Unlock()
			err = undo(lock, earlier)
			s.mutex.Lock()
		}
		requestErr, isFinished, s.locks.rebindingFile = err, true, nil
		s.locks.queue.admitNext()
	}()
	if err := s.waitUntil(ctx, func() bool { return isFinished }); err != nil && !isFinished {
		isAbandoned = true
		return err
	}
	return requestErr
}

// undoLock gives up what lock has added to the earlier ranges of its owner, and binds the owner
// to its earlier open. A downgrade stays, because another owner may already share the range.
func (f *File) undoLock(lock Lock, earlier lockOwner) (err error) {
	locked := lock.toRangeLock()
	added := rangelock.Set{locked}
	for _, held := range earlier.ranges {
		added = added.ReplaceRange(held.Range)
		if held.Overlaps(locked.Range) && !held.IsExclusive && locked.IsExclusive {
			err = errors.Join(err, earlier.file.restoreLock(newLock(lock.Owner, held)))
		}
	}
	for _, part := range added {
		err = errors.Join(err, f.requestUnlock(newLock(lock.Owner, part)))
	}
	if earlier.file == nil {
		return err
	}
	return errors.Join(err, f.restoreBinding(lock.Owner, earlier))
}

// restoreBinding binds an owner to earlier.file again, after a canceled request has bound it to f.
func (f *File) restoreBinding(ownerID uint64, earlier lockOwner) (err error) {
	s := f.state
	if current := s.copyLockOwner(ownerID); len(current.ranges) > 0 && current.file != earlier.file {
		// The server binds an owner to the open of its latest LOCK, even if that changes no range.
		err = earlier.file.restoreLock(newLock(ownerID, current.ranges[0]))
	}
	s.mutex.Lock()
	owner := s.locks.ownerByID[ownerID]
	if owner != nil {
		owner.rangesByFile = earlier.rangesByFile
	}
	// Without the canceled request, the close of earlier.file would have released the locks.
	mustRelease := owner != nil && owner.file != earlier.file && earlier.file.isClosing
	if mustRelease {
		err = s.saveAndWait(s.client.lifetime)
	}
	s.mutex.Unlock()
	if mustRelease && err == nil {
		return f.requestUnlock(Lock{Owner: ownerID})
	}
	return err
}

// restoreLock requests a lock on bytes that its owner already holds.
func (f *File) restoreLock(lock Lock) error {
	for attempt := 0; ; attempt++ {
		if err := f.requestLock(lock, false); !errors.Is(err, nfs4.ErrDelay) && !errors.Is(err, nfs4.ErrGrace) {
			return err
		}
		if err := nfs4client.WaitBeforeRetry(f.state.client.lifetime, attempt); err != nil {
			return err
		}
	}
}

// isLocked reports whether the owner of lock holds any byte of its range.
func (s *fileState) isLocked(lock Lock) bool {
	owner := s.locks.ownerByID[lock.Owner]
	return owner != nil && owner.ranges.Overlaps(lock.toRangeLock().Range)
}

// isWriteLocked is isLocked for write locks.
func (s *fileState) isWriteLocked(lock Lock) bool {
	owner := s.locks.ownerByID[lock.Owner]
	return owner != nil && slices.ContainsFunc(owner.ranges, func(held rangelock.Lock) bool {
		return held.IsExclusive && held.Overlaps(lock.toRangeLock().Range)
	})
}

// checkDowngrade refuses to let readers in after the writes under a write lock were discarded.
func (f *File) checkDowngrade(lock Lock) error {
	f.state.mutex.Lock()
	isDowngrade := lock.Type == ReadLock && f.state.isWriteLocked(lock)
	f.state.mutex.Unlock()
	if !isDowngrade {
		return nil
	}
	return f.getLockedWriteError(lock)
}

func (f *File) requestLock(lock Lock, isBlocking bool) error {
	s := f.state
	locked := lock.toRangeLock()
	if err := f.lockAndCheckAccess(nfs4.ShareAccessBoth); err != nil {
		return err
	}
	var result nfs4.LockResult
	var attributes nfs4.GetAttrResult
	var isLocked bool
	var ownerAtSend *lockOwner
	err := s.client.session.Send(s.client.lifetime, nfs4client.Request{
		Credential: f.credential,
		Build: func(compound *nfs4client.Compound) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			compound.Add(&s.putFH, nil)
			args := f.newLockArgs(compound.ClientID, lock.Owner, locked)
			if isBlocking {
				args.Type = lock.Type.toBlockingWire()
			}
			compound.Add(args, &result)
			compound.Add(getAttributesArgs, &attributes)
			ownerAtSend = s.locks.ownerByID[lock.Owner]
			if owner := s.locks.ownerByID[lock.Owner]; owner != nil && lock.Type == ReadLock {
				s.locks.downgrade = &pendingDowngrade{owner: owner, locked: locked}
			}
		},
		Apply: func(compound *nfs4client.Compound) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.locks.downgrade = nil
			if isLocked = compound.HasSucceeded(nfs4.OpLock); !isLocked || f.isClosed {
				return
			}
			owner := &lockOwner{file: f, stateID: nfs4.StateID{Other: result.StateID.Other}}
			// The reply to a later CLOSE of the owner's earlier open may have removed the owner.
			// An unchanged stateid shows that the server has kept its ranges and bound them to f.
			if old := cmp.Or(s.locks.ownerByID[lock.Owner], ownerAtSend); old != nil && old.stateID.Other == result.StateID.Other {
				owner.ranges, owner.rangesByFile = old.ranges, old.rangesByFile
			}
			owner.addLock(locked)
			if s.locks.ownerByID == nil {
				s.locks.ownerByID = make(map[uint64]*lockOwner)
			}
			s.locks.ownerByID[lock.Owner] = owner
			s.invalidate()
			f.attributesAtLock = nil
			if compound.Status == nfs4.OK {
				f.attributesAtLock, f.invalidationCountAtLock = new(decodeAttributes(&attributes.Attributes)), s.invalidationCount
			}
		},
	})
	if !nfs4client.IsAbandoned(err) && isLocked {
		return nil
	}
	return err
}

// GetAttributesAtLock returns attributes that are at least as new as the latest lock
// that was taken through f. The first call after a lock usually needs no request.
func (f *File) GetAttributesAtLock(ctx context.Context) (Attributes, error) {
	f.state.mutex.Lock()
	received, invalidationCount := f.attributesAtLock, f.invalidationCountAtLock
	f.attributesAtLock = nil
	f.state.mutex.Unlock()
	if received == nil {
		// The server has delayed the attributes, so the cache must not answer in its stead.
		attributes, err := f.state.client.fetchAttributes(ctx, f.state.handle)
		return attributes, f.wrapError("stat", err)
	}
	err := f.state.client.mergeValidLog(ctx, received)
	f.state.mutex.Lock()
	defer f.state.mutex.Unlock()
	f.state.revalidatedCount = max(f.state.revalidatedCount, invalidationCount)
	return *received, f.wrapError("stat", err)
}

func (f *File) requestUnlock(lock Lock) error {
	s := f.state
	unlocked := lock.toRangeLock().Range
	s.mutex.Lock()
	isLocked, fileErr := s.isLocked(lock), f.err
	s.mutex.Unlock()
	if !isLocked {
		return fileErr
	}
	var owner *lockOwner
	var isUnlocked bool
	err := s.client.session.Call(s.client.lifetime, nfs4client.Request{
		Credential: f.credential,
		Build: func(compound *nfs4client.Compound) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if owner = s.locks.ownerByID[lock.Owner]; owner == nil {
				return
			}
			s.locks.weaken = func() { owner.removeRange(unlocked) }
			compound.Add(&s.putFH, nil)
			args := &nfs4.UnlockArgs{Type: nfs4.LockWrite, StateID: owner.stateID, Offset: unlocked.First, Length: unlocked.GetLength()}
			compound.Add(args, &nfs4.UnlockResult{})
			if len(owner.ranges.ReplaceRange(unlocked)) == 0 {
				compound.Add(&nfs4.FreeStateIDArgs{StateID: owner.stateID}, nil)
			}
		},
		Apply: func(compound *nfs4client.Compound) {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.locks.weaken = nil
			if isUnlocked = compound.HasSucceeded(nfs4.OpUnlock); !isUnlocked {
				return
			}
			if owner.removeRange(unlocked); len(owner.ranges) == 0 {
				delete(s.locks.ownerByID, lock.Owner)
			}
		},
	})
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isUnlocked || !s.isLocked(lock) {
		return f.err
	}
	return err
}
