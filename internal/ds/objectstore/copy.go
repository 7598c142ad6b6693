package objectstore

import (
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MaxDigestCount limits the result of GetDigests.
const MaxDigestCount = 65536

// admitCopy locks an object whose minimum epoch is exactly epoch.
func (s *Store) admitCopy(id object.ID, epoch object.Epoch, mode lockMode) (lockedObject, error) {
	return s.admitAccess(id, fencing.Access{Mode: fencing.Copy, Epoch: epoch}, mode)
}

func checkAlignment(offset, length uint64) error {
	if offset%blockSize != 0 || length%blockSize != 0 {
		return fmt.Errorf("offset %d and length %d must be multiples of %d: %w", offset, length, blockSize, ErrInvalid)
	}
	return nil
}

// GetDigests returns the digests of count consecutive subranges from offset on.
// offset and subrangeLength are multiples of the block size. It reads no data
// block, and is cheapest when both are multiples of 1 MiB. A damaged block has
// a digest that differs from that of any content.
func (s *Store) GetDigests(id object.ID, epoch object.Epoch, offset, subrangeLength uint64, count int) ([]object.Digest, error) {
	if err := checkAlignment(offset, subrangeLength); err != nil {
		return nil, err
	}
	if count < 0 || count > MaxDigestCount || subrangeLength == 0 {
		return nil, fmt.Errorf("%d subranges of %d bytes, limit %d subranges: %w", count, subrangeLength, MaxDigestCount, ErrInvalid)
	}
	o, err := s.admitCopy(id, epoch, lockShared)
	if err != nil {
		return nil, err
	}
	defer o.unlock()

	subrangeBlocks := min(subrangeLength/blockSize, maxBlockCount)
	blocks := span{offset / blockSize, min(offset/blockSize+subrangeBlocks*uint64(count), maxBlockCount)}
	digests := make([]object.Digest, count)
	getSubrange := func(block uint64) uint64 { return (block - blocks.start) / subrangeBlocks }
	addSummary := func(block uint64, part summary) {
		digest := &digests[getSubrange(block)]
		*digest = summary{digest: *digest}.add(part).digest
	}
	var splitPages []uint64
	err = s.scanSummaries(id, blocks, func(number uint64, pageSummary summary) bool {
		covered := getPageSpan(number)
		if covered == covered.intersect(blocks) && getSubrange(covered.start) == getSubrange(covered.end-1) {
			addSummary(covered.start, pageSummary)
		} else {
			splitPages = append(splitPages, number)
		}
		return true
	})
	if err != nil {
		return nil, err
	}
	err = o.visitPointers(splitPages, blocks, func(block uint64, pointer blockPointer) bool {
		addSummary(block, pointer.getSummary(block))
		return true
	})
	return digests, err
}

// visitPointers visits the part of blocks that lies in pages, until visit returns false.
func (o *lockedObject) visitPointers(pages []uint64, blocks span, visit func(block uint64, pointer blockPointer) bool) error {
	for _, number := range pages {
		current, err := o.getPage(number)
		if err != nil {
			return err
		}
		covered := getPageSpan(number).intersect(blocks)
		for block := covered.start; block < covered.end; block++ {
			if !visit(block, current.getPointer(block)) {
				return nil
			}
		}
	}
	return nil
}

// PunchHole zeroes a block-aligned range and clears its damage. The length is
// unchanged. Like a Write, it is durable after the next Sync.
func (s *Store) PunchHole(id object.ID, epoch object.Epoch, hole object.Range) error {
	if err := checkAlignment(hole.Offset, hole.Length); err != nil {
		return err
	}
	bytes, err := checkRange(hole.Offset, hole.Length)
	if err != nil {
		return err
	}
	o, err := s.admitCopy(id, epoch, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	blocks := bytes.scaleDown(blockSize).intersect(span{0, countBlocks(o.entry.header.Length)})
	for !blocks.isEmpty() {
		step, err := o.limitPageCount(blocks, maxClearedPages)
		if err != nil {
			return err
		}
		if _, err := o.commitRecord(record{header: o.entry.header, clearedBlocks: step}); err != nil {
			return err
		}
		blocks.start = step.end
	}
	return nil
}

// limitPageCount returns the longest prefix of blocks in which the object has at most maxCount pages.
func (o *lockedObject) limitPageCount(blocks span, maxCount int) (span, error) {
	pages, err := o.store.listPages(o.id, blocks, maxCount+1)
	if len(pages) > maxCount {
		blocks.end = getPageSpan(pages[maxCount]).start
	}
	return blocks, err
}

// SetLength shortens or extends an object, which it creates if absent. Like a
// Write, it is durable after the next Sync.
func (s *Store) SetLength(id object.ID, epoch object.Epoch, length uint64) error {
	if _, err := checkRange(0, length); err != nil {
		return err
	}
	o, err := s.admitCopy(id, epoch, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	header := o.entry.header
	header.Presence, header.Length = fencing.Present, length
	return o.replaceHeader(header)
}

// SetPrefix replaces an object's Info.Prefix. It is durable after the next Sync, and never before an earlier change.
func (s *Store) SetPrefix(id object.ID, epoch object.Epoch, prefix object.CurrentPrefix) error {
	if _, err := checkRange(0, prefix.Length); err != nil {
		return err
	}
	o, err := s.admitCopy(id, epoch, lockExclusive)
	if err != nil {
		return err
	}
	defer o.unlock()
	header := o.entry.header
	header.prefix = prefix
	return o.replaceHeader(header)
}

// ListWrittenRanges returns up to limit of the merged byte ranges that partial
// writes have covered, from offset on and in order.
func (s *Store) ListWrittenRanges(id object.ID, epoch object.Epoch, offset uint64, limit int) ([]object.Range, error) {
	o, err := s.admitCopy(id, epoch, lockShared)
	if err != nil {
		return nil, err
	}
	defer o.unlock()
	if limit <= 0 || offset >= object.MaxLength {
		return nil, nil
	}
	// Starting at offset+1 excludes a range that ends at offset.
	spans, err := s.listWrittenSpans(id, span{offset + 1, object.MaxLength}, limit)
	return clipRanges(spans, offset), err
}

// ListDamagedRanges returns up to limit runs of damaged blocks, from offset on and in order.
func (s *Store) ListDamagedRanges(id object.ID, epoch object.Epoch, offset uint64, limit int) ([]object.Range, error) {
	o, err := s.admitCopy(id, epoch, lockShared)
	if err != nil {
		return nil, err
	}
	defer o.unlock()
	if o.entry.summary.damagedCount == 0 {
		return nil, nil
	}
	blocks := span{offset / blockSize, maxBlockCount}
	damagedPages, err := s.listDamagedPages(id, blocks)
	if err != nil {
		return nil, err
	}
	var spans []span
	err = o.visitPointers(damagedPages, blocks, func(block uint64, pointer blockPointer) bool {
		switch last := len(spans) - 1; {
		case !pointer.isDamaged():
		case last >= 0 && spans[last].end == block*blockSize:
			spans[last].end += blockSize
		case len(spans) < limit:
			spans = append(spans, span{block, block + 1}.scaleUp(blockSize))
		default:
			return false
		}
		return true
	})
	return clipRanges(spans, offset), err
}

// clipRanges converts spans of bytes that end after offset, without their part before it.
func clipRanges(spans []span, offset uint64) []object.Range {
	var ranges []object.Range
	for _, bytes := range spans {
		ranges = append(ranges, span{max(bytes.start, offset), bytes.end}.toRange())
	}
	return ranges
}
