package objectstore

import (
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ScrubCursor is a position in a pass over all blocks. The root of a family stands for all its members. The zero ScrubCursor is the start.
type ScrubCursor struct {
	Object object.ID
	Offset uint64
}

func (c ScrubCursor) getPage() pageReference { return pageReference{c.Object, c.Offset / pageBytes} }

// scrubBounds keeps new data from extending a pass. File IDs and lengths
// can grow faster than the cursor, which would then never return to the start.
type scrubBounds struct {
	isSet bool
	// lastFile is the highest file ID with data at the start of the pass.
	lastFile object.FileID
	// objectEnd has the length that the cursor's object had when the cursor entered it.
	objectEnd ScrubCursor
}

// Scrub verifies about maxBytes of blocks from cursor on, bypassing the page cache, and durably
// marks those that fail. next is the zero ScrubCursor when the pass has ended. After the error
// of a page, next follows that page. Scrub must not be called concurrently with itself.
func (s *Store) Scrub(cursor ScrubCursor, maxBytes uint64) (next ScrubCursor, bytesRead uint64, err error) {
	bounds := &s.scrubBounds
	if !bounds.isSet || cursor == (ScrubCursor{}) {
		lastFile, err := s.findLastFile()
		if err != nil {
			return cursor, 0, err
		}
		*bounds = scrubBounds{isSet: true, lastFile: lastFile}
	}
	for {
		next, found, err := s.findNextPageGroup(cursor)
		if !found {
			return next, bytesRead, err
		}
		if next.Object.File > bounds.lastFile {
			return ScrubCursor{}, bytesRead, nil
		}
		if next.Object != bounds.objectEnd.Object {
			length, err := s.measureFamily(next.Object)
			if err != nil {
				return cursor, bytesRead, err
			}
			bounds.objectEnd = ScrubCursor{Object: next.Object, Offset: length}
		}
		if next.Offset >= bounds.objectEnd.Offset {
			cursor = ScrubCursor{Object: next.Object, Offset: math.MaxUint64}
			continue
		}
		pageBytesRead, err := s.scrubPageGroup(next.getPage())
		cursor = ScrubCursor{Object: next.Object, Offset: next.Offset + pageBytes}
		if bytesRead += pageBytesRead; bytesRead >= maxBytes || err != nil {
			return cursor, bytesRead, err
		}
	}
}

// findLastFile returns the highest file ID that has data. It bisects, because the index has no reverse scan.
func (s *Store) findLastFile() (last object.FileID, err error) {
	for bit := object.FileID(1 << 63); bit != 0 && err == nil; bit >>= 1 {
		var found bool
		if _, found, err = s.findNextPageGroup(ScrubCursor{Object: object.ID{File: last | bit}}); found {
			last |= bit
		}
	}
	return last, err
}

// ScrubObject is Scrub for at most 1 MiB of one object, from offset on. It returns
// the offset at which to continue, which is object.MaxLength at the object's end.
func (s *Store) ScrubObject(id object.ID, offset uint64) (nextOffset uint64, err error) {
	next, found, err := s.findNextPage(ScrubCursor{Object: id, Offset: offset})
	if !found || next.Object != id {
		return object.MaxLength, err
	}
	_, err = s.scrubPage(id, next.Offset/pageBytes)
	return next.Offset + pageBytes, err
}

// findNextPage returns the first page from cursor on that has data, or the zero ScrubCursor.
func (s *Store) findNextPage(cursor ScrubCursor) (next ScrubCursor, found bool, err error) {
	err = scanValues(s.index, makeKey(summaryTable, cursor.Object, cursor.Offset/pageBytes), getTableEnd(summaryTable), decodePageEntry,
		func(key indexKey, _ pageEntry) bool {
			next = ScrubCursor{Object: key.getObject(), Offset: key.getPosition() * pageBytes}
			found = true
			return false
		})
	if err != nil {
		return cursor, false, err
	}
	return next, found, nil
}

func (s *Store) scrubPage(id object.ID, number uint64) (bytesRead uint64, err error) {
	o, err := s.lockObject(id, lockShared)
	if err != nil {
		return 0, err
	}
	current, err := o.getPage(number)
	var failures []blockFailure
	if current != nil && err == nil && o.entry.header.Presence == fencing.Present {
		bytesRead, failures, err = s.verifyPage(current, number)
	}
	o.unlock()
	if len(failures) > 0 {
		_, err = s.recordDamage(id, failures)
	}
	return bytesRead, err
}

// verifyPage reads the blocks of current from the disk. The caller holds their lock.
func (s *Store) verifyPage(current *page, number uint64) (bytesRead uint64, _ []blockFailure, _ error) {
	buffer := getFrameBuffer()
	defer frameBufferPool.Put(buffer)
	failures, err := s.readPageBlocks(current, number*pageBlocks, buffer[:len(current.pointers)*blockSize],
		func(start location, extent []byte) error {
			bytesRead += uint64(len(extent))
			return s.files.readDirect(start, extent)
		})
	return bytesRead, failures, err
}
