package objectstore

import (
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// reconcileObjects corrects every object that the replay or the reference knows.
func (r *rebuilder) reconcileObjects() error {
	// The marker tables repeat part of the state of the objects that are not present. Other objects have the zero key.
	markerByObject := map[object.ID]indexKey{}
	addObject := func(key indexKey) { markerByObject[key.getObject()] = indexKey{} }
	err := scanTable(r.store.index, objectTable, decodeObjectEntry, func(key indexKey, _ objectEntry) bool {
		addObject(key)
		return true
	})
	if err != nil {
		return err
	}
	salvageTable(r.reference, objectTable, decodeObjectEntry, addObject)
	for _, t := range []table{tombstoneTable, garbageTable} {
		salvageTable(r.reference, t, decodeMarker, func(key indexKey) { markerByObject[key.getObject()] = key })
	}
	if err := r.reconcileFamilies(markerByObject); err != nil {
		return err
	}
	for id, markerKey := range markerByObject {
		if err := errors.Join(r.reconcileObject(id, markerKey), r.store.index.limitChanges()); err != nil {
			return err
		}
	}
	return nil
}

func (r *rebuilder) reconcileObject(id object.ID, markerKey indexKey) error {
	s := r.store
	replayed, _, err := getValue(s.index, makeKey(objectTable, id, 0), decodeObjectEntry)
	if err != nil {
		return err
	}
	expected, _, entryError := getValue(r.reference, makeKey(objectTable, id, 0), decodeObjectEntry)
	entry := objectEntry{header: expected.header, summary: replayed.summary}
	blockCount, hasExactPages, err := r.reconcilePages(id, &entry.summary)
	if err != nil {
		return err
	}
	if entryError != nil {
		entry.header = replayed.header
		if r.hasGap && hasExactPages {
			entry.header = inferHeader(replayed.header, markerKey, blockCount)
		}
	}
	s.replaceEntry(id, replayed, entry)

	truncation := makeRemovalRecord(entry.header, span{entry.header.Length, object.MaxLength})
	truncation.object = id
	truncation.unwrittenBytes = span{entry.header.Length, object.MaxLength}
	if entry, err = s.applyRecord(entry, &truncation, 0); err != nil {
		return err
	}
	isPresent := entry.header.Presence == fencing.Present
	matchesEntry := entryError == nil && (!isPresent || entry.summary == expected.summary)
	if r.hasGap && !hasExactPages && !matchesEntry {
		r.isInexact = true
	}
	if isPresent && entry.header.hasWrittenRanges {
		return r.restoreWrittenRanges(id)
	}
	return nil
}

// inferHeader corrects the replayed header of an object whose entry is unreadable,
// and whose last stored block precedes blockCount.
//
// A fence of a present object is unknown if its record was removed too. Its writer
// stays out nevertheless, because a filehandle is valid for one run of the server.
func inferHeader(header objectHeader, markerKey indexKey, blockCount uint64) objectHeader {
	// Only a hole follows the last stored block, and a lost truncation may have removed it.
	// If none did, the short object gives an error, whereas a long one would give false zeros.
	header.Length = min(header.Length, blockCount*blockSize)
	if markerKey.table == tombstoneTable {
		header.MinimumEpoch = object.Epoch(markerKey.fields[0])
	}
	switch {
	case markerKey != indexKey{} && header.Presence == fencing.Present:
		header.State = header.ApplyDelete(0)
	case header.Presence == fencing.Present && blockCount == 0:
		// The object is empty, or its tombstone has expired. An absent object stands for both.
		return objectHeader{State: fencing.State{MinimumEpoch: header.MinimumEpoch}}
	}
	return header
}

// reconcilePages gives each page of an object the summary that the reference has for
// it, and updates total. It returns the number of the block after the last mapped one.
// It changes nothing if the summaries are unreadable.
func (r *rebuilder) reconcilePages(id object.ID, total *summary) (blockCount uint64, isReadable bool, err error) {
	summaryByPage, isReadable := r.readSummaries(id)
	if !isReadable {
		return 0, false, nil
	}
	err = scanObject(r.store.index, summaryTable, id, decodePageEntry, func(number uint64, _ pageEntry) {
		if _, isFound := summaryByPage[number]; !isFound {
			summaryByPage[number] = summary{}
		}
	})
	if err != nil {
		return 0, false, err
	}
	for number, expected := range summaryByPage {
		replayed, err := r.store.getPage(id, number)
		if err != nil {
			return 0, false, err
		}
		restored := r.restorePage(makeKey(pageTable, id, number), replayed, expected)
		for block := number * pageBlocks; restored != replayed && block < getPageSpan(number).end; block++ {
			if restored.getPointer(block) == replayed.getPointer(block) {
				continue
			}
			if err := r.store.setPointers(id, span{block, block + 1}, total, restored.getPointer); err != nil {
				return 0, false, err
			}
		}
		if len(restored.pointers) > 0 {
			blockCount = max(blockCount, number*pageBlocks+uint64(len(restored.pointers)))
		}
	}
	return blockCount, true, nil
}

// readSummaries returns the reference's summary of each page of an object. Each page repeats its summary.
func (r *rebuilder) readSummaries(id object.ID) (summaryByPage map[uint64]summary, isReadable bool) {
	summaryByPage = map[uint64]summary{}
	if scanObject(r.reference, summaryTable, id, decodePageEntry, func(number uint64, found pageEntry) { summaryByPage[number] = found.summary }) == nil {
		return summaryByPage, true
	}
	var total summary
	pageError := scanObject(r.reference, pageTable, id, decodePage, func(number uint64, found *page) {
		summaryByPage[number] = found.summary
		total = total.add(found.summary)
	})
	// A backup lacks most pages.
	entry, _, entryError := getValue(r.reference, makeKey(objectTable, id, 0), decodeObjectEntry)
	return summaryByPage, pageError == nil && entryError == nil && total == entry.summary
}

// restorePage returns the page that has the expected summary, or one of damaged blocks.
// The last record of a stored block is its live one, so replayed can be wrong only
// where the page has a hole or damage, or where a frame header is damaged.
func (r *rebuilder) restorePage(key indexKey, replayed *page, expected summary) *page {
	if replayed != nil && replayed.summary == expected {
		return replayed
	}
	// The summary detects an unreadable page that was needed.
	stored, _, _ := getValue(r.reference, key, decodePage)
	id, number := key.getObject(), key.getPosition()%(1<<versionShift)
	blocks := getPageSpan(number)
	restored := &page{}
	for block := blocks.start; block < blocks.end && restored.summary != expected; block++ {
		if pointer := stored.getPointer(block); stored != nil && !pointer.isStored() {
			restored.setPointer(block, pointer.discardIfUnreadable())
		} else {
			restored.setPointer(block, replayed.getPointer(block))
		}
	}
	if restored.summary != expected {
		r.store.config.Logger.Error("rebuild could not locate the blocks of a page", "object", id, "offset", number*pageBytes)
		restored.pointers = slices.Repeat([]blockPointer{{location: damagedLocation}}, pageBlocks)
	}
	return restored
}

// restoreWrittenRanges is needed because the record of a moved block does not repeat its written range.
func (r *rebuilder) restoreWrittenRanges(id object.ID) error {
	var spans []span
	readError := scanObject(r.reference, writtenTable, id, decodeRangeStart, func(end uint64, start rangeStart) {
		spans = append(spans, span{uint64(start), end})
	})
	if readError != nil {
		r.isInexact = r.isInexact || r.hasGap
		return nil
	}
	err := r.store.removeWrittenRange(id, span{0, object.MaxLength})
	for _, bytes := range spans {
		r.store.putWrittenSpan(id, bytes)
	}
	return err
}
