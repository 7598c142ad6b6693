package writeback

import (
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// phase is the stage of the client's write grant.
type phase uint8

const (
	// phaseNoGrant lasts from EndGrant to BeginGrant.
	phaseNoGrant phase = iota
	// phaseActive accepts and sends writes.
	phaseActive
	// phaseDraining sends the accepted writes, and accepts no more.
	phaseDraining
	// phaseStopped only lets the writes in flight finish.
	phaseStopped
)

// Outcome is what a new grant means for the unsaved writes.
type Outcome uint8

const (
	// Kept means that all of them can still be saved.
	Kept Outcome = iota
	// DataLost means that they were discarded, because they could have overwritten
	// or followed another client's later write or truncate.
	DataLost
	// AppendInterrupted means that they were discarded, because they are appends
	// that may be in the file already.
	AppendInterrupted
)

// HasEndedGrant reports whether epoch is that of a grant that has ended. The server offers it again if
// it has missed the end. The caller must return it unused, because an abandoned write could still land under it.
func (s *State) HasEndedGrant(epoch object.Epoch) bool {
	return s.phase == phaseNoGrant && epoch == s.epoch
}

// GetOverwrittenRange returns the smallest range that covers all records, unless one of them
// is superseded. The server makes the next grant consecutive if no other client has changed that range.
func (s *State) GetOverwrittenRange() object.Range {
	if s.phase != phaseNoGrant || s.hasSupersededPrefix() {
		return object.Range{}
	}
	start := s.end
	for index := range s.records {
		start = min(start, s.records[index].offset)
	}
	return object.Range{Offset: start, Length: s.end - start}
}

// NeedsOnlyCommit reports whether the next grant is needed for records that every mirror has already acknowledged.
func (s *State) NeedsOnlyCommit() bool {
	return s.phase == phaseNoGrant && s.writtenCount > 0 && s.writtenCount == len(s.records)
}

// BeginGrant starts a grant and decides the outcome of the writes from earlier ones.
// Unless there are none, fileSize must have been fetched after the grant.
func (s *State) BeginGrant(epochs object.GrantEpochs, fileSize uint64) Outcome {
	if s.phase != phaseNoGrant {
		panic(fmt.Sprintf("writeback: grant %d begins before grant %d has ended", epochs.Grant, s.epoch))
	}
	wasTruncated := epochs.Truncate > s.epoch
	hadOtherWriter := epochs.OtherWriter > s.epoch
	outcome := Kept
	if wasTruncated || hadOtherWriter {
		outcome = s.rebaseRecords(wasTruncated, fileSize)
	} else {
		s.repeatWritesBeyond(fileSize)
	}
	if outcome != Kept {
		s.removeThrough(s.GetLast())
	}
	s.phase = phaseActive
	s.fileSize = max(fileSize, s.end)
	s.epoch = epochs.Grant
	s.sentCount = 0
	s.backlogThrough = s.GetLast()
	s.isCommitRefused = false
	return outcome
}

// rebaseRecords adapts the records to a file that another client may have changed.
func (s *State) rebaseRecords(wasTruncated bool, fileSize uint64) Outcome {
	if unwritten := s.records[s.writtenCount:]; len(unwritten) > 0 {
		if wasTruncated || slices.ContainsFunc(unwritten, func(r record) bool { return !r.isAppend }) {
			return DataLost
		}
		// The server has recovered the size from the mirrors, so nothing has landed beyond it.
		if fileSize > unwritten[0].offset && s.mayHaveAppended() {
			return AppendInterrupted
		}
		moveRecords(unwritten, fileSize)
	}
	// The written prefix preceded the other change, and the server either recovered its size or will
	// refuse its commit. Committing its end now could extend a file that has since been truncated.
	if !s.hasSupersededPrefix() {
		s.supersededEpoch = s.epoch
		s.supersededThrough = s.removedCount + Sequence(s.writtenCount)
	}
	s.releaseData(s.records[:s.writtenCount])
	s.updateEnd()
	return Kept
}

// moveRecords makes appends adjacent, from offset on.
func moveRecords(appends []record, offset uint64) {
	for index := range appends {
		appends[index].offset = offset
		appends[index].mayHaveLanded = false
		offset = appends[index].getEnd()
	}
}

// Drain answers a recall: the accepted writes are sent, and no others are accepted.
// It returns the number of earlier recalls since the written prefix last grew, by
// which the caller lengthens the time that it gives the writes before it cancels them.
func (s *State) Drain() (stalledRecallCount int) {
	stalledRecallCount = s.recallCount
	if s.phase == phaseActive {
		s.phase = phaseDraining
		s.Flush()
		if !s.IsDrained() {
			s.recallCount++
		}
	}
	return stalledRecallCount
}

// Stop ends the accepting and sending of writes under the current grant, if there is one.
func (s *State) Stop() {
	if s.phase != phaseNoGrant {
		s.phase = phaseStopped
	}
}

// IsDrained reports whether no write is in flight, and Drain has none left to send.
func (s *State) IsDrained() bool {
	return s.inFlightCount == 0 && (s.phase != phaseDraining || s.startedCount == len(s.records))
}

// CountUnfinishedBytes returns the bytes that remain unsaved after the commit of GetCommittable.
func (s *State) CountUnfinishedBytes() (byteCount uint64) {
	for index := s.GetCommittable().Count; index < len(s.records); index++ {
		byteCount += uint64(len(s.records[index].data))
	}
	return byteCount
}

// NeedsNextGrant reports whether the return of the layout must reserve the next grant.
func (s *State) NeedsNextGrant() bool { return s.CountUnfinishedBytes() > 0 }

// EndGrant makes the records after the written prefix pending again. All records
// become due, because other clients wait while the next grant is reserved.
func (s *State) EndGrant() {
	if s.inFlightCount > 0 {
		panic(fmt.Sprintf("writeback: grant %d ends with %d writes in flight", s.epoch, s.inFlightCount))
	}
	// The server may remove an incomplete append before the next grant.
	s.writtenCount = s.countFinalRecords()
	s.announced = 0
	s.ReleaseTail()
	for index := s.writtenCount; index < s.startedCount; index++ {
		s.records[index].isWritten = false
	}
	s.startedCount = s.writtenCount
	if s.isRolledBack {
		s.repeatRecordsFrom(0)
		s.isRolledBack = false
	}
	s.phase = phaseNoGrant
	s.RequestSave(s.GetLast())
}
