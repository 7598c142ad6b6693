package writeback

import "github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"

// While a mirror is unavailable, the server cannot tell whether it has the bytes beyond
// the size. It removes them before the next grant, even if they belong to written records.

// repeatWritesBeyond makes the written bytes from fileSize on pending again, under a consecutive grant.
// The bytes before fileSize are not repeated, because that would undo a later overwrite for a while.
func (s *State) repeatWritesBeyond(fileSize uint64) {
	for index := s.writtenCount - 1; index >= 0; index-- {
		written := &s.records[index]
		written.isInFile = written.getEnd() <= fileSize
		if written.isInFile {
			continue
		}
		if written.offset < fileSize {
			s.trimRecord(written, fileSize)
		}
		written.isWritten = false
		s.writtenCount = index
		s.startedCount = index
	}
}

// trimRecord drops the bytes before offset. It leaves the old buffer, which
// an abandoned request may still read, to the garbage collector.
func (s *State) trimRecord(trimmed *record, offset uint64) {
	remaining := trimmed.data[offset-trimmed.offset:]
	data := append(bufferpool.Allocate(len(remaining)), remaining...)
	s.memorySize += int64(cap(data) - cap(trimmed.data))
	trimmed.offset = offset
	trimmed.data = data
}

// hasSupersededPrefix reports whether another client's change has followed the written records.
// Only the reply to their commit tells whether they are in the file, so all later records wait for it.
func (s *State) hasSupersededPrefix() bool { return s.supersededThrough > s.removedCount }
