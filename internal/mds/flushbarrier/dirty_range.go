package flushbarrier

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// DirtyRange distinguishes the write-back of known dirty pages from a write to other pages. One dirty page lies
// in the range that the mirror of Source has received, so it stays dirty until a later write overlaps that range.
type DirtyRange struct {
	// Source is the interrupted grant, with only the mirror that shows the dirty pages.
	Source Grant
	// LaterGrants has the host's direct grants since then.
	LaterGrants []*Grant
	// serverWriteRange spans its writes through the metadata server since then.
	serverWriteRange object.Range
	evidenceTime     time.Time
	wasOverdue       bool
}

// TrackDirtyRange follows RecordDirtyPages, for evidence from the mirror of grant with mirrorIndex.
func (m *Mark) TrackDirtyRange(evidenceTime time.Time, grant *Grant, mirrorIndex int) {
	if m.dirtyTime.Equal(evidenceTime) {
		m.DirtyRange = &DirtyRange{Source: Grant{Epoch: grant.Epoch, Locations: grant.Locations[mirrorIndex : mirrorIndex+1]}, evidenceTime: evidenceTime}
	}
}

// RecordGrant records that the host can write under grant.
func (r *DirtyRange) RecordGrant(grant *Grant) {
	if !slices.Contains(r.LaterGrants, grant) {
		r.LaterGrants = append(r.LaterGrants, grant)
	}
}

// RecordServerWrite records a write of the host through the metadata server.
func (r *DirtyRange) RecordServerWrite(written object.Range) {
	r.serverWriteRange = r.serverWriteRange.Extend(written)
}

// HasTimedOut reports whether the wait must end although the host may not have written its pages.
func (r *DirtyRange) HasTimedOut(now time.Time) bool {
	return now.Sub(r.evidenceTime) >= maxPausedDuration
}

// ReviewDirtyRange removes DirtyRange from a mark that is due, unless the answers about its Source and
// LaterGrants prove that the write-back has not started. An empty WrittenRange is unknown, and proves nothing.
func (m *Mark) ReviewDirtyRange(now time.Time, source Mirror, later Mirrors) {
	r, dirty := m.DirtyRange, source.WrittenRange
	mayOverlap := func(mirror Mirror) bool {
		return mirror.WrittenRange.Length == 0 || mirror.WrittenRange.Overlaps(dirty)
	}
	if dirty.Length > 0 && !r.serverWriteRange.Overlaps(dirty) && !slices.ContainsFunc(later, mayOverlap) {
		r.wasOverdue = true
		return
	}
	m.DirtyRange = nil
	if r.wasOverdue {
		m.allowSecondPass(now, r.evidenceTime)
	}
}
