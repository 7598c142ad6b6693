package objectstore

import (
	"cmp"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// commitRecord appends r and its data blocks to the log, and applies it to an
// object whose current entry is given. It returns the new entry and the
// location of the data. The caller holds the object's lock exclusively.
func (s *Store) commitRecord(entry objectEntry, r *record, parts ...[]byte) (objectEntry, location, error) {
	// Data has waited for an overdue checkpoint in admitData, so it alone never makes a fence wait here.
	if s.getBacklog() > 2 {
		if err := s.limitBacklog(); err != nil {
			return entry, 0, err
		}
	}
	s.changeGate.RLock()
	defer s.changeGate.RUnlock()
	return s.appendAndApply(entry, r, parts)
}

// appendAndApply is commitRecord for a caller that holds s.changeGate.
func (s *Store) appendAndApply(entry objectEntry, r *record, parts [][]byte) (objectEntry, location, error) {
	dataStart, err := s.log.appendRecord(r, parts)
	if err != nil {
		return entry, 0, err
	}
	s.tailBytes.Add(int64(1+len(r.checksums)) * blockSize)
	if s.isHybrid() {
		s.space.fast.addStagedBytes(int64(len(r.getFrameChecksums())) * blockSize)
	}
	// A failure here has stopped the store, so no checkpoint stores a partial change.
	entry, err = s.applyRecord(entry, r, dataStart)
	return entry, cmp.Or(r.extentStart, dataStart), err
}

// applyRecord changes the index and the space map. Replay uses it too. position is where the frame has, or would have, the data of r.
func (s *Store) applyRecord(previous objectEntry, r *record, position location) (objectEntry, error) {
	if r.isServiceState {
		state := slices.Clone(r.serviceState)
		s.serviceState.Store(&state)
		return previous, nil
	}
	dataStart := cmp.Or(r.extentStart, position)
	if r.extentStart != 0 {
		s.claimExtent(r)
	}
	if r.link.kind == linkMovedBlocks {
		return previous, s.applyBlockChanges(r, dataStart, nil)
	}
	if err := s.updateUndoLog(previous.header, r, position); err != nil {
		return previous, err
	}
	entry := objectEntry{header: r.header, summary: previous.summary}
	if err := s.applyBlockChanges(r, dataStart, &entry.summary); err != nil {
		return previous, err
	}
	if err := s.removeWrittenRange(r.object, r.unwrittenBytes); err != nil {
		return previous, err
	}
	if err := s.addWrittenRange(r.object, r.writtenBytes); err != nil {
		return previous, err
	}
	s.RaiseWatermark(r.watermark)
	s.replaceEntry(r.object, previous, entry)
	return entry, nil
}

func (s *Store) replaceEntry(id object.ID, previous, entry objectEntry) {
	if entry == (objectEntry{}) {
		s.index.setValue(makeKey(objectTable, id, 0), nil)
	} else {
		s.index.setValue(makeKey(objectTable, id, 0), entry)
	}
	if previousKey, key := previous.getMarkerKey(id), entry.getMarkerKey(id); key != previousKey {
		if previousKey != (indexKey{}) {
			s.index.setValue(previousKey, nil)
		}
		if key != (indexKey{}) {
			s.index.setValue(key, marker{})
		}
	}
	switch wasPresent, isPresent := previous.header.Presence == fencing.Present, entry.header.Presence == fencing.Present; {
	case isPresent && !wasPresent:
		s.objectCount.Add(1)
	case wasPresent && !isPresent:
		s.objectCount.Add(-1)
	}
}

func (s *Store) applyBlockChanges(r *record, dataStart location, total *summary) error {
	switch {
	case r.skipsBlocks:
		return nil
	case r.link.kind == linkPages:
		return s.applyPageLinks(r, total)
	case r.link.kind == linkBlocks:
		return s.applyBlockLinks(r, total)
	case r.link.kind == linkMovedBlocks:
		return s.applySharedMove(r, dataStart)
	}
	clearedPages, err := s.listPages(r.object, r.clearedBlocks, math.MaxInt)
	if err != nil {
		return err
	}
	for _, number := range clearedPages {
		if err := s.clearPageBlocks(r, number, total); err != nil {
			return err
		}
	}
	if err := s.applyDamage(r, total); err != nil {
		return err
	}
	s.space.addLiveBlocks(dataStart.getSegment(), len(r.checksums))
	return s.remapBlocks(r, span{r.firstBlock, r.firstBlock + uint64(len(r.checksums))}, total, func(block uint64) blockPointer {
		return blockPointer{location: dataStart + location(block-r.firstBlock), checksum: r.checksums[block-r.firstBlock]}
	})
}

// clearPageBlocks applies r.clearedBlocks to one page.
func (s *Store) clearPageBlocks(r *record, number uint64, total *summary) error {
	blocks := r.clearedBlocks.intersect(getPageSpan(number))
	if !r.header.hasFamily() || blocks != getPageSpan(number) {
		return s.remapBlocks(r, blocks, total, func(uint64) blockPointer { return blockPointer{} })
	}
	group, err := s.loadPageGroup(pageReference{r.header.family, number})
	if err != nil {
		return err
	}
	return group.replaceMemberPage(r.object, pageEntry{}, total)
}

// remapBlocks is setPointers for the object of r, which may have a family.
func (s *Store) remapBlocks(r *record, blocks span, total *summary, getPointer func(block uint64) blockPointer) error {
	if !r.header.hasFamily() {
		return s.setPointers(r.object, blocks, total, getPointer)
	}
	for !blocks.isEmpty() {
		group, err := s.loadPageGroup(pageReference{r.header.family, blocks.start / pageBlocks})
		if err == nil {
			err = group.setMemberPointers(r.object, blocks.intersect(getPageSpan(group.page)), total, getPointer)
		}
		if err != nil {
			return err
		}
		blocks.start = getPageSpan(group.page).end
	}
	return nil
}

func (s *Store) applyDamage(r *record, total *summary) error {
	marked := blockPointer{location: damagedLocation}
	if r.isUnreadable {
		current, err := s.getObjectPage(r.object, r.header, r.damagedBlocks.start/pageBlocks)
		if err != nil {
			return err
		}
		if pointer := current.getPointer(r.damagedBlocks.start); pointer.isStored() {
			marked = blockPointer{location: pointer.location | unreadableFlag, checksum: pointer.checksum}
		}
	}
	return s.remapBlocks(r, r.damagedBlocks, total, func(uint64) blockPointer { return marked })
}

// setPointers remaps blocks of an object without a family, releases their old locations, and updates the object's total.
func (s *Store) setPointers(id object.ID, blocks span, total *summary, getPointer func(block uint64) blockPointer) error {
	for block := blocks.start; block < blocks.end; {
		number := block / pageBlocks
		pageKey, summaryKey := makeKey(pageTable, id, number), makeKey(summaryTable, id, number)
		current, isMutable, err := getValue(s.index, pageKey, decodePage)
		if err != nil {
			return err
		}
		accountedCount := 0
		switch {
		case isMutable:
			accountedCount = cap(current.pointers)
		case current == nil:
			current = &page{}
		default:
			current = current.clone()
		}

		// The data blocks of a record are in one segment.
		if first := getPointer(block); first.isStored() && !current.hasBlockInSegment(first.location.getSegment()) {
			if err := s.addSegmentPage(first.location.getSegment(), pageReference{id, number}); err != nil {
				return err
			}
		}
		wasFragmented := current.isFragmented()
		*total = total.subtract(current.summary)
		var releasedSegment segmentID
		releasedCount := 0
		for end := min(blocks.end, getPageSpan(number).end); block < end; block++ {
			next := getPointer(block)
			previous := current.setPointer(block, next)
			if !previous.occupiesSpace() || previous.location == next.getOccupiedLocation() {
				continue
			}
			if segment := previous.getOccupiedLocation().getSegment(); segment != releasedSegment {
				s.space.addLiveBlocks(releasedSegment, -releasedCount)
				releasedSegment, releasedCount = segment, 0
			}
			releasedCount++
		}
		s.space.addLiveBlocks(releasedSegment, -releasedCount)
		*total = total.add(current.summary)
		switch isFragmented := current.isFragmented(); {
		case isFragmented && !wasFragmented:
			s.index.setValue(makeKey(fragmentedTable, id, number), marker{})
		case wasFragmented && !isFragmented:
			s.index.setValue(makeKey(fragmentedTable, id, number), nil)
		}

		if len(current.pointers) == 0 {
			s.index.setValue(pageKey, nil)
			s.index.setValue(summaryKey, nil)
			continue
		}
		if !isMutable {
			s.index.setValue(pageKey, current)
		}
		s.index.setValue(summaryKey, pageEntry{isMapped: true, summary: current.summary})
		s.index.changedBytes.Add(int64(cap(current.pointers)-accountedCount) * blockPointerBytes)
	}
	return nil
}

func (p *page) clone() *page { return &page{summary: p.summary, pointers: slices.Clone(p.pointers)} }

// getPage returns a page of an object without a family.
func (s *Store) getPage(id object.ID, number uint64) (*page, error) {
	return s.getPageVersion(pageReference{id, number}, rootVersion)
}

// scanSummaries visits the existing pages that blocks touches.
func (s *Store) scanSummaries(id object.ID, blocks span, visit func(number uint64, pageSummary summary) bool) error {
	if blocks.isEmpty() {
		return nil
	}
	return s.scanPageEntries(id, blocks.scaleDown(pageBlocks), func(number uint64, entry pageEntry) bool { return visit(number, entry.summary) })
}

func (s *Store) scanPageEntries(id object.ID, pages span, visit func(number uint64, entry pageEntry) bool) error {
	return scanValues(s.index, makeKey(summaryTable, id, pages.start), makeKey(summaryTable, id, pages.end), decodePageEntry,
		func(key indexKey, entry pageEntry) bool { return visit(key.getPosition(), entry) })
}

// listPages returns up to limit numbers of the pages that may map part of blocks.
func (s *Store) listPages(id object.ID, blocks span, limit int) ([]uint64, error) {
	if blocks.isEmpty() {
		return nil, nil
	}
	if pages := blocks.scaleDown(pageBlocks); pages.end == pages.start+1 {
		return []uint64{pages.start}, nil
	}
	var numbers []uint64
	err := s.scanSummaries(id, blocks, func(number uint64, _ summary) bool {
		numbers = append(numbers, number)
		return len(numbers) < limit
	})
	return numbers, err
}

// listWrittenSpans returns up to limit written ranges that overlap or touch bytes.
func (s *Store) listWrittenSpans(id object.ID, bytes span, limit int) ([]span, error) {
	var spans []span
	err := scanValues(s.index, makeKey(writtenTable, id, bytes.start), makeKey(writtenTable, id, math.MaxUint64), decodeRangeStart,
		func(key indexKey, start rangeStart) bool {
			if uint64(start) > bytes.end {
				return false
			}
			spans = append(spans, span{uint64(start), key.getPosition()})
			return len(spans) < limit
		})
	return spans, err
}

func (s *Store) putWrittenSpan(id object.ID, bytes span) {
	if !bytes.isEmpty() {
		s.index.setValue(makeKey(writtenTable, id, bytes.end), rangeStart(bytes.start))
	}
}

// takeWrittenSpans removes the written ranges that overlap or touch bytes, and
// returns the smallest span that covers them and bytes.
func (s *Store) takeWrittenSpans(id object.ID, bytes span) (span, error) {
	spans, err := s.listWrittenSpans(id, bytes, math.MaxInt)
	for _, taken := range spans {
		s.index.setValue(makeKey(writtenTable, id, taken.end), nil)
		bytes = span{min(bytes.start, taken.start), max(bytes.end, taken.end)}
	}
	return bytes, err
}

func (s *Store) addWrittenRange(id object.ID, bytes span) error {
	if bytes.isEmpty() {
		return nil
	}
	merged, err := s.takeWrittenSpans(id, bytes)
	s.putWrittenSpan(id, merged)
	return err
}

func (s *Store) removeWrittenRange(id object.ID, bytes span) error {
	if bytes.isEmpty() {
		return nil
	}
	merged, err := s.takeWrittenSpans(id, bytes)
	s.putWrittenSpan(id, span{merged.start, bytes.start})
	s.putWrittenSpan(id, span{bytes.end, merged.end})
	return err
}
