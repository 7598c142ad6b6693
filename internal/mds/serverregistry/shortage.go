package serverregistry

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// releaseSeconds is the time in which a deletion reaches a server, is cleaned, and shows in its free space.
const releaseSeconds = 6

// cleaningDivisor gives the share of its data that a full server must lose before it rewrites its segments.
const cleaningDivisor = 100

// releasedSpace sums the bytes of one server's recent deletions, for each second.
type releasedSpace struct {
	// reachableTime is the start of the server's latest period of reachability in this term, or nil.
	reachableTime atomic.Pointer[time.Time]

	mutex   sync.Mutex
	buckets [releaseSeconds]struct {
		unixSeconds int64
		byteCount   uint64
	}
	// queuedBytes sums the deletions up to queuedTime, since the server last had none to run.
	queuedBytes uint64
	queuedTime  time.Time
}

// addBytes takes the completeTime of the server's deletionQueue.
func (r *releasedSpace) addBytes(now, completeTime time.Time, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if completeTime.After(r.queuedTime) {
		r.queuedBytes = 0
	}
	r.queuedBytes, r.queuedTime = r.queuedBytes+byteCount, now
	bucket := &r.buckets[now.Unix()%releaseSeconds]
	if bucket.unixSeconds != now.Unix() {
		bucket.unixSeconds, bucket.byteCount = now.Unix(), 0
	}
	bucket.byteCount += byteCount
}

func (r *releasedSpace) sumBytes(now time.Time) (byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, bucket := range r.buckets {
		if age := now.Unix() - bucket.unixSeconds; age >= 0 && age < releaseSeconds {
			byteCount += bucket.byteCount
		}
	}
	return byteCount
}

// sumQueuedBytes returns an upper bound of the bytes of this term's deletions that follow completeTime.
func (r *releasedSpace) sumQueuedBytes(completeTime time.Time) uint64 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if completeTime.After(r.queuedTime) {
		return 0
	}
	return r.queuedBytes
}

// mayOmitDeletions reports whether the server can still be running deletions from before an outage or an earlier term.
func (r *releasedSpace) mayOmitDeletions() bool {
	reachableTime := r.reachableTime.Load()
	return reachableTime != nil && time.Since(*reachableTime) < releaseSeconds*time.Second
}

// RecordReleasedSpace makes writers that lack byteCount bytes on store wait for a deletion that is under way.
func (r *Registry) RecordReleasedSpace(store object.StoreID, byteCount uint64) {
	if s := r.findServer(store); s != nil {
		s.released.addBytes(time.Now(), s.deletions.getCompleteTime(), byteCount)
	}
}

// SetSpaceSource makes RequestSpace pass request the deficits that no recent deletion covers. request must not block.
func (r *Registry) SetSpaceSource(request func(recovery.Shortage) bool) {
	r.spaceSource.Store(&request)
}

// subtractReleasedBytes returns what remains of deficits after the deletions that sumBytes reports.
func (r *Registry) subtractReleasedBytes(deficits []recovery.Deficit, sumBytes func(*server) uint64) []recovery.Deficit {
	deficits = slices.Clone(deficits)
	for index := range deficits {
		deficit := &deficits[index]
		s := r.findServer(deficit.Store)
		health := &s.view.Load().Health
		if deficit.Server.IsFull {
			deficit.Bytes = max(deficit.Bytes, health.LiveBytes/cleaningDivisor)
		}
		// Temporary files can release more than the server has ever held at once.
		deficit.Bytes -= min(deficit.Bytes, sumBytes(s), health.UsedBytes)
	}
	return deficits
}

// RequestSpace implements recovery.Environment.
func (r *Registry) RequestSpace(shortage recovery.Shortage) bool {
	shortage.Deficits = r.subtractReleasedBytes(shortage.Deficits, func(s *server) uint64 { return s.released.sumBytes(time.Now()) })
	afterOutage := shortage
	afterOutage.Deficits = slices.Concat(shortage.Deficits, r.subtractReleasedBytes(shortage.OfflineDeficits, func(s *server) uint64 {
		return s.released.sumQueuedBytes(s.deletions.getCompleteTime())
	}))
	if afterOutage.SelectDeficits(func(deficit recovery.Deficit) bool { return deficit.Bytes == 0 }) != nil {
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
