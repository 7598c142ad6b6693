// Package writelog retains the writes to one file until they are saved.
//
// A write passes through three states: pending, in flight, and written (stable
// on every mirror of the current layout). It leaves the log when its layout
// commit is acknowledged. Writing the log again from its start, in order, gives
// the same file contents whatever part of it reached the mirrors before.
package writelog

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
)

// MaxRecordSize is the largest record. Append splits data at its multiples.
const MaxRecordSize = 1 << 20

// recordOverhead approximates the memory of a record apart from its data.
const recordOverhead = 96

// Record is one write, or several adjacent or overlapping writes merged. Its
// fields do not change while it is in flight.
type Record struct {
	Offset uint64
	Data   []byte

	wasStarted bool
	isWritten  bool
	// hasFailed means that an abandoned request may still refer to Data.
	hasFailed bool
}

func (r *Record) getEnd() uint64 { return r.Offset + uint64(len(r.Data)) }

func (r *Record) overlaps(offset, end uint64) bool { return r.Offset < end && offset < r.getEnd() }

// Sequence numbers the records of a log from 1, in the order of the writes.
type Sequence uint64

// Log is the ordered list of unsaved writes. The zero Log is empty. It is not
// safe for concurrent use.
//
// Invariants: records start in order; two overlapping records are never in
// flight together; writtenCount <= startedCount <= len(records).
type Log struct {
	records      []*Record
	inFlight     []*Record
	removedCount Sequence
	startedCount int
	writtenCount int // length of the longest prefix of written records
	memorySize   int64
	end          uint64
}

// GetRecordCount returns the number of unsaved records.
func (l *Log) GetRecordCount() int { return len(l.records) }

// GetInFlightCount returns the number of records between Start and Finish.
func (l *Log) GetInFlightCount() int { return len(l.inFlight) }

// GetMemorySize returns the bytes of memory that the records occupy.
func (l *Log) GetMemorySize() int64 { return l.memorySize }

// GetEnd returns the offset after the last unsaved byte, or 0 if the log is empty.
func (l *Log) GetEnd() uint64 { return l.end }

// GetLast returns the sequence of the newest record ever appended.
func (l *Log) GetLast() Sequence { return l.removedCount + Sequence(len(l.records)) }

// GetRemoved returns the sequence of the newest record that has left the log.
func (l *Log) GetRemoved() Sequence { return l.removedCount }

// Prefix describes the oldest records of a log.
type Prefix struct {
	Last      Sequence // sequence of the newest record in the prefix
	Count     int
	ByteCount int
	End       uint64 // offset after the last byte of any record in the prefix
}

// GetWrittenPrefix describes the longest prefix of written records.
func (l *Log) GetWrittenPrefix() Prefix {
	prefix := Prefix{Last: l.removedCount + Sequence(l.writtenCount), Count: l.writtenCount}
	for _, record := range l.records[:l.writtenCount] {
		prefix.ByteCount += len(record.Data)
		prefix.End = max(prefix.End, record.getEnd())
	}
	return prefix
}

// Append copies data, up to the next multiple of MaxRecordSize, into the log and
// returns the number of bytes copied. data must not be empty.
func (l *Log) Append(offset uint64, data []byte) int {
	data = data[:min(uint64(len(data)), MaxRecordSize-offset%MaxRecordSize)]
	l.end = max(l.end, offset+uint64(len(data)))
	capacity := len(data)
	if len(l.records) > 0 {
		tail := l.records[len(l.records)-1]
		isInSameBlock := offset/MaxRecordSize == tail.Offset/MaxRecordSize
		if !tail.wasStarted && isInSameBlock && tail.Offset <= offset && offset <= tail.getEnd() {
			l.mergeInto(tail, int(offset-tail.Offset), data)
			return len(data)
		}
		if offset == tail.getEnd() && len(tail.Data) == MaxRecordSize {
			capacity = MaxRecordSize // A stream fills this record too, so do not grow it in steps.
		}
	}
	record := &Record{Offset: offset, Data: append(bufferpool.Allocate(capacity), data...)}
	l.records = append(l.records, record)
	l.memorySize += int64(cap(record.Data)) + recordOverhead
	return len(data)
}

func (l *Log) mergeInto(record *Record, index int, data []byte) {
	length := max(len(record.Data), index+len(data))
	if length > cap(record.Data) {
		grown := append(bufferpool.Allocate(length), record.Data...)
		l.memorySize += int64(cap(grown) - cap(record.Data))
		bufferpool.Release(record.Data)
		record.Data = grown
	}
	record.Data = record.Data[:length]
	copy(record.Data[index:], data)
}

// HasStartable reports whether a pending record is ready to be written. The
// newest record stays open for merging until it is full or its sequence is at
// most flushThrough.
func (l *Log) HasStartable(flushThrough Sequence) bool {
	pendingCount := len(l.records) - l.startedCount
	if pendingCount != 1 {
		return pendingCount > 1
	}
	tail := l.records[l.startedCount]
	return l.GetLast() <= flushThrough || tail.wasStarted || tail.getEnd()%MaxRecordSize == 0
}

// Start marks the oldest pending record as in flight and returns it. It returns
// nil if HasStartable is false or that record overlaps a record in flight.
func (l *Log) Start(flushThrough Sequence) *Record {
	if !l.HasStartable(flushThrough) {
		return nil
	}
	record := l.records[l.startedCount]
	for _, other := range l.inFlight {
		if other.overlaps(record.Offset, record.getEnd()) {
			return nil
		}
	}
	record.wasStarted = true
	l.startedCount++
	l.inFlight = append(l.inFlight, record)
	return record
}

// Finish ends the write of a record. After a failure the written prefix stops
// before that record until Rewind.
func (l *Log) Finish(record *Record, isWritten bool) {
	index := slices.Index(l.inFlight, record)
	l.inFlight = slices.Delete(l.inFlight, index, index+1)
	record.isWritten = isWritten
	record.hasFailed = record.hasFailed || !isWritten
	for l.writtenCount < l.startedCount && l.records[l.writtenCount].isWritten {
		l.writtenCount++
	}
}

// Rewind makes every record pending again. No record may be in flight.
func (l *Log) Rewind() {
	if len(l.inFlight) > 0 {
		panic("writelog: Rewind with records in flight")
	}
	for _, record := range l.records[:l.startedCount] {
		record.isWritten = false
	}
	l.startedCount, l.writtenCount = 0, 0
}

// MarkStored makes the pending records up to sequence last written and empty. The
// file is known to include them, so they are committed but never written again.
func (l *Log) MarkStored(last Sequence) {
	if last <= l.removedCount {
		return
	}
	l.startedCount = int(last - l.removedCount)
	l.writtenCount = l.startedCount
	for _, record := range l.records[:l.writtenCount] {
		l.memorySize -= int64(cap(record.Data))
		*record = Record{wasStarted: true, isWritten: true}
	}
	l.updateEnd()
}

// FindOffset returns the offset of the oldest pending record at or above minimum, or minimum if there is none.
func (l *Log) FindOffset(minimum uint64) uint64 {
	for _, record := range l.records[l.startedCount:] {
		if record.Offset >= minimum {
			return record.Offset
		}
	}
	return minimum
}

// Move shifts the pending records at or above the offset from, so that from
// becomes to. They must be in ascending order.
func (l *Log) Move(from, to uint64) {
	for _, record := range l.records[l.startedCount:] {
		if record.Offset >= from {
			record.Offset += to - from // wraps around for a move backwards
		}
		l.end = record.getEnd()
	}
}

// RemoveThrough drops the records up to sequence last, because they are saved
// or can never be. It ignores records that have already left the log.
func (l *Log) RemoveThrough(last Sequence) {
	if last <= l.removedCount {
		return
	}
	count := int(last - l.removedCount)
	for _, record := range l.records[:count] {
		l.memorySize -= int64(cap(record.Data)) + recordOverhead
		if record.isWritten && !record.hasFailed && record.Data != nil {
			bufferpool.Release(record.Data)
		}
	}
	l.records = slices.Delete(l.records, 0, count)
	l.removedCount = last
	l.startedCount = max(l.startedCount-count, 0)
	l.writtenCount = max(l.writtenCount-count, 0)
	l.updateEnd()
}

func (l *Log) updateEnd() {
	l.end = 0
	for _, record := range l.records {
		l.end = max(l.end, record.getEnd())
	}
}

// Overlay is a copy of the unsaved bytes in a range, oldest first.
type Overlay []Record

// CopyRange returns the unsaved bytes in [offset, offset+length).
func (l *Log) CopyRange(offset uint64, length int) Overlay {
	var overlay Overlay
	end := offset + uint64(length)
	for _, record := range l.records {
		if !record.overlaps(offset, end) {
			continue
		}
		from, to := max(offset, record.Offset), min(end, record.getEnd())
		if from == offset && to == end {
			overlay = overlay[:0]
		}
		overlay = append(overlay, Record{Offset: from, Data: slices.Clone(record.Data[from-record.Offset : to-record.Offset])})
	}
	return overlay
}

// IsComplete reports whether the overlay is known to supply every byte of the
// range, of the given length, that it was copied from.
func (o Overlay) IsComplete(length int) bool { return len(o) > 0 && len(o[0].Data) == length }

// Apply copies the overlay into buffer, which holds the file's bytes from offset.
func (o Overlay) Apply(offset uint64, buffer []byte) {
	for _, patch := range o {
		copy(buffer[patch.Offset-offset:], patch.Data)
	}
}
