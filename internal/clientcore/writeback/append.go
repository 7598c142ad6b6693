package writeback

import "slices"

// Announcement is the range of an append that has several records. The server must know
// it before the first one is sent, so that it can remove the append if it ends up torn.
type Announcement struct {
	Offset, End uint64
	first       Sequence
}

// endsAppend reports whether the record at index holds the last byte of an append.
func (s *State) endsAppend(index int) bool {
	return s.records[index].isAppend && !s.continuesAppend(index+1)
}

// isAppendBlocked reports whether an append makes the next pending record wait for earlier ones.
//
// After a crash, the server takes the size from a mirror's length. A record that completes an
// append must therefore not overtake one before it, which would leave a hole. The inner records
// of an announced append run in parallel, but beside no other write: the server compares the
// mirrors when it removes a torn append, and would repair any other difference.
func (s *State) isAppendBlocked() bool {
	next := &s.records[s.startedCount]
	unfinished := s.records[s.writtenCount:s.startedCount]
	switch isContinued := s.continuesAppend(s.startedCount + 1); {
	case next.continuesAppend && isContinued:
		return false
	case next.continuesAppend || isContinued:
		return len(unfinished) > 0
	default:
		return slices.ContainsFunc(unfinished, func(r record) bool {
			// Nor may a write beyond an append overtake it: the length would then cover an append that is missing.
			return r.continuesAppend || r.isAppend && r.offset < next.offset || next.isAppend && r.growsFile
		})
	}
}

// GetAnnouncement returns the announcement that the next pending record waits for, if any.
func (s *State) GetAnnouncement() (announcement Announcement, isDue bool) {
	index := s.startedCount
	first := s.removedCount + Sequence(index) + 1
	if !s.canSend() || !s.continuesAppend(index+1) || s.continuesAppend(index) || s.announced == first || s.isAppendBlocked() {
		return Announcement{}, false
	}
	last := index
	for !s.endsAppend(last) {
		last++
	}
	return Announcement{Offset: s.records[index].offset, End: s.records[last].getEnd(), first: first}, true
}

// ApplyAnnouncement records that the server has accepted announcement under the current grant.
func (s *State) ApplyAnnouncement(announcement Announcement) { s.announced = announcement.first }

// mayHaveAppended reports whether an append after the written prefix may be in the file.
// One whose last record has reached no mirror is not, because the server removes its rest.
func (s *State) mayHaveAppended() bool {
	for index := s.writtenCount; index < len(s.records); index++ {
		if s.endsAppend(index) && s.records[index].mayHaveLanded {
			return true
		}
	}
	return false
}

// countFinalRecords returns the length of the written prefix without an incomplete append.
func (s *State) countFinalRecords() int {
	count := s.writtenCount
	for count > 0 && s.continuesAppend(count) {
		count--
	}
	return count
}
