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
// With the option sync, that leaves two kinds of pages dirty until the periodic write-back: stores to a shared mapping,
// which readers must see, and those of a write in which the process was killed, which only must not undo a later change.
// Only a call that is ordered after the exit has to wait. Each dirty page references its open, so the end of that open ends the wait.
// Without a mapping, opens and locks do not wait, and a flushbarrier.Guard protects their changes.

// DelayScope selects the calls of other clients that wait for a skipped flush. Each scope includes the lower ones.
type DelayScope int

const (
	// delayOverwrites leaves an empty file to a guard, because no mapping of it can have a page.
	delayOverwrites DelayScope = iota + 1
	// DelayNewWriters delays an open for writing and a truncate by name.
	DelayNewWriters
	// DelayReaders also delays every other open and lock, for as long as the host may have the file mapped.
	DelayReaders
	// DelayAll is DelayReaders for a host that may lack sync, whose pages can be dirty without a mapping.
	DelayAll
)

// skippedFlush says that a host may have dirty pages of a file until deadline.
type skippedFlush struct {
	scope    DelayScope
	deadline time.Time
}

// skippedFlushes is the latest skippedFlush of a host on a file, with the highest scope that lasts until scopeDeadline.
type skippedFlushes struct {
	skippedFlush
	scopeDeadline time.Time
}

// ListFilesWithoutLocks returns the files that client may write under a layout, unless locks order their use.
// That holds if client has asked for a lock since its latest OPEN, or another client has the file open for writing too.
func (t *Table) ListFilesWithoutLocks(client clientstate.Key) []object.FileID {
	return slices.DeleteFunc(t.ListWriteOpens(client), func(id object.FileID) (isOmitted bool) {
		t.visitHolder(client, id, func(f *file, h *holder) {
			isOmitted = h.countLayoutUsers() == 0 || h.usesLocks || f.hasOtherWriter(h)
		})
		return isOmitted
	})
}

// DelayAccessAfterRecovery delays other clients until deadline on each file that client has open for writing.
// A file that client may have mapped gets mappedScope, whether or not it uses locks. Any other gets DelayNewWriters, unless mappedScope is DelayAll.
func (t *Table) DelayAccessAfterRecovery(client clientstate.Key, mappedScope DelayScope, deadline time.Time) {
	for _, id := range t.ListWriteOpens(client) {
		t.visitHolder(client, id, func(f *file, h *holder) {
			switch {
			case !h.isMappable() && mappedScope != DelayAll:
				t.guardOtherWriters(f, h, skippedFlush{DelayNewWriters, deadline})
			case mappedScope >= DelayReaders:
				t.guardOtherWriters(f, h, skippedFlush{mappedScope, deadline})
			case !h.usesLocks && !f.hasOtherWriter(h): // The caller delays the changes of every such file.
				t.delayAccess(f, client, skippedFlush{mappedScope, deadline})
			}
		})
	}
}

// DelayAccessAfterUnlock is DelayAccessAfterRecovery for a file whose use locks order. It precedes an Unlock that may belong to such an exit,
// and reports whether that releases an exclusive lock.
func (t *Table) DelayAccessAfterUnlock(client clientstate.Key, id object.FileID, stateID nfs4.StateID, scope DelayScope, deadline time.Time) (isExclusive bool) {
	t.visitHolder(client, id, func(f *file, _ *holder) {
		_, owner, _ := f.findLockOwner(client, stateID)
		isExclusive = owner != nil && owner.hasExclusiveLock()
		if isExclusive {
			t.delayAccess(f, client, skippedFlush{scope, deadline})
		}
	})
	return isExclusive
}

func (o *lockOwner) hasExclusiveLock() bool {
	return slices.ContainsFunc(o.locks, func(lock rangelock.Lock) bool { return lock.IsExclusive })
}

func (t *Table) isEmpty(f *file) bool {
	inode, err := t.inodes.GetInode(f.id)
	return err == nil && inode.Size == 0 && !t.observer.HasUnfinishedWrites(f.id)
}

func (t *Table) delayAccess(f *file, client clientstate.Key, flush skippedFlush) {
	if f.holderByClient[client].countLayoutUsers() == 0 {
		return
	}
	if flush.scope != DelayAll && f.holderByClient[client].isMappable() && t.isEmpty(f) {
		flush.scope = delayOverwrites
	}
	if f.skippedFlushes == nil {
		f.skippedFlushes = map[clientstate.Key]skippedFlushes{}
	}
	f.removeEndedFlushes()
	flushes := f.skippedFlushes[client]
	if flush.scope > delayOverwrites {
		flushes.scopeDeadline = flush.deadline
	}
	flushes.scope, flushes.deadline = max(flushes.scope, flush.scope), flush.deadline
	f.skippedFlushes[client] = flushes
}

// GuardWriteOnlyFile is DelayAccessAfterRecovery for one file, unless client may have mapped it.
func (t *Table) GuardWriteOnlyFile(client clientstate.Key, id object.FileID, deadline time.Time) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		if !h.isMappable() {
			t.guardOtherWriters(f, h, skippedFlush{DelayNewWriters, deadline})
		}
	})
}

// guardOtherWriters is delayAccess, and also covers the clients that have the file open for writing already.
func (t *Table) guardOtherWriters(f *file, h *holder, flush skippedFlush) {
	if t.delayAccess(f, h.client, flush); !f.skippedFlushes[h.client].deadline.Equal(flush.deadline) {
		return
	}
	for _, other := range f.holderByClient {
		if other != h && other.hasWriteOpen() {
			isOverwriter := slices.ContainsFunc(other.opens, func(o *open) bool { return o.access&ShareWrite != 0 && !o.isAppender })
			t.observer.GuardFile(f.id, h.client, other.client, isOverwriter && other.countedLocks == 0, flush.deadline)
		}
	}
}

func (f *file) removeEndedFlushes() {
	for writer, flushes := range f.skippedFlushes {
		if h := f.holderByClient[writer]; h == nil || !h.hasWriteOpen() || time.Now().After(flushes.deadline) {
			delete(f.skippedFlushes, writer)
		} else if time.Now().After(flushes.scopeDeadline) {
			flushes.scope = delayOverwrites
			f.skippedFlushes[writer] = flushes
		}
	}
}

// mayHaveConfirmedPages reports whether the skipped flush of writer can concern more than a killed write.
func (f *file) mayHaveConfirmedPages(writer clientstate.Key) bool {
	scope := f.skippedFlushes[writer].scope
	return scope == DelayAll || scope > delayOverwrites && f.holderByClient[writer].isMappable()
}

// isWaitingForLock reports whether client will flush the file after a grant, but not before it, which a guard could not refuse.
func (f *file) isWaitingForLock(client clientstate.Key) bool {
	return slices.ContainsFunc(f.waiters, func(waiter *lockWaiter) bool { return waiter.client == client && f.isGrantable(waiter) })
}

// hasSkippedFlush reports whether another host than client has a skipped flush for which isDelaying is true.
func (f *file) hasSkippedFlush(client clientstate.Key, isDelaying func(writer clientstate.Key, scope DelayScope) bool) bool {
	f.removeEndedFlushes()
	for writer, flush := range f.skippedFlushes {
		if writer != client && isDelaying(writer, flush.scope) {
			return true
		}
	}
	return false
}

func (f *file) isOpenDelayed(client clientstate.Key, access Share) bool {
	return f.hasSkippedFlush(client, func(writer clientstate.Key, scope DelayScope) bool {
		return (access&ShareWrite != 0 || scope >= DelayReaders) && f.mayHaveConfirmedPages(writer)
	})
}

// delayedCallLifetime exceeds the interval at which a client repeats a delayed OPEN.
const delayedCallLifetime = time.Minute

// delayedCall identifies the repetitions of one call's OPEN.
type delayedCall struct {
	client clientstate.Key
	owner  string
}

// isRequestDelayed is isOpenDelayed, but ignores the flushes that were skipped after the call had begun, if its owner identifies it.
// It would otherwise wait for as long as the recoveries recur.
func (f *file) isRequestDelayed(request OpenRequest) bool {
	if !f.isOpenDelayed(request.Client, request.Access) {
		return false
	}
	if !request.HasUniqueOwner {
		return true
	}
	maps.DeleteFunc(f.deadlineByCall, func(_ delayedCall, deadline time.Time) bool { return time.Since(deadline) > delayedCallLifetime })
	call := delayedCall{request.Client, request.Owner}
	if _, isRepeated := f.deadlineByCall[call]; !isRepeated {
		if f.deadlineByCall == nil {
			f.deadlineByCall = map[delayedCall]time.Time{}
		}
		latest := slices.MaxFunc(slices.Collect(maps.Values(f.skippedFlushes)), func(a, b skippedFlushes) int { return a.deadline.Compare(b.deadline) })
		f.deadlineByCall[call] = latest.deadline
	}
	return time.Now().Before(f.deadlineByCall[call])
}

// isAnonymousAccessDelayed is isOpenDelayed for a call that no guard can precede.
func (t *Table) isAnonymousAccessDelayed(f *file, client clientstate.Key, access Share) bool {
	return f.isOpenDelayed(client, access) || f.hasSkippedFlush(client, func(clientstate.Key, DelayScope) bool { return access&ShareWrite != 0 && !t.isEmpty(f) })
}

func (f *file) isLockDelayed(client clientstate.Key, lock rangelock.Lock) bool {
	return f.hasSkippedFlush(client, func(writer clientstate.Key, scope DelayScope) bool {
		return scope >= DelayReaders && f.mayHaveConfirmedPages(writer) || lock.IsExclusive && f.skippedFlushes[client].scope == 0 && f.isWaitingForLock(writer)
	})
}

// guardSuccessor precedes the first open for writing by successor, or its exclusive lock.
func (t *Table) guardSuccessor(f *file, successor clientstate.Key, mustWait bool) {
	f.removeEndedFlushes()
	for writer, flush := range f.skippedFlushes {
		if writer != successor && !f.mayHaveConfirmedPages(writer) {
			t.observer.GuardFile(f.id, writer, successor, mustWait, flush.deadline)
		}
	}
}

func (t *Table) recordLockGrant(f *file, client clientstate.Key, isExclusive bool) {
	delete(f.skippedFlushes, client) // Linux flushes the file after each grant.
	t.observer.RecordLockGrant(client, f.id, isExclusive)
}

func (h *holder) isMappable() bool {
	return slices.ContainsFunc(h.opens, func(o *open) bool { return o.isMappable })
}

func (h *holder) countLayoutUsers() (count int) {
	for _, o := range h.opens {
		count += o.layoutUserCount
	}
	return count
}

// RelayOpen records that the latest OPEN for writing behind stateID will use no layout. It returns false instead if another descriptor of
// client may use one, because Linux can hang in a flush that moves to the metadata server halfway.
func (t *Table) RelayOpen(client clientstate.Key, id object.FileID, stateID nfs4.StateID) (isRelayed bool) {
	t.visitOpen(client, id, stateID, func(f *file, o *open) {
		if isRelayed = o.layoutUserCount == 1 && f.holderByClient[client].countLayoutUsers() == 1; isRelayed {
			o.layoutUserCount = 0
		}
	})
	return isRelayed
}

// MayUseLayouts reports whether a flush of a file by client may ask for a layout.
func (t *Table) MayUseLayouts(client clientstate.Key, id object.FileID) (mayUse bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) { mayUse = h.countLayoutUsers() > 0 })
	return mayUse
}

// HasMappableOpen reports whether client may have a shared, writable mapping of a file, whose flush may ask for a layout.
func (t *Table) HasMappableOpen(client clientstate.Key, id object.FileID) (isMappable bool) {
	t.visitHolder(client, id, func(_ *file, h *holder) { isMappable = h.isMappable() && h.countLayoutUsers() > 0 })
	return isMappable
}

// MayHaveSkippedFlush reports whether a recent recovery of client can have left a dirty page of a file.
func (t *Table) MayHaveSkippedFlush(client clientstate.Key, id object.FileID) (mayHave bool) {
	t.visitHolder(client, id, func(f *file, _ *holder) { mayHave = time.Now().Before(f.skippedFlushes[client].deadline) })
	return mayHave
}

// HasHandedOverLocks reports whether client has released all its locks of a file before endTime, and another client holds one now.
func (t *Table) HasHandedOverLocks(client clientstate.Key, id object.FileID, endTime time.Time) (hasHandedOver bool) {
	t.visitHolder(client, id, func(f *file, h *holder) {
		hasUnlocked := h.usesLocks && h.countedLocks == 0 && !h.unlockTime.IsZero() && h.unlockTime.Before(endTime)
		hasHandedOver = hasUnlocked && slices.ContainsFunc(f.recorded, func(other *holder) bool { return other.countedLocks > 0 })
	})
	return hasHandedOver
}

// IsSharedWithoutLocks reports whether another client has a file open for writing that client has not locked since its latest OPEN.
func (t *Table) IsSharedWithoutLocks(client clientstate.Key, id object.FileID) (isShared bool) {
	t.visitHolder(client, id, func(f *file, h *holder) { isShared = h.countLayoutUsers() > 0 && !h.usesLocks && f.hasOtherWriter(h) })
	return isShared
}

func (f *file) hasOtherWriter(h *holder) bool {
	return f.collectAccess(func(other *holder, _ *open) bool { return other != h })&ShareWrite != 0
}
