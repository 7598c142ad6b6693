package flushbarrier

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// PartialSave says that the mirror of a grant with MirrorIndex has saved ByteCount bytes more than another.
type PartialSave struct {
	MirrorIndex int
	ByteCount   uint64
}

// DirtyRange distinguishes the write-back of known dirty pages from writes to other pages.
//
// Invariant: after the return of a grant, the host repeats every write that one of its mirrors has not saved.
// It also repeats the ByteCount of a PartialSave within the ranges that this mirror has received.
type DirtyRange struct {
	// steps has the host's interruptions and direct grants in order.
	steps        []dirtyStep
	evidenceTime time.Time
	wasOverdue   bool
}

type dirtyStep struct {
	grant          *Grant
	isInterruption bool
	partialSave    PartialSave
	// serverWrites contains the writes through the metadata server before the next step.
	serverWrites object.RangeSet
}

// TrackDirtyRange follows the return of an interrupted grant.
func (m *Mark) TrackDirtyRange(returnTime time.Time, grant *Grant, partialSave PartialSave) {
	if m.DirtyRange == nil {
		m.DirtyRange = new(DirtyRange)
	}
	m.DirtyRange.evidenceTime = returnTime
	m.DirtyRange.steps = append(m.DirtyRange.steps, dirtyStep{grant: grant, isInterruption: true, partialSave: partialSave})
}

// RecordGrant records that the host can write under grant.
func (r *DirtyRange) RecordGrant(grant *Grant) {
	if last := r.steps[len(r.steps)-1]; last.isInterruption || last.grant != grant {
		r.steps = append(r.steps, dirtyStep{grant: grant})
	}
}

// RecordServerWrite records a write of the host through the metadata server.
func (r *DirtyRange) RecordServerWrite(written object.Range) {
	last := &r.steps[len(r.steps)-1]
	last.serverWrites = last.serverWrites.AddRange(written).GetSuperset()
}

// FindUnrepeatedGrant returns the last interrupted grant, or nil if the host has received another or has written since.
func (r *DirtyRange) FindUnrepeatedGrant() *Grant {
	if last := r.steps[len(r.steps)-1]; last.isInterruption && len(last.serverWrites) == 0 {
		return last.grant
	}
	return nil
}

// ListGrants returns the grants about which ReviewDirtyRange needs answers.
func (r *DirtyRange) ListGrants() (grants []*Grant) {
	for _, step := range r.steps {
		grants = append(grants, step.grant)
	}
	return grants
}

// HasTimedOut reports whether the wait must end although the host may not have written its pages.
func (r *DirtyRange) HasTimedOut(now time.Time) bool {
	return now.Sub(r.evidenceTime) >= maxPausedDuration
}

// listWrites returns ranges that contain every write that the mirrors have saved under grant.
func (m Mirrors) listWrites(grant *Grant) (writes []object.Range) {
	for _, mirror := range m {
		writes = append(writes, mirror.WrittenRanges...)
	}
	if len(writes) == 0 && (grant.IsForFlush || m.HasFailure()) {
		return []object.Range{{Length: object.MaxLength}}
	}
	return writes
}

func (r *DirtyRange) hasDirtyPages(answers []Mirrors) bool {
	// Every offset of dirty must be written again, and all but cleanByteCount of partlyDirty.
	var dirty, partlyDirty object.RangeSet
	var cleanByteCount uint64
	applyWrites := func(writes []object.Range) {
		dirty, partlyDirty = dirty.RemoveRanges(writes...), partlyDirty.RemoveRanges(writes...)
	}
	for index, mirrors := range answers {
		step := r.steps[index]
		applyWrites(mirrors.listWrites(step.grant))
		if save := step.partialSave; save.ByteCount > 0 {
			partlyDirty = slices.Clone(mirrors[save.MirrorIndex].WrittenRanges)
			cleanByteCount = max(partlyDirty.CountBytes(), save.ByteCount) - save.ByteCount
		}
		// Linux discards the pages of a failed write.
		if step.isInterruption && !mirrors.hasFailedWrite() {
			for _, mirror := range mirrors {
				for _, unsaved := range mirror.UnsavedRanges {
					dirty = dirty.AddRange(unsaved)
				}
			}
		}
		applyWrites(step.serverWrites)
	}
	return len(dirty) > 0 || partlyDirty.CountBytes() > cleanByteCount
}

// ReviewDirtyRange removes DirtyRange from a mark that is due, unless the answers about
// its ListGrants prove that the write-back is incomplete, or a grant was added since that call.
func (m *Mark) ReviewDirtyRange(now time.Time, answers []Mirrors) {
	switch r := m.DirtyRange; {
	case r.hasDirtyPages(answers):
		r.wasOverdue = true
	case len(answers) == len(r.steps):
		m.DirtyRange = nil
		if r.wasOverdue {
			m.allowSecondPass(now, r.evidenceTime)
		}
	}
}
