package serverregistry

import (
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// usageReportDelay is the time in which copied data shows in a server's free space.
const usageReportDelay = time.Second

// spaceReservations holds the space that repairs have yet to fill. Without it, many would choose one
// server, fill it before any has finished, and all start again.
type spaceReservations struct {
	mutex        sync.Mutex
	bytesByStore map[object.StoreID]uint64
	byFile       map[object.FileID][]spaceReservation
	// isReleaseAwaited means that a file has found no server beside the reservations of others.
	isReleaseAwaited bool
	// hasAwaitedRelease is the result of the next TakeAwaitedRelease.
	hasAwaitedRelease bool
}

type spaceReservation struct {
	store     object.StoreID
	byteCount uint64
}

// addReservation needs r.mutex.
func (r *spaceReservations) addReservation(file object.FileID, added spaceReservation) {
	if r.byFile == nil {
		r.byFile, r.bytesByStore = map[object.FileID][]spaceReservation{}, map[object.StoreID]uint64{}
	}
	r.byFile[file] = append(r.byFile[file], added)
	r.bytesByStore[added.store] += added.byteCount
}

// getBytesOfOthers returns what files other than file have reserved on store. It needs r.mutex.
func (r *spaceReservations) getBytesOfOthers(file object.FileID, store object.StoreID) uint64 {
	byteCount := r.bytesByStore[store]
	for _, own := range r.byFile[file] {
		if own.store == store {
			byteCount -= own.byteCount
		}
	}
	return byteCount
}

// ReplaceReservedSpace sets the reservations of file to bytesByStore at once, whatever the servers' free space.
func (r *Registry) ReplaceReservedSpace(file object.FileID, bytesByStore map[object.StoreID]uint64) {
	reservations := &r.reservations
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	for _, replaced := range reservations.byFile[file] {
		reservations.bytesByStore[replaced.store] -= replaced.byteCount
	}
	delete(reservations.byFile, file)
	for store, byteCount := range bytesByStore {
		reservations.addReservation(file, spaceReservation{store, byteCount})
	}
}

// ReleaseSpace ends the reservations of a file whose repair has completed or stalled.
func (r *Registry) ReleaseSpace(file object.FileID) {
	reservations := &r.reservations
	reservations.mutex.Lock()
	defer reservations.mutex.Unlock()
	released := reservations.byFile[file]
	if released == nil {
		return
	}
	delete(reservations.byFile, file)
	time.AfterFunc(usageReportDelay, func() {
		reservations.mutex.Lock()
		defer reservations.mutex.Unlock()
		for _, reservation := range released {
			reservations.bytesByStore[reservation.store] -= reservation.byteCount
		}
		if reservations.isReleaseAwaited {
			reservations.hasAwaitedRelease, reservations.isReleaseAwaited = true, false
		}
	})
}

// TakeAwaitedRelease reports whether a reservation has ended since the previous call, after a file had found no server beside it.
func (r *Registry) TakeAwaitedRelease() bool {
	r.reservations.mutex.Lock()
	defer r.reservations.mutex.Unlock()
	hasRelease := r.reservations.hasAwaitedRelease
	r.reservations.hasAwaitedRelease = false
	return hasRelease
}
