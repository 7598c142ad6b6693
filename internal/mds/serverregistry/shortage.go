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
}

func (r *releasedSpace) addBytes(now time.Time, byteCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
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

// mayOmitDeletions reports whether the server can still be running deletions from before an outage or an earlier term.
func (r *releasedSpace) mayOmitDeletions() bool {
	reachableTime := r.reachableTime.Load()
	return reachableTime != nil && time.Since(*reachableTime) < releaseSeconds*time.Second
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

// RequestSpace implements recovery.Environment.
func (r *Registry) RequestSpace(shortage recovery.Shortage) bool {
	shortage.Deficits = slices.Clone(shortage.Deficits)
	for index := range shortage.Deficits {
		deficit := &shortage.Deficits[index]
		s := r.findServer(deficit.Store)
		health := &s.view.Load().Health
		if deficit.Server.IsFull {
			deficit.Bytes = max(deficit.Bytes, health.LiveBytes/cleaningDivisor)
		}
		// Temporary files can release more than the server has ever held at once.
		deficit.Bytes -= min(deficit.Bytes, s.released.sumBytes(time.Now()), health.UsedBytes)
	}
	if shortage.SelectDeficits(func(deficit recovery.Deficit) bool { return deficit.Bytes == 0 }) != nil {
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
