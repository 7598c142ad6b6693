package objectstore

import (
	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxSeekPageCount bounds the pages that one seek scans under the object's lock. What follows them counts as data.
const maxSeekPageCount = 65536

// SeekContent returns the first offset from offset on that is data, or with seeksHole in a hole. It returns
// object.MaxLength if there is none. A block of zeros is a hole, and a damaged block is data. It reads no data block.
func (s *Store) SeekContent(id object.ID, access fencing.Access, offset uint64, seeksHole bool) (uint64, error) {
	o, err := s.admitAccess(id, access, lockShared)
	if err != nil {
		return 0, err
	}
	defer o.unlock()
	findBlock := o.findDataBlock
	if seeksHole {
		findBlock = o.findHoleBlock
	}
	block, err := findBlock(min(offset/blockSize, maxBlockCount))
	return max(offset, block*blockSize), err
}

func (o *lockedObject) findDataBlock(start uint64) (uint64, error) {
	block, found, err := o.findInPage(start, true)
	if found || err != nil {
		return block, err
	}
	remaining := span{block, maxBlockCount}
	block = maxBlockCount
	pageCount := 0
	err = o.store.scanSummaries(o.id, remaining, func(number uint64, pageSummary summary) bool {
		if pageCount++; pageSummary.dataCount == 0 && pageCount < maxSeekPageCount {
			return true
		}
		block = getPageSpan(number).start
		return false
	})
	if err == nil && block < maxBlockCount {
		block, _, err = o.findInPage(block, true)
	}
	return block, err
}

func (o *lockedObject) findHoleBlock(start uint64) (uint64, error) {
	block, found, err := o.findInPage(start, false)
	if found || err != nil {
		return block, err
	}
	err = o.store.scanSummaries(o.id, span{block, block + maxSeekPageCount*pageBlocks}, func(number uint64, pageSummary summary) bool {
		// The scan omits a page that has only holes.
		if getPageSpan(number).start != block || pageSummary.dataCount < pageBlocks {
			return false
		}
		block += pageBlocks
		return true
	})
	if err == nil {
		block, found, err = o.findInPage(block, false)
	}
	if !found {
		return maxBlockCount, err
	}
	return block, err
}

// findInPage searches the page of the block start, from that block on. Without a match it returns the end of the page.
func (o *lockedObject) findInPage(start uint64, seeksData bool) (block uint64, found bool, err error) {
	current, err := o.getPage(start / pageBlocks)
	if err != nil {
		return 0, false, err
	}
	for block = start; block < getPageSpan(start/pageBlocks).end; block++ {
		if isData := current.getPointer(block).getSummary(block).dataCount > 0; isData == seeksData {
			return block, true, nil
		}
	}
	return block, false, nil
}
