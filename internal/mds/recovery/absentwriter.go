package recovery

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const maxChangedRangeCount = 16

// AbsentWriter is a client with Intent.UsesWriteBack that was revoked because it ignored a recall. Its next
// grant counts as consecutive if its unsaved writes commute with those of the writers in between.
//
// Invariant: ChangedRanges covers every byte below Size that another client has written since, apart from
// the current holder's uncommitted writes. A grant whose commits may not cover its writes ends the record.
type AbsentWriter struct {
	// Client is zero if there is none.
	Client clientstate.Key
	// OtherWriterEpoch is that of the Succession at the revocation, and Size the file's size then.
	OtherWriterEpoch object.Epoch
	Size             uint64
	ChangedRanges    []object.Range
}

// recordAbsentWriter precedes the release of a revoked intent.
func (f *File) recordAbsentWriter() {
	f.AbsentWriter = AbsentWriter{}
	if f.Intent.UsesWriteBack && f.Evidence&EvidenceRecallTimeout != 0 {
		f.AbsentWriter = AbsentWriter{Client: f.Intent.Client, OtherWriterEpoch: f.Succession.OtherWriterEpoch, Size: f.round.recordedSize}
	}
}

// RecordChangedRange records that a commit of the holder covers writes from the offset start up to end.
func (f *File) RecordChangedRange(start, end uint64) (isRecordChanged bool) {
	end = min(end, f.AbsentWriter.Size)
	if start >= end {
		return false
	}
	var ranges []object.Range
	for _, other := range f.AbsentWriter.ChangedRanges {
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
	if f.AbsentWriter.ChangedRanges = ranges; len(ranges) > maxChangedRangeCount {
		f.AbsentWriter = AbsentWriter{}
	}
	f.markChanged()
	return true
}

// ResumeOverwrites follows GrantWrite, and returns the grant for a holder whose unsaved writes
// are all overwrites within unsaved. That range is empty if they are not.
func (f *File) ResumeOverwrites(grant Grant, unsaved object.Range) Grant {
	absent := f.AbsentWriter
	if !f.IsHeldBy(absent.Client) {
		return grant
	}
	hasConflict := slices.ContainsFunc(absent.ChangedRanges, func(changed object.Range) bool {
		return changed.Offset < unsaved.GetEnd() && unsaved.Offset < changed.GetEnd()
	})
	if unsaved.Length > 0 && unsaved.GetEnd() <= absent.Size && !hasConflict {
		f.Succession.OtherWriterEpoch = absent.OtherWriterEpoch
	}
	f.AbsentWriter, grant.succession = AbsentWriter{}, f.Succession
	f.markChanged()
	return grant
}
