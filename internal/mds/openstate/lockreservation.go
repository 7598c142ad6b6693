package openstate

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/sizerefresh"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rangelock"
)

// reservationTimeout is how long a reservation lasts without a repetition of its request.
const reservationTimeout = 10 * time.Second

// lockReservation is an admitted request whose client must have the current size before the grant.
//
// It conflicts with other requests as its lock would. So no other client gets the
// lock and changes the size again meanwhile, and a refresh cannot lose its turn.
// It is not durable: the client has not been told that it has the lock, and repeats its request.
type lockReservation struct {
	client  clientstate.Key
	owner   string
	lock    rangelock.Lock
	open    *open
	writers writerSnapshot
	reopens []sizerefresh.Reopen
	expiry  *time.Timer
}

// UnconfirmedSizeError means that the lock is reserved until its request is repeated with ConfirmedSize.
type UnconfirmedSizeError struct{ sizerefresh.Refresh }

func (*UnconfirmedSizeError) Error() string { return "the client's cached size may be outdated" }

// writerSnapshot tells later whether anything but one open can have changed the size of its file.
type writerSnapshot struct {
	// generation is file.writerGeneration.
	generation     uint64
	hasOtherWriter bool
}

func (f *file) snapshotWriters(own *open) writerSnapshot {
	isOther := func(_ *holder, o *open) bool { return o != own }
	return writerSnapshot{f.writerGeneration, f.hadWriter && f.collectAccess(isOther)&ShareWrite != 0}
}

// addWriter precedes the first write access of o, an open of h. The snapshot of o itself stays current.
func (f *file) addWriter(h *holder, o *open) {
	h.writerCount++
	f.hadWriter = true
	f.writerGeneration++
	o.writers.generation++
	for _, writers := range []*writerSnapshot{h.writers, h.refusedWriters} {
		if writers != nil {
			writers.generation++
		}
	}
}

// RecordResize follows a change of the size without an open.
func (t *Table) RecordResize(id object.FileID) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	f.writerGeneration++
}

// RecordOpenSize records version, the size in the reply to the OPEN of a system call that returns stateID.
// arrivalTime is zero if that OPEN has created the file, of which the client then has no older size.
func (t *Table) RecordOpenSize(client clientstate.Key, id object.FileID, stateID nfs4.StateID, arrivalTime time.Time, version sizerefresh.Version) {
	t.visitOpen(client, id, stateID, func(_ *file, o *open) {
		o.cachedSize.RecordOpen(arrivalTime, version)
		o.sizeBound.RecordOpen(version)
	})
}

// RecordReopen is RecordOpenSize for the OPEN of a state recovery.
func (t *Table) RecordReopen(client clientstate.Key, id object.FileID, stateID nfs4.StateID, barriers sizerefresh.Barriers, reopen sizerefresh.Reopen) {
	t.visitOpen(client, id, stateID, func(f *file, o *open) {
		o.sizeBound.RecordReopen(barriers, reopen)
		for _, reservation := range f.reservations {
			if reservation.open == o {
				reservation.reopens = append(reservation.reopens, reopen)
			}
		}
	})
}

// IsSoleWriteOpen reports whether the open behind stateID is the only one with which client can have written a file.
// Each mount of a host has its own opens and its own cache.
func (t *Table) IsSoleWriteOpen(client clientstate.Key, id object.FileID, stateID nfs4.StateID) (isSole bool) {
	t.visitOpen(client, id, stateID, func(f *file, o *open) { isSole = o.access&ShareWrite != 0 && f.holderByClient[client].writerCount == 1 })
	return isSole
}

// admitLockWithSize is admitLock, but returns an *UnconfirmedSizeError until the cache behind parent is known to have the current size.
func (t *Table) admitLockWithSize(f *file, request LockRequest, owner string, parent *open) error {
	var reservation *lockReservation
	if index := slices.IndexFunc(f.reservations, func(r *lockReservation) bool {
		return r.open == parent && r.owner == owner && r.lock == request.Lock
	}); index >= 0 {
		reservation = f.reservations[index]
	}
	switch {
	case reservation == nil:
		isOutdated := parent.writers != writerSnapshot{generation: f.writerGeneration} || parent.cachedSize.MayBeDiscarded(request.Barriers)
		if err := t.admitLock(f, request, owner); err != nil || !request.NeedsCurrentSize || !isOutdated {
			return err
		}
		reservation = &lockReservation{client: request.Client, owner: owner, lock: request.Lock, open: parent, writers: f.snapshotWriters(parent)}
		t.addReservation(f, reservation)
	case request.ConfirmedSize != nil:
		parent.cachedSize, parent.writers = sizerefresh.NewAcceptedSize(*request.ConfirmedSize), reservation.writers
		parent.isReopening = parent.isReopenRequested
		f.removeReservations(func(r *lockReservation) bool { return r == reservation })
		return nil
	default:
		reservation.expiry.Reset(reservationTimeout)
	}
	refresh := sizerefresh.Refresh{Cached: parent.cachedSize, Reopens: reservation.reopens, HasPendingBound: parent.sizeBound.IsPending()}
	if previous := f.beforeTruncate.Load(); previous != nil {
		refresh.TruncateChange = previous.Change
	}
	return &UnconfirmedSizeError{refresh}
}

func (t *Table) addReservation(f *file, reservation *lockReservation) {
	f.reservations = append(f.reservations, reservation)
	reservation.expiry = time.AfterFunc(reservationTimeout, func() {
		f := t.lockFile(f.id)
		defer t.unlockFile(f)
		f.removeReservations(func(r *lockReservation) bool { return r == reservation })
		t.notifyWaiters(f)
	})
}

func (f *file) removeReservations(matches func(*lockReservation) bool) {
	f.reservations = slices.DeleteFunc(f.reservations, func(reservation *lockReservation) bool {
		if !matches(reservation) {
			return false
		}
		reservation.expiry.Stop()
		return true
	})
}

// checkReservations is checkLock for the locks that are reserved.
func (f *file) checkReservations(client clientstate.Key, owner string, lock rangelock.Lock) error {
	for _, r := range f.reservations {
		if (r.client != client || r.owner != owner) && r.lock.ConflictsWith(lock) {
			return &ConflictError{Client: r.client, Owner: r.owner, Lock: r.lock}
		}
	}
	return nil
}
