package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// minPrefetchBlocks spares small reads the system calls of a prefetch.
const minPrefetchBlocks = 8

// blockFailure is a block whose content at location could not be read correctly.
type blockFailure struct {
	block    uint64
	location location
}

func newDamagedError(id object.ID, failures []blockFailure) error {
	return fmt.Errorf("object %v, offset %d: %w", id, failures[0].block*blockSize, ErrDamaged)
}

// Read fills buffer from offset, up to the object's length, which it also
// returns. It verifies every block, and durably marks those that fail.
func (s *Store) Read(id object.ID, access fencing.Access, offset uint64, buffer []byte) (count int, length uint64, err error) {
	s.readCount.Add(1)
	o, err := s.admitAccess(id, access, lockShared)
	if err != nil {
		return 0, 0, err
	}
	length = o.entry.header.Length
	buffer = buffer[:min(uint64(len(buffer)), subtractSaturating(length, offset))]
	failures, err := o.readBytes(offset, buffer)
	o.unlock()
	if err != nil {
		return 0, length, err
	}
	if len(failures) > 0 {
		return 0, length, errors.Join(newDamagedError(id, failures), s.recordDamage(id, failures))
	}
	return len(buffer), length, nil
}

// readBytes stops at the first page that has a failure.
func (o *lockedObject) readBytes(offset uint64, buffer []byte) (failures []blockFailure, err error) {
	var current *page
	for isFirst := true; len(buffer) > 0 && len(failures) == 0 && err == nil; isFirst = false {
		if isFirst || offset%pageBytes == 0 {
			if current, err = o.store.getPage(o.id, offset/pageBytes); err != nil {
				return nil, err
			}
		}
		count := int(min(uint64(len(buffer)), pageBytes-offset%pageBytes))
		if offset%blockSize == 0 && count >= blockSize {
			count -= count % blockSize
			o.store.prefetchExtents(current, offset/blockSize, count/blockSize)
			failures, err = o.store.readPageBlocks(current, offset/blockSize, buffer[:count], o.store.files.readCached)
		} else {
			block := make([]byte, blockSize)
			failures, err = o.store.readPageBlocks(current, offset/blockSize, block, o.store.files.readCached)
			count = copy(buffer, block[offset%blockSize:])
		}
		buffer, offset = buffer[count:], offset+uint64(count)
	}
	return failures, err
}

// measureExtent counts the blocks from firstBlock on that are adjacent in the log, from 1 to maxCount.
func (p *page) measureExtent(firstBlock uint64, maxCount int) int {
	first, count := p.getPointer(firstBlock), 1
	for first.isStored() && count < maxCount && p.getPointer(firstBlock+uint64(count)).location == first.location+location(count) {
		count++
	}
	return count
}

// prefetchExtents starts the disk reads of all extents but the first, so that
// a file of small interleaved appends does not cost one disk latency per block.
func (s *Store) prefetchExtents(current *page, firstBlock uint64, blockCount int) {
	if blockCount < minPrefetchBlocks {
		return
	}
	writtenEnd := location(s.log.writtenEnd.Load())
	for i := current.measureExtent(firstBlock, blockCount); i < blockCount; {
		pointer, count := current.getPointer(firstBlock+uint64(i)), current.measureExtent(firstBlock+uint64(i), blockCount-i)
		if pointer.isStored() && pointer.location < writtenEnd {
			s.files.prefetchBlocks(pointer.location, count)
		}
		i += count
	}
}

// fileReader reads consecutive blocks from the segment files.
type fileReader func(start location, buffer []byte) error

// readPageBlocks reads and verifies whole blocks of one page, one extent at a
// time. The caller holds the object's lock.
func (s *Store) readPageBlocks(current *page, firstBlock uint64, destination []byte, readFile fileReader) ([]blockFailure, error) {
	var failures []blockFailure
	for block := firstBlock; len(destination) > 0; {
		start := current.getPointer(block).location
		blockCount := 1
		switch start {
		case holeLocation:
			clear(destination[:blockSize])
		case damagedLocation:
			failures = append(failures, blockFailure{block, start})
		default:
			blockCount = current.measureExtent(block, len(destination)/blockSize)
			extent := destination[:blockCount*blockSize]
			isRead := s.log.readUnwritten(start, extent) || readFile(start, extent) == nil
			for i := range blockCount {
				pointer, content := current.getPointer(block+uint64(i)), getBlockAt(extent, i)
				if isRead && computeChecksum(content) == pointer.checksum {
					continue
				}
				if isIntact, err := s.rereadBlock(pointer, content); err != nil {
					return nil, err
				} else if !isIntact {
					failures = append(failures, blockFailure{block + uint64(i), pointer.location})
				}
			}
		}
		block, destination = block+uint64(blockCount), destination[blockCount*blockSize:]
	}
	return failures, nil
}

// rereadBlock gives a suspect block a second read, from the disk itself:
// readahead that races with a direct write can leave a stale page in the page
// cache. Only a media error or a missing file counts as damage; any other
// error, such as a lack of descriptors, is returned.
func (s *Store) rereadBlock(pointer blockPointer, destination []byte) (isIntact bool, err error) {
	if !s.log.readUnwritten(pointer.location, destination) {
		err = s.files.readDirect(pointer.location, destination)
	}
	if errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && computeChecksum(destination) == pointer.checksum, err
}

// recordDamage is markDamaged for a caller that holds no lock.
func (s *Store) recordDamage(id object.ID, failures []blockFailure) error {
	o, err := s.lockObject(id, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	return o.markDamaged(failures)
}

// markDamaged durably marks the failed blocks that have not been replaced since they were read.
func (o *lockedObject) markDamaged(failures []blockFailure) error {
	markedCount := 0
	for _, failure := range failures {
		current, err := o.store.getPage(o.id, failure.block/pageBlocks)
		if err != nil {
			return err
		}
		if failure.location == damagedLocation || current.getPointer(failure.block).location != failure.location {
			continue
		}
		if _, err := o.commitRecord(record{header: o.entry.header, damagedBlocks: span{failure.block, failure.block + 1}}); err != nil {
			return err
		}
		o.store.damagedSegments.Store(failure.location.getSegment(), nil)
		markedCount++
	}
	if markedCount == 0 {
		return nil
	}
	o.store.config.Logger.Error("blocks failed verification", "object", o.id,
		"offset", failures[0].block*blockSize, "block_count", markedCount)
	return o.store.Sync()
}

// ScrubCursor is a position in a pass over all blocks. The zero ScrubCursor is the start.
type ScrubCursor struct {
	Object object.ID
	Offset uint64
}

// Scrub verifies about maxBytes of blocks from cursor on, bypassing the page
// cache, and durably marks those that fail. It always makes progress. next is
// the zero ScrubCursor when the pass has ended.
func (s *Store) Scrub(cursor ScrubCursor, maxBytes uint64) (next ScrubCursor, bytesRead uint64, err error) {
	for {
		next, found, err := s.findNextPage(cursor)
		if !found {
			return next, bytesRead, err
		}
		pageBytesRead, err := s.scrubPage(next.Object, next.Offset/pageBytes)
		if err != nil {
			return cursor, bytesRead, err
		}
		cursor = ScrubCursor{Object: next.Object, Offset: next.Offset + pageBytes}
		if bytesRead += pageBytesRead; bytesRead >= maxBytes {
			return cursor, bytesRead, nil
		}
	}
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
	err = scanValues(s.index, makeKey(summaryTable, cursor.Object, cursor.Offset/pageBytes), getTableEnd(summaryTable), decodeSummary,
		func(key indexKey, _ summary) bool {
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
	current, err := s.getPage(id, number)
	var failures []blockFailure
	if current != nil && err == nil && o.entry.header.Presence == fencing.Present {
		buffer := getFrameBuffer()
		defer frameBufferPool.Put(buffer)
		failures, err = s.readPageBlocks(current, number*pageBlocks, buffer[:len(current.pointers)*blockSize],
			func(start location, extent []byte) error {
				bytesRead += uint64(len(extent))
				return s.files.readDirect(start, extent)
			})
	}
	o.unlock()
	if len(failures) > 0 {
		err = s.recordDamage(id, failures)
	}
	return bytesRead, err
}
