package serverregistry

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// releaseDelay is the time in which a server that has run a deletion cleans its blocks, and reports their space.
const releaseDelay = 6 * time.Second

// maxReleaseCount limits releasedSpace.releases. Later bytes join the last element.
const maxReleaseCount = 64

// cleaningDivisor gives the share of its data that a full server must lose before it rewrites its segments.
const cleaningDivisor = 100

// releasedSpace sums the bytes of one server's deletions that its free space may not include yet.
type releasedSpace struct {
	// reachableTime is the start of the server's latest period of reachability in this term, or nil.
	reachableTime atomic.Pointer[time.Time]

	mutex sync.Mutex
	// releases is ordered by time, so the finished ones come first.
	releases []release
}

// release describes the deletions of about one second.
type release struct {
	byteCount                   uint64
	startTime, lastScheduleTime time.Time
	// finishTime is zero until the server has run all of them.
	finishTime time.Time
}

func (r *releasedSpace) addBytes(now time.Time, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if count := len(r.releases); count == 0 || count < maxReleaseCount && now.Sub(r.releases[count-1].startTime) >= time.Second {
		r.releases = append(r.releases, release{startTime: now})
	}
	last := &r.releases[len(r.releases)-1]
	last.byteCount, last.lastScheduleTime, last.finishTime = last.byteCount+byteCount, now, time.Time{}
}

// recordCompletion takes each new completeTime of the server's deletionQueue.
func (r *releasedSpace) recordCompletion(now, completeTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index := range r.releases {
		if finished := &r.releases[index]; finished.finishTime.IsZero() && completeTime.After(finished.lastScheduleTime) {
			finished.finishTime = now
		}
	}
	r.releases = slices.DeleteFunc(r.releases, func(finished release) bool { return finished.isReported(now) })
}

func (r release) isReported(now time.Time) bool {
	return !r.finishTime.IsZero() && now.Sub(r.finishTime) >= releaseDelay
}

// sumBytes returns an upper bound of the bytes of this term's deletions that are unfinished, or have ended within releaseDelay.
func (r *releasedSpace) sumBytes(now time.Time) (byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, pending := range r.releases {
		if !pending.isReported(now) {
			byteCount += pending.byteCount
		}
	}
	return byteCount
}

// mayOmitDeletions reports whether the server can still be running deletions from before an outage or an earlier term.
func (r *releasedSpace) mayOmitDeletions() bool {
	reachableTime := r.reachableTime.Load()
	return reachableTime != nil && time.Since(*reachableTime) < releaseDelay
}

// RecordReleasedSpace makes writers that lack byteCount bytes on store wait for a deletion that is under way.
func (r *Registry) RecordReleasedSpace(store object.StoreID, byteCount uint64) {
	if s := r.findServer(store); s != nil {
		s.released.addBytes(time.Now(), byteCount)
	}
}

// SetSpaceSource makes RequestSpace pass request the deficits that no recent deletion covers. request must not block.
func (r *Registry) SetSpaceSource(request func(recovery.Shortage) bool) {
	r.spaceSource.Store(&request)
}

// subtractReleasedBytes returns what remains of deficits after the deletions that are under way.
func (r *Registry) subtractReleasedBytes(deficits []recovery.Deficit) []recovery.Deficit {
	deficits = slices.Clone(deficits)
	for index := range deficits {
		deficit := &deficits[index]
		s := r.findServer(deficit.Store)
		health := &s.view.Load().Health
		if deficit.Server.IsFull {
			deficit.Bytes = max(deficit.Bytes, health.LiveBytes/cleaningDivisor)
		}
		// Temporary files can release more than the server has ever held at once.
		deficit.Bytes -= min(deficit.Bytes, s.released.sumBytes(time.Now()), health.UsedBytes)
	}
	return deficits
}

// RequestSpace implements recovery.Environment.
func (r *Registry) RequestSpace(shortage recovery.Shortage) bool {
	shortage.Deficits, shortage.OfflineDeficits = r.subtractReleasedBytes(shortage.Deficits), r.subtractReleasedBytes(shortage.OfflineDeficits)
	if shortage.CanEndAfterOutage(func(deficit recovery.Deficit) bool { return deficit.Bytes == 0 }) {
		return true
	}
	request := r.spaceSource.Load()
	return request != nil && (*request)(shortage) || shortage.SelectDeficits(func(deficit recovery.Deficit) bool {
		return deficit.Bytes == 0 || r.findServer(deficit.Store).released.mayOmitDeletions()
	}) != nil
}

// ListStores implements recovery.Environment.
func (r *Registry) ListStores() (stores []object.StoreID) {
	for _, s := range r.servers.Load().list {
		stores = append(stores, s.view.Load().Store)
	}
	return stores
}
