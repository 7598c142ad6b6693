package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// earlierAbsentWriter is the AbsentWriter that the revocation of the grant with successorEpoch has replaced. It is not stored.
//
// Invariant: while Record.AbsentWriter is of that grant, the ChangedRanges of both together
// cover every byte that another client has written since the earlier revocation.
type earlierAbsentWriter struct {
	AbsentWriter
	successorEpoch object.Epoch
}

// RecordCommittedWrite records that RecordChangedRange has received the holder's writes up to last.
func (f *File) RecordCommittedWrite(last object.WritePosition) {
	if last.Epoch == f.committedWrite.Epoch {
		f.committedWrite.Count = max(f.committedWrite.Count, last.Count)
	}
}

// retainAbsentWriter keeps Record.AbsentWriter through the holder's revocation, if the fenced mirrors have only committed writes.
func (f *File) retainAbsentWriter() {
	f.earlierAbsentWriter = earlierAbsentWriter{}
	absent := f.AbsentWriter
	if absent.Client == 0 || f.round.recordedSize < absent.Size || f.committedWrite.Epoch != f.GrantEpoch {
		return
	}
	intact := f.findMirror(func(mirror *Mirror) bool {
		return mirror.isFenced() && f.wasGranted(mirror) && isCertainlyComplete(mirror)
	})
	if intact != nil && f.findLastWrite().Position.Count == f.committedWrite.Count {
		// An unacknowledged write on another mirror may yet extend the file.
		f.RecordChangedRange(absent.Size, absent.Size+1)
		f.earlierAbsentWriter = earlierAbsentWriter{f.AbsentWriter, f.GrantEpoch}
	}
}

// getEarlierAbsentWriter returns the zero value unless the invariant of earlierAbsentWriter applies.
func (f *File) getEarlierAbsentWriter() AbsentWriter {
	if f.earlierAbsentWriter.successorEpoch != f.AbsentWriter.GrantEpoch {
		return AbsentWriter{}
	}
	return f.earlierAbsentWriter.AbsentWriter
}

// restoreAbsentWriter replaces the record of a writer that has returned with earlier, which inherits its ChangedRanges.
func (f *File) restoreAbsentWriter(earlier AbsentWriter) {
	laterRanges := f.AbsentWriter.ChangedRanges
	f.AbsentWriter, f.earlierAbsentWriter = earlier, earlierAbsentWriter{}
	for _, changed := range laterRanges {
		f.RecordChangedRange(changed.Offset, changed.GetEnd())
	}
}
