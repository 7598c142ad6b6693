package objectstore

import (
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// minPrefetchBlocks spares small reads the system calls of a prefetch.
const minPrefetchBlocks = 8

// Read fills buffer from offset, up to the object's length, which it also
// returns. It verifies every block, and durably marks those that fail.
func (s *Store) Read(id object.ID, access fencing.Access, offset uint64, buffer []byte) (count int, length uint64, err error) {
	s.readCount.Add(1)
	for {
		o, err := s.admitAccess(id, access, lockShared)
		if err != nil {
			return 0, 0, err
		}
		length = o.entry.header.Length
		count = int(min(uint64(len(buffer)), subtractSaturating(length, offset)))
		failures, err := o.readBytes(offset, buffer[:count])
		o.unlock()
		if err != nil {
			return 0, length, err
		}
		if len(failures) == 0 {
			return count, length, nil
		}
		if isRestored, err := s.recordDamage(id, failures); !isRestored || err != nil {
			return 0, length, errors.Join(newDamagedError(id, failures), err)
		}
	}
}

// readBytes stops at the first page that has a failure.
func (o *lockedObject) readBytes(offset uint64, buffer []byte) (failures []blockFailure, err error) {
	var current *page
	for isFirst := true; len(buffer) > 0 && len(failures) == 0 && err == nil; isFirst = false {
		if isFirst || offset%pageBytes == 0 {
			if current, err = o.getPage(offset / pageBytes); err != nil {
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
		switch {
		case start == holeLocation:
			clear(destination[:blockSize])
		case current.getPointer(block).isDamaged():
			failures = append(failures, blockFailure{block: block, location: start})
		default:
			blockCount = current.measureExtent(block, len(destination)/blockSize)
			extent := destination[:blockCount*blockSize]
			isRead := s.log.readUnwritten(start, extent) || readFile(start, extent) == nil
			for i := range blockCount {
				pointer, content := current.getPointer(block+uint64(i)), getBlockAt(extent, i)
				if isRead && computeChecksum(content) == pointer.checksum {
					continue
				}
				if failure, err := s.rereadBlock(block+uint64(i), pointer, content); err != nil {
					return nil, err
				} else if failure != nil {
					failures = append(failures, *failure)
				}
			}
		}
		block, destination = block+uint64(blockCount), destination[blockCount*blockSize:]
	}
	return failures, nil
}
