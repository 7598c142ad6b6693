package recovery

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// earlierAbsentWriter is the AbsentWriter that the revocation of the grant with successorEpoch has replaced.
//
// Invariant: while Record.AbsentWriter is of that grant, the ChangedRanges of both together
// cover every byte that another client has written since the earlier revocation.
type earlierAbsentWriter struct {
	AbsentWriter
	successorEpoch object.Epoch
}

// RecordCommittedWrite records that RecordChangedRange has received the holder's writes up to last.
func (q *grantQueue) RecordCommittedWrite(last object.WritePosition) {
	if last.Epoch == q.committedWrite.Epoch {
		q.committedWrite.Count = max(q.committedWrite.Count, last.Count)
	}
}

// retainAbsentWriter keeps Record.AbsentWriter through the holder's revocation, if the fenced mirrors have only committed writes.
func (q *grantQueue) retainAbsentWriter() {
	q.earlierAbsentWriter = earlierAbsentWriter{}
	absent := q.AbsentWriter
	if absent.Client == 0 || q.round.recordedSize < absent.Size || q.committedWrite.Epoch != q.GrantEpoch {
		return
	}
	intact := q.findMirror(func(mirror *Mirror) bool {
		return mirror.isFenced() && q.wasGranted(mirror) && isCertainlyComplete(mirror)
	})
	if intact != nil && q.findLastWrite().Position.Count == q.committedWrite.Count {
		// An unacknowledged write on another mirror may yet extend the file.
		q.RecordChangedRange(absent.Size, absent.Size+1)
		q.earlierAbsentWriter = earlierAbsentWriter{q.AbsentWriter, q.GrantEpoch}
	}
}

// getEarlierAbsentWriter returns the zero value unless the invariant of earlierAbsentWriter applies.
func (q *grantQueue) getEarlierAbsentWriter() AbsentWriter {
	if q.earlierAbsentWriter.successorEpoch != q.AbsentWriter.GrantEpoch {
		return AbsentWriter{}
	}
	return q.earlierAbsentWriter.AbsentWriter
}

// restoreAbsentWriter replaces the record of a writer that has returned with earlier, which inherits its ChangedRanges.
func (q *grantQueue) restoreAbsentWriter(earlier AbsentWriter) {
	laterRanges := q.AbsentWriter.ChangedRanges
	q.AbsentWriter, q.earlierAbsentWriter = earlier, earlierAbsentWriter{}
	for _, changed := range laterRanges {
		q.RecordChangedRange(changed.Offset, changed.GetEnd())
	}
}
