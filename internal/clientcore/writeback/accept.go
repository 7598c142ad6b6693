package writeback

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
)

// CanAccept reports whether Write and Append may be called.
//
// They need a grant, which orders them before every later change by another
// client. They also wait for the backlog of earlier grants, because a writer that
// kept adding to it would reserve one grant after the other and starve the rest.
func (s *State) CanAccept() bool {
	return s.phase == phaseActive && s.removedCount+Sequence(s.writtenCount) >= s.backlogThrough
}

// Write copies data, up to the next multiple of the record size, and returns the number
// of bytes copied. data must not be empty. writeTime is in Unix nanoseconds.
func (s *State) Write(offset uint64, data []byte, writeTime int64) int {
	s.assertCanAccept()
	recordSize := uint64(s.getRecordSize())
	data = data[:min(uint64(len(data)), recordSize-offset%recordSize)]
	tail := s.findOpenTail(false)
	if tail == nil || offset/recordSize != tail.offset/recordSize || offset < tail.offset || offset > tail.getEnd() {
		tail = s.addRecord(record{offset: offset, isOverwrite: offset < s.fileSize}, len(data))
	}
	s.copyInto(tail, offset, data, writeTime)
	return len(data)
}

// Append copies all of data to the end of the file, and returns its offset there.
// fileSize must cover every change that preceded the grant, and this client's commits.
//
// Unlike Write, it splits data only if that exceeds the record size. A smaller append
// is therefore one WRITE, which needs no Announcement.
func (s *State) Append(fileSize uint64, data []byte, writeTime int64) uint64 {
	s.assertCanAccept()
	start := max(fileSize, s.end)
	recordSize := s.getRecordSize()
	for index := 0; index < len(data); index += recordSize {
		piece := data[index:min(index+recordSize, len(data))]
		offset := start + uint64(index)
		s.copyInto(s.prepareAppendRecord(offset, len(piece), index > 0), offset, piece, writeTime)
	}
	return start
}

// AppendFirstPart is Append for the start of an append of totalLength bytes, which must not exceed the record size. Its record has
// room for the rest, and is not sent before the next Append, Write or ReleaseTail, unless the grant stops accepting writes.
func (s *State) AppendFirstPart(fileSize uint64, data []byte, totalLength int, writeTime int64) uint64 {
	s.assertCanAccept()
	start := max(fileSize, s.end)
	s.copyInto(s.prepareAppendRecord(start, totalLength, false), start, data, writeTime)
	s.isTailHeld = true
	return start
}

// IsTailHeld reports whether the newest record waits for the rest of an AppendFirstPart.
func (s *State) IsTailHeld() bool { return s.isTailHeld && s.phase == phaseActive }

// ReleaseTail ends that wait.
func (s *State) ReleaseTail() { s.isTailHeld = false }

// prepareAppendRecord returns a record that ends at offset, and can take length bytes.
func (s *State) prepareAppendRecord(offset uint64, length int, continuesAppend bool) *record {
	if tail := s.findOpenTail(true); tail != nil && tail.getEnd() == offset && len(tail.data)+length <= s.getRecordSize() {
		return tail
	}
	return s.addRecord(record{offset: offset, isAppend: true, continuesAppend: continuesAppend}, length)
}

func (s *State) assertCanAccept() {
	if !s.CanAccept() {
		panic(fmt.Sprintf("writeback: write in phase %d with a backlog through record %d", s.phase, s.backlogThrough))
	}
}

// findOpenTail returns the newest record if it is of the given kind and can still change.
func (s *State) findOpenTail(isAppend bool) *record {
	if len(s.records) == 0 {
		return nil
	}
	if tail := &s.records[len(s.records)-1]; !tail.wasStarted && tail.isAppend == isAppend {
		return tail
	}
	return nil
}

// addRecord adds an empty record with room for capacity bytes.
func (s *State) addRecord(added record, capacity int) *record {
	if count := len(s.records); count > 0 {
		if tail := &s.records[count-1]; tail.getEnd() == added.offset && len(tail.data) == MaxRecordSize {
			capacity = MaxRecordSize // A stream fills this record too, so do not grow it in steps.
		}
	}
	added.data = bufferpool.Allocate(capacity)
	s.memorySize += int64(cap(added.data)) + recordOverhead
	s.records = append(s.records, added)
	return &s.records[len(s.records)-1]
}

func (s *State) copyInto(target *record, offset uint64, data []byte, writeTime int64) {
	index := int(offset - target.offset)
	length := max(len(target.data), index+len(data))
	if length > cap(target.data) {
		grown := append(bufferpool.Allocate(length), target.data...)
		s.memorySize += int64(cap(grown) - cap(target.data))
		bufferpool.Release(target.data)
		target.data = grown
	}
	target.data = target.data[:length]
	copy(target.data[index:], data)
	target.writeTime = writeTime
	s.ReleaseTail()
	s.end = max(s.end, target.getEnd())
	target.growsFile = target.growsFile || target.getEnd() > s.fileSize
	s.fileSize = max(s.fileSize, s.end)
}
