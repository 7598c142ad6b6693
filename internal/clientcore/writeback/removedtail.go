package writeback

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/bufferpool"
)

// While a mirror is unavailable, the server cannot tell whether it has the bytes beyond
// the size. It removes them before the next grant, even if they belong to written records.

// repeatWritesBeyond repeats the written records from the first that ends beyond fileSize, under a consecutive grant.
func (s *State) repeatWritesBeyond(fileSize uint64) {
	if index := slices.IndexFunc(s.records[:s.writtenCount], func(r record) bool { return r.getEnd() > fileSize }); index >= 0 {
		s.repeatRecordsFrom(index)
	}
}

// repeatRecordsFrom makes the written records from firstIndex on pending again. Each takes
// the bytes of the later records that overlap it, which a reader may have seen already.
func (s *State) repeatRecordsFrom(firstIndex int) {
	for index := firstIndex; index < s.writtenCount; index++ {
		repeated := &s.records[index]
		repeated.isWritten = false
		for _, later := range s.records[index+1:] {
			if later.wasStarted && repeated.overlaps(later.offset, later.getEnd()) {
				s.detachData(repeated)
				offset := max(repeated.offset, later.offset)
				copy(repeated.data[offset-repeated.offset:], later.data[offset-later.offset:])
			}
		}
	}
	s.writtenCount = firstIndex
	s.startedCount = firstIndex
}

// detachData replaces a buffer that an abandoned request may still read, and leaves that to the garbage collector.
func (s *State) detachData(detached *record) {
	if detached.wasAbandoned {
		data := append(bufferpool.Allocate(len(detached.data)), detached.data...)
		s.memorySize += int64(cap(data) - cap(detached.data))
		detached.data = data
		detached.wasAbandoned = false
	}
}

// hasSupersededPrefix reports whether another client's change has followed the written records.
// Only the reply to their commit tells whether they are in the file, so all later records wait for it.
func (s *State) hasSupersededPrefix() bool { return s.supersededThrough > s.removedCount }
