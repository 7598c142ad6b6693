package coverage

import (
	"math"
	"time"
)

// FillTimeout is how long a hole stays pending after the sync of a write beyond it.
const FillTimeout = 2 * time.Second

// NoHole is the result of RecentHoles.FindPendingHole if no hole is pending.
const NoHole = math.MaxUint64

// RecentHoles tracks the holes that one writer leaves when it extends a file. A hole is pending while a
// concurrent write may yet fill it. The zero value describes an empty file. It is not safe for concurrent use.
type RecentHoles struct {
	content Tracker
	// syncs is ordered by both of its fields.
	syncs []syncedPrefix
}

type syncedPrefix struct {
	length   uint64
	deadline time.Time
}

// SetLength records the length that the file has by changes other than AddRange. It adds no hole.
func (r *RecentHoles) SetLength(length uint64) {
	if length < r.content.GetLength() {
		*r = RecentHoles{}
	}
	r.content.AddRange(r.content.GetLength(), length)
}

// AddRange records a write from start up to end.
func (r *RecentHoles) AddRange(start, end uint64) { r.content.AddRange(start, end) }

// FillRange is AddRange for a write whose own holes another RecentHoles tracks.
func (r *RecentHoles) FillRange(start, end uint64) {
	r.content.AddRange(start, min(end, r.content.GetLength()))
}

// RecordSync starts the FillTimeout of the holes below length, and reports whether there are new ones.
func (r *RecentHoles) RecordSync(now time.Time, length uint64) bool {
	r.expireSyncs(now)
	length = min(length, r.content.GetLength())
	holeStart, _ := r.content.findHole(r.getSyncedLength())
	if holeStart < length {
		r.syncs = append(r.syncs, syncedPrefix{max(length, r.getSyncedLength()), now.Add(FillTimeout)})
	}
	return holeStart < length
}

// FindPendingHole returns the offset of the first hole whose FillTimeout is running, or NoHole.
func (r *RecentHoles) FindPendingHole(now time.Time) uint64 {
	r.expireSyncs(now)
	if offset := r.content.GetContiguousLength(); offset < r.getSyncedLength() {
		return offset
	}
	return NoHole
}

// HasHoles reports whether a hole remains whose FillTimeout has not been found to be over.
func (r *RecentHoles) HasHoles() bool { return r.content.GetContiguousLength() < r.content.GetLength() }

// HasRunningTimeout reports whether FindPendingHole can find a hole at any time.
func (r *RecentHoles) HasRunningTimeout() bool {
	return r.content.GetContiguousLength() < r.getSyncedLength()
}

func (r *RecentHoles) getSyncedLength() uint64 {
	if len(r.syncs) == 0 {
		return 0
	}
	return r.syncs[len(r.syncs)-1].length
}

func (r *RecentHoles) expireSyncs(now time.Time) {
	for ; len(r.syncs) > 0 && !now.Before(r.syncs[0].deadline); r.syncs = r.syncs[1:] {
		r.content.AddRange(0, r.syncs[0].length)
	}
}
