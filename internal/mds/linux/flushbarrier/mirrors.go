package flushbarrier

import (
	"cmp"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// idlePeriod is the time without a request after which a writer counts as idle.
	idlePeriod = 250 * time.Millisecond
	// reportTimeout is the time in which a running host reports the failure of a request.
	reportTimeout = 3 * time.Second
)

// Mirror is the answer of one data server about one grant.
type Mirror struct {
	object.FlushState
	// IsUnreachable means that the run of the server that the grant names gave no answer.
	IsUnreachable bool
}

// Mirrors holds one answer for each mirror of a grant.
type Mirrors []Mirror

// HasFailure reports whether a request under the grant has failed, or may have.
func (m Mirrors) HasFailure() bool {
	return slices.ContainsFunc(m, func(mirror Mirror) bool { return mirror.IsUnreachable || mirror.HasRefusedRequest })
}

func (m Mirrors) hasFailedWrite() bool {
	return slices.ContainsFunc(m, func(mirror Mirror) bool { return mirror.HasFailedWrite })
}

// HasUnfinishedFlush reports whether a flush is in progress or, once its grant has ended, was interrupted.
// Linux sends the same WRITEs to every mirror, so different counts reveal one that has not arrived.
func (m Mirrors) HasUnfinishedFlush() bool {
	return m.HasFailure() || slices.ContainsFunc(m, func(mirror Mirror) bool { return mirror.IsFlushing || mirror.WriteCount != m[0].WriteCount })
}

// hasUnsavedFlush is HasUnfinishedFlush without a flush that every mirror has saved. Its replies can be waiting for the caller.
func (m Mirrors) hasUnsavedFlush() bool {
	return slices.ContainsFunc(m, func(mirror Mirror) bool {
		return mirror.IsFlushing && !mirror.AwaitsOnlyRecord || mirror.WriteCount != m[0].WriteCount
	})
}

func (m Mirrors) hasRequestWithin(period time.Duration) bool {
	return slices.ContainsFunc(m, func(mirror Mirror) bool { return mirror.WriteCount > 0 && mirror.IdleDuration < period })
}

func (m Mirrors) isIdle() bool { return !m.HasUnfinishedFlush() && !m.hasRequestWithin(idlePeriod) }

func (m Mirrors) countWrites() (count uint64) {
	for _, mirror := range m {
		count += mirror.WriteCount
	}
	return count
}

// IsReportExpected reports whether the holder of the grant may have returned from an interrupted flush
// whose error report has not arrived. previous is the answer before m, or nil. New writes since
// then show that the flush is still running, because an error cancels the writes to all mirrors.
func (m Mirrors) IsReportExpected(previous Mirrors) bool {
	hasProgress := previous != nil && m.countWrites() > previous.countWrites()
	return m.HasFailure() || m.hasUnsavedFlush() && !hasProgress && m.hasRequestWithin(reportTimeout)
}

// LimitToSyncedLength returns length without the part that only a flush in progress has written.
func (m Mirrors) LimitToSyncedLength(length uint64) uint64 {
	for _, mirror := range m {
		if mirror.IsFlushing {
			length = min(length, mirror.SyncedLength)
		}
	}
	return length
}

// LimitCommittedLength returns the part of a layout commit's length that every mirror has synced.
// A mirror without an answer counts as complete only if no other one shows a flush in progress.
func (m Mirrors) LimitCommittedLength(length uint64) uint64 {
	isFlushing := slices.ContainsFunc(m, func(mirror Mirror) bool { return mirror.IsFlushing })
	for _, mirror := range m {
		switch {
		case mirror.WriteCount > 0:
			length = min(length, mirror.SyncedLength)
		case mirror.IsUnreachable && isFlushing, !mirror.IsUnreachable && m.countWrites() > 0:
			return 0
		}
	}
	return length
}

// GetIdleDuration returns the time since the end of the last flush. It is unknown unless every mirror has finished one.
func (m Mirrors) GetIdleDuration() (duration time.Duration, isKnown bool) {
	if m.countWrites() == 0 || m.HasUnfinishedFlush() {
		return 0, false
	}
	return slices.MinFunc(m, func(a, b Mirror) int { return cmp.Compare(a.IdleDuration, b.IdleDuration) }).IdleDuration, true
}
