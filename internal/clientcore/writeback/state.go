package writeback

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MaxRecordSize is the most data in one record, and so in one WRITE.
const MaxRecordSize = 1 << 20

// recordOverhead approximates the memory of a record apart from its data.
const recordOverhead = 96

// Sequence numbers the records of a file from 1, in the order of the writes.
type Sequence uint64

// record is one write, or several adjacent or overlapping writes of one kind.
type record struct {
	offset uint64
	// data is nil if another client's change has followed the record, which needs only a commit.
	data []byte
	// writeTime is the time of the latest merged write, in Unix nanoseconds.
	writeTime int64
	// position is that of the latest attempt to send the record.
	position object.WritePosition

	isAppend bool
	// continuesAppend means that the preceding record holds the start of the same append.
	continuesAppend bool
	// isOverwrite means that the record starts before the end of the file, and growsFile that it ends after it.
	isOverwrite, growsFile bool
	// wasStarted means that data can no longer change.
	wasStarted bool
	isWritten  bool
	// mayHaveLanded means that some attempt was not refused by every mirror.
	mayHaveLanded bool
	// wasAbandoned means that an unanswered request may still refer to data.
	wasAbandoned bool
}

func (r *record) getEnd() uint64 { return r.offset + uint64(len(r.data)) }

func (r *record) overlaps(offset, end uint64) bool { return r.offset < end && offset < r.getEnd() }

// State is the write-back state of one file. The zero State has no writes and no
// grant. It is not safe for concurrent use.
//
// Invariants: records start in order; writtenCount <= startedCount <= len(records);
// the written prefix is never sent again, except for an incomplete append at its end,
// for bytes that the server has removed, and after RepeatWrittenRecords.
type State struct {
	// RecordSize replaces MaxRecordSize unless it is zero. A simulation lowers it.
	RecordSize int

	records      []record
	removedCount Sequence
	startedCount int
	// writtenCount is the length of the longest prefix of written records.
	writtenCount int
	// inFlightCount includes records that have been discarded since their start.
	inFlightCount int
	memorySize    int64
	end           uint64
	// fileSize is the size of the file with all accepted writes.
	fileSize uint64

	// Records through flushThrough are sent without waiting for more data.
	flushThrough Sequence
	// isTailHeld is set by AppendFirstPart.
	isTailHeld bool
	// Records through saveThrough have a waiter. The next commit waits for the
	// records through commitTarget, which later waiters do not postpone.
	saveThrough, commitTarget Sequence

	phase phase
	// epoch is that of the current grant, or else of the latest one.
	epoch object.Epoch
	// sentCount counts the records that were started under that grant, as each mirror does.
	sentCount uint64
	// Records through backlogThrough were accepted under earlier grants.
	backlogThrough  Sequence
	isCommitRefused bool
	// Records through supersededThrough were written by the end of the grant with
	// supersededEpoch, which another client's change has followed.
	supersededThrough Sequence
	supersededEpoch   object.Epoch
	// isRolledBack means that EndGrant makes the written prefix pending too.
	isRolledBack bool
	// announced is the first record of the latest append announced under the current grant.
	announced Sequence
	// recallCount counts the recalls since the written prefix last grew.
	recallCount int
}

func (s *State) getRecordSize() int { return cmp.Or(s.RecordSize, MaxRecordSize) }

// GetRecordCount returns the number of unsaved records.
func (s *State) GetRecordCount() int { return len(s.records) }

// GetInFlightCount returns the number of records between StartWrite and FinishWrite.
func (s *State) GetInFlightCount() int { return s.inFlightCount }

// GetMemorySize returns the bytes of memory that the records occupy.
func (s *State) GetMemorySize() int64 { return s.memorySize }

// GetEnd returns the offset after the last unsaved byte, or 0 if there is none.
func (s *State) GetEnd() uint64 { return s.end }

// GetLast returns the sequence of the newest record ever accepted.
func (s *State) GetLast() Sequence { return s.removedCount + Sequence(len(s.records)) }

// GetRemoved returns the sequence of the newest record that has been saved or discarded.
func (s *State) GetRemoved() Sequence { return s.removedCount }

// GetWriteTime returns the time of the newest unsaved write. It is 0 if there is none, or
// if another client's change has followed that write.
func (s *State) GetWriteTime() int64 {
	if len(s.records) == 0 {
		return 0
	}
	return s.records[len(s.records)-1].writeTime
}

// Discard drops all records, which cannot be saved. It also stops the grant: a
// discarded record may be in flight, and a new one must not race with it.
func (s *State) Discard() {
	s.removeThrough(s.GetLast())
	s.Stop()
}

// removeThrough drops the records up to sequence last that are still in the log.
func (s *State) removeThrough(last Sequence) {
	if last <= s.removedCount {
		return
	}
	count := int(last - s.removedCount)
	s.releaseData(s.records[:count])
	s.memorySize -= int64(count) * recordOverhead
	s.records = slices.Delete(s.records, 0, count)
	s.removedCount = last
	s.startedCount = max(s.startedCount-count, 0)
	s.writtenCount = max(s.writtenCount-count, 0)
	s.updateEnd()
	if s.commitTarget <= last {
		s.commitTarget = s.saveThrough
	}
}

// releaseData makes records empty. A buffer that a request may still read is left to the garbage collector.
func (s *State) releaseData(records []record) {
	for index := range records {
		released := &records[index]
		s.memorySize -= int64(cap(released.data))
		if released.isWritten && !released.wasAbandoned && released.data != nil {
			bufferpool.Release(released.data)
		}
		released.offset = 0
		released.writeTime = 0
		released.data = nil
	}
}

func (s *State) updateEnd() {
	s.end = 0
	for index := range s.records {
		s.end = max(s.end, s.records[index].getEnd())
	}
}
