package writeback

import "github.com/marrick-sequencing/mirrorfs/internal/protocol/object"

// Written data is committed without a waiter once there is this much of it.
const (
	commitByteThreshold   = 8 << 20
	commitRecordThreshold = 128
)

// Prefix describes the oldest records.
type Prefix struct {
	Last      Sequence // sequence of the newest record in the prefix
	Count     int
	ByteCount int
	Start     uint64 // lowest offset of any record
	End       uint64 // offset after the last byte of any record, or 0 if the size must not change
	WriteTime int64  // time of the newest write, in Unix nanoseconds
	// LastWrite is that of the newest record. Its epoch can be that of an earlier grant.
	LastWrite object.WritePosition
	// SupersededEpoch is the epoch of the records' last grant if another client's change has followed it, or zero.
	SupersededEpoch object.Epoch
}

// continuesAppend reports whether the first count records end in the middle of an append.
func (s *State) continuesAppend(count int) bool {
	return count < len(s.records) && s.records[count].continuesAppend
}

// RequestSave makes the records through last due for writing and for a commit.
func (s *State) RequestSave(last Sequence) {
	for last > s.removedCount && s.continuesAppend(int(last-s.removedCount)) {
		last++
	}
	s.flushThrough = max(s.flushThrough, last)
	s.saveThrough = max(s.saveThrough, last)
	if s.commitTarget <= s.removedCount {
		s.commitTarget = s.saveThrough
	}
}

// GetCommittable returns the written records that a commit under the current grant can
// save. They end with a whole append, so that the size never reveals a part of one.
func (s *State) GetCommittable() Prefix {
	if s.phase == phaseNoGrant || s.isCommitRefused {
		return Prefix{}
	}
	count := s.countFinalRecords()
	prefix := Prefix{Last: s.removedCount + Sequence(count), Count: count}
	if s.hasSupersededPrefix() {
		prefix.SupersededEpoch = s.supersededEpoch
	}
	for index := range count {
		written := &s.records[index]
		prefix.ByteCount += len(written.data)
		if index == 0 || written.offset < prefix.Start {
			prefix.Start = written.offset
		}
		prefix.End = max(prefix.End, written.getEnd())
		prefix.WriteTime = written.writeTime
		prefix.LastWrite = written.position
	}
	return prefix
}

// IsCommitDue reports whether the caller should commit GetCommittable now.
func (s *State) IsCommitDue() bool {
	prefix := s.GetCommittable()
	_, isBarrierWaiting := s.getBarrierWait()
	switch {
	case prefix.Count == 0:
		return false
	case isBarrierWaiting, s.hasSupersededPrefix():
		return true
	case s.phase != phaseActive:
		return s.IsDrained()
	default:
		hasWaiter := s.commitTarget > s.removedCount && prefix.Last >= s.commitTarget
		return hasWaiter || prefix.ByteCount >= commitByteThreshold || prefix.Count >= commitRecordThreshold
	}
}

// ApplyCommit removes the records through last, which a commit has saved.
func (s *State) ApplyCommit(last Sequence) { s.removeThrough(last) }

// RefuseCommit records that the server has ended the current grant, so that nothing
// more can be saved under it.
func (s *State) RefuseCommit() {
	s.isCommitRefused = true
	s.Stop()
}

// RepeatWrittenRecords is RefuseCommit for a file that may lack written records, because of an
// old disk or a removed tail. It returns false if they cannot be sent again, because
// another client's change has followed them.
func (s *State) RepeatWrittenRecords() bool {
	s.RefuseCommit()
	s.isRolledBack = !s.hasSupersededPrefix()
	return s.isRolledBack
}
