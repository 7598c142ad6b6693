package writeback

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// Write is a record in flight. Data does not change until FinishWrite.
type Write struct {
	Sequence Sequence
	Offset   uint64
	Data     []byte
}

// Result is the outcome of a Write on all mirrors of a grant.
type Result uint8

const (
	// Written means that every mirror holds the data durably.
	Written Result = iota
	// Refused means that every mirror answered that it did not apply the write.
	Refused
	// Unknown means that any mirror may have applied the write, or may still apply it.
	Unknown
)

// Flush makes all present records startable, without waiting for more data.
func (s *State) Flush() { s.flushThrough = s.GetLast() }

func (s *State) canSend() bool {
	return (s.phase == phaseActive || s.phase == phaseDraining) && !s.hasSupersededPrefix()
}

// hasStartable reports whether a pending record is ready to be written. The newest
// record stays open for merging until it is full or flushed.
func (s *State) hasStartable() bool {
	if pendingCount := len(s.records) - s.startedCount; pendingCount != 1 {
		return pendingCount > 1
	}
	tail := &s.records[s.startedCount]
	switch {
	case s.IsTailHeld():
		return false
	case s.GetLast() <= s.flushThrough:
		return true
	case tail.isAppend:
		return len(tail.data) == s.getRecordSize()
	default:
		return tail.getEnd()%uint64(s.getRecordSize()) == 0
	}
}

// StartWrite returns the next record to send to every mirror, if one may start.
//
// A record waits until the earlier ones that it overlaps are in the written prefix.
// Mirrors could otherwise apply the two in different orders, or a repetition of the
// earlier one could undo the later one.
func (s *State) StartWrite() (started Write, found bool) {
	if !s.canSend() || !s.hasStartable() || s.isAppendBlocked() {
		return Write{}, false
	}
	if _, isDue := s.GetAnnouncement(); isDue {
		return Write{}, false
	}
	if needsWrites, needsCommit := s.getBarrierWait(); needsWrites || needsCommit {
		return Write{}, false
	}
	if s.isOverlapBlocked() {
		return Write{}, false
	}
	return s.startNextRecord(), true
}

// isOverlapBlocked reports whether the next pending record overlaps one after the written prefix.
func (s *State) isOverlapBlocked() bool {
	next := &s.records[s.startedCount]
	for index := s.writtenCount; index < s.startedCount; index++ {
		if s.records[index].overlaps(next.offset, next.getEnd()) {
			return true
		}
	}
	return false
}

func (s *State) startNextRecord() Write {
	next := &s.records[s.startedCount]
	next.wasStarted = true
	s.sentCount++
	next.position = object.WritePosition{Epoch: s.epoch, Count: s.sentCount}
	s.startedCount++
	s.inFlightCount++
	return Write{Sequence: s.removedCount + Sequence(s.startedCount), Offset: next.offset, Data: next.data}
}

// FinishWrite records the result of a Write. A failure stops the grant: the first attempt
// could still arrive, and only the epoch of a new grant makes the mirrors refuse it.
func (s *State) FinishWrite(sequence Sequence, result Result) {
	s.inFlightCount--
	if result != Written {
		s.Stop()
	}
	if sequence <= s.removedCount {
		return
	}
	finished := &s.records[sequence-s.removedCount-1]
	finished.isWritten = result == Written
	finished.mayHaveLanded = finished.mayHaveLanded || result != Refused
	finished.wasAbandoned = finished.wasAbandoned || result == Unknown
	for s.writtenCount < s.startedCount && s.records[s.writtenCount].isWritten {
		if s.writtenCount++; !s.continuesAppend(s.writtenCount) {
			s.recallCount = 0
		}
	}
}
