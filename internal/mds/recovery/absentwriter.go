package recovery

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const maxChangedRangeCount = 16

// AbsentWriter is a client with Intent.UsesWriteBack that was revoked because it ignored a recall or lost its lease, or whose
// reservation expired. Its next grant counts as consecutive if its unsaved writes commute with those of the writers in between.
//
// Invariant: ChangedRanges covers every byte that another client has written since, apart from
// the uncommitted writes of the current holder, or of one that has returned its layout and will repeat them.
// A grant whose commits may not cover its writes ends the record.
// All bytes from Size on count as one, because a longer file would hide the removal of the absent writer's tail.
type AbsentWriter struct {
	// Client is zero if there is none.
	Client clientstate.Key
	// OtherWriterEpoch is that of the Succession at the revocation, and Size the file's size then.
	OtherWriterEpoch object.Epoch
	Size             uint64
	ChangedRanges    []object.Range
	// GrantEpoch is that of the revoked grant, or zero if it is unknown.
	GrantEpoch object.Epoch
}

// recordAbsentWriter precedes the release of a revoked intent.
func (q *grantQueue) recordAbsentWriter() {
	q.retainAbsentWriter()
	q.AbsentWriter = AbsentWriter{}
	if q.Intent.UsesWriteBack && q.Evidence&(EvidenceRecallTimeout|EvidenceClientLost|EvidenceMissingReclaim) != 0 {
		q.AbsentWriter = q.newAbsentWriter(q.Intent.Client, q.round.recordedSize)
	}
}

// newAbsentWriter returns the record for client, which must have had the latest grant.
func (q *grantQueue) newAbsentWriter(client clientstate.Key, size uint64) AbsentWriter {
	return AbsentWriter{Client: client, OtherWriterEpoch: q.Succession.OtherWriterEpoch, Size: size, GrantEpoch: q.GrantEpoch}
}

// clampRange maps the bytes from Size on to the one at Size. The range from start to end must not be empty.
func (w *AbsentWriter) clampRange(start, end uint64) (clampedStart, clampedEnd uint64) {
	return min(start, w.Size), min(end, w.Size+1)
}

// RecordChangedRange records that a commit of the holder covers writes from the offset start up to end.
// For ServerWriter, the record must be durable before the write.
func (q *grantQueue) RecordChangedRange(start, end uint64) (isRecordChanged bool) {
	if q.AbsentWriter.Client == 0 || start >= end {
		return false
	}
	start, end = q.AbsentWriter.clampRange(start, end)
	var ranges []object.Range
	for _, other := range q.AbsentWriter.ChangedRanges {
		switch {
		case other.Offset <= start && end <= other.GetEnd():
			return false
		case other.Offset <= end && start <= other.GetEnd():
			start, end = min(start, other.Offset), max(end, other.GetEnd())
		default:
			ranges = append(ranges, other)
		}
	}
	ranges = append(ranges, object.Range{Offset: start, Length: end - start})
	if len(ranges) > maxChangedRangeCount {
		ranges = mergeClosestRanges(ranges)
	}
	q.AbsentWriter.ChangedRanges = ranges
	q.markChanged()
	return true
}

// mergeClosestRanges replaces two of the disjoint ranges with one that covers both.
func mergeClosestRanges(ranges []object.Range) []object.Range {
	slices.SortFunc(ranges, func(a, b object.Range) int { return cmp.Compare(a.Offset, b.Offset) })
	getGapBefore := func(index int) uint64 { return ranges[index].Offset - ranges[index-1].GetEnd() }
	closestIndex := 1
	for index := 2; index < len(ranges); index++ {
		if getGapBefore(index) < getGapBefore(closestIndex) {
			closestIndex = index
		}
	}
	ranges[closestIndex-1].Length = ranges[closestIndex].GetEnd() - ranges[closestIndex-1].Offset
	return slices.Delete(ranges, closestIndex, closestIndex+1)
}

// canRepeat reports whether unsaved is not empty, and overlaps none of ChangedRanges.
func (w *AbsentWriter) canRepeat(unsaved object.Range) bool {
	start, end := w.clampRange(unsaved.Offset, unsaved.GetEnd())
	return unsaved.Length > 0 && !slices.ContainsFunc(w.ChangedRanges, func(changed object.Range) bool {
		return changed.Offset < end && start < changed.GetEnd()
	})
}

// ResumeOverwrites follows GrantWrite, and returns the grant for a holder whose unsaved writes
// are all within unsaved. That range is empty if it cannot repeat them.
func (q *grantQueue) ResumeOverwrites(grant Grant, unsaved object.Range) Grant {
	absent := q.AbsentWriter
	if absent.Client == 0 {
		return grant
	}
	earlier := q.getEarlierAbsentWriter()
	switch canResume := absent.canRepeat(unsaved); {
	case q.IsHeldBy(absent.Client):
		if q.restoreAbsentWriter(earlier); canResume {
			q.Succession.OtherWriterEpoch = absent.OtherWriterEpoch
		}
	case q.IsHeldBy(earlier.Client):
		if q.earlierAbsentWriter = (earlierAbsentWriter{}); canResume && earlier.canRepeat(unsaved) {
			q.Succession.OtherWriterEpoch = earlier.OtherWriterEpoch
		}
	case canResume && absent.GrantEpoch != 0:
		// After a lease expiry the writer has a new key. No grant after GrantEpoch conflicts with unsaved, whoever the holder is.
		q.Succession.OtherWriterEpoch = min(q.Succession.OtherWriterEpoch, absent.GrantEpoch)
		if earlier.GrantEpoch != 0 && earlier.canRepeat(unsaved) {
			q.Succession.OtherWriterEpoch = min(q.Succession.OtherWriterEpoch, earlier.GrantEpoch)
		}
	default:
		return grant
	}
	grant.succession = q.Succession
	q.markChanged()
	return grant
}
