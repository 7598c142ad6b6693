package objectstore

import (
	"errors"
	"maps"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A fence with an object.Undo takes an object back to an earlier position of its own log. It prefers one with the
// content of the baseline, which it finds by the digest, because readers have seen that content since the revocation.
// Otherwise it takes the position that the metadata server had recorded by then, and keeps the later writes that a fenced mirror had too.
//
// Invariant: an undo starts only once all the blocks that it restores have passed their checksums. Its own
// records get entries too, and only the fence removes any, so a fence that is repeated after a crash completes it.

var errUndoImpossible = errors.New("the undo log does not lead to the requested position")

// undoPlan is the difference between an object and one of its earlier states.
type undoPlan struct {
	pointerByBlock map[uint64]blockPointer
	// addedRanges leave the written ranges.
	addedRanges []span
	length      uint64
	lastWrite   object.WritePosition
	writeTime   int64
}

// undoWrites applies undo, or changes nothing if that is impossible.
func (o *lockedObject) undoWrites(undo object.Undo) error {
	if o.entry.header.Presence != fencing.Present {
		return nil
	}
	// The blocks of confirmed entries must not disappear between their check and their copy.
	entries := o.store.listUndoEntries(o.id)
	for _, entry := range entries {
		o.store.space.addUndoReferences(entry, 0, 1)
		defer o.store.space.addUndoReferences(entry, 0, -1)
	}
	plan, err := undoSearch{object: o, baseline: undo.Baseline}.planUndo(entries)
	if err == nil {
		err = o.applyUndoPlan(plan)
	}
	if errors.Is(err, errUndoImpossible) && undo.IsNeededFor(o.getInfo().Status) {
		if plan, err = o.planUndoToSequence(entries, undo); err == nil {
			err = o.applyUndoPlan(plan)
		}
	}
	if errors.Is(err, errUndoImpossible) {
		return nil
	}
	return err
}

// newUndoPlan returns the plan that undoes nothing.
func (o *lockedObject) newUndoPlan() undoPlan {
	header := o.entry.header
	return undoPlan{
		pointerByBlock: map[uint64]blockPointer{}, length: header.Length,
		lastWrite: object.WritePosition{Epoch: header.writeEpoch, Count: header.writeCount}, writeTime: object.BaselineWriteTime,
	}
}

// planUndoToSequence takes entries newest first.
func (o *lockedObject) planUndoToSequence(entries []undoEntry, undo object.Undo) (undoPlan, error) {
	plan := o.newUndoPlan()
	// An earlier fence has removed the entries, whether or not it could undo their writes.
	if undo.SavedSequence == 0 || o.entry.header.isFenced() {
		return plan, errUndoImpossible
	}
	var records []undoEntry
	for _, entry := range entries {
		records = append(records, entry.listRecords()...)
	}
	isShared := findSharedRecords(records, undo)
	// A shared record has left content in its blocks that the other mirror has had, whatever preceded it here.
	isKept := map[uint64]bool{}
	length := plan.length
	for index, entry := range records {
		if entry.sequence == unknownSequence {
			return plan, errUndoImpossible
		}
		if entry.sequence <= undo.SavedSequence || entry.position.Epoch <= undo.OtherWriterEpoch {
			break
		}
		exceedsBaseline := length > max(entry.previousLength, undo.Baseline.Length)
		isExtension := length > entry.previousLength
		if length = entry.previousLength; isShared[index] && !exceedsBaseline {
			for number := entry.trace.blocks.start; number < entry.trace.blocks.end; number++ {
				isKept[number] = true
			}
			continue
		}
		for _, block := range entry.blocks {
			if !isKept[block.number] {
				plan.pointerByBlock[block.number] = block.pointer
			}
		}
		plan.addedRanges = append(plan.addedRanges, entry.addedRanges...)
		// Later appends go too, because they would follow a gap.
		if isExtension {
			plan.length = min(plan.length, entry.previousLength)
		}
		plan.lastWrite = object.WritePosition{Epoch: entry.position.Epoch, Count: entry.position.Count - 1}
		plan.writeTime = object.UndoneWriteTime
	}
	maps.DeleteFunc(plan.pointerByBlock, func(number uint64, _ blockPointer) bool { return number >= countBlocks(plan.length) })
	return plan, nil
}

func (o *lockedObject) applyUndoPlan(plan undoPlan) error {
	if err := o.rewriteBlocks(plan.pointerByBlock); err != nil {
		return err
	}
	for _, bytes := range plan.addedRanges {
		if _, err := o.commitRecord(record{header: o.entry.header, unwrittenBytes: bytes}); err != nil {
			return err
		}
	}
	header := o.entry.header
	header.Length, header.writeEpoch, header.writeCount, header.writeTime = plan.length, plan.lastWrite.Epoch, plan.lastWrite.Count, plan.writeTime
	return o.replaceHeader(header)
}

// undoSearch finds the latest writes of an object without which it has the content of a baseline.
type undoSearch struct {
	object   *lockedObject
	baseline object.Status
}

// planUndo takes entries newest first. A digest is a sum over blocks, so only a partial last block is read.
func (s undoSearch) planUndo(entries []undoEntry) (undoPlan, error) {
	plan := s.object.newUndoPlan()
	if plan.length < s.baseline.Length {
		return plan, errUndoImpossible
	}
	total, err := s.sumCurrentBlocks()
	for ; err == nil && total.digest != s.baseline.Digest; entries = entries[1:] {
		if len(entries) == 0 {
			return plan, errUndoImpossible
		}
		total, err = s.simulateUndo(entries[0], plan.pointerByBlock, total)
	}
	if len(plan.pointerByBlock) > 0 || plan.length > s.baseline.Length {
		plan.length, plan.lastWrite = s.baseline.Length, s.baseline.GetLastWrite()
	}
	return plan, err
}

// sumCurrentBlocks returns the summary of the object after a truncate to the baseline's length.
func (s undoSearch) sumCurrentBlocks() (total summary, err error) {
	o, lastPage := s.object, s.baseline.Length/pageBytes
	total = o.entry.summary
	err = o.store.scanSummaries(o.id, span{lastPage * pageBlocks, maxBlockCount}, func(_ uint64, pageSummary summary) bool {
		total = total.subtract(pageSummary)
		return true
	})
	if err != nil {
		return total, err
	}
	current, err := o.getPage(lastPage)
	for number := lastPage * pageBlocks; number < countBlocks(s.baseline.Length) && err == nil; number++ {
		var blockSummary summary
		blockSummary, err = s.summarizeBlock(number, current.getPointer(number))
		total = total.add(blockSummary)
	}
	return total, err
}

// summarizeBlock returns the contribution of one version of a block that starts before the baseline's length.
func (s undoSearch) summarizeBlock(number uint64, pointer blockPointer) (summary, error) {
	if number == s.baseline.Length/blockSize {
		content := make([]byte, blockSize)
		if err := s.object.store.readBlockVersion(pointer, content); err != nil {
			return summary{}, err
		}
		clear(content[s.baseline.Length%blockSize:])
		pointer.checksum = computeChecksum(content)
	}
	return pointer.getSummary(number), nil
}

// simulateUndo adds the blocks of entry to pointerByBlock, and returns what then becomes of the object's summary total.
func (s undoSearch) simulateUndo(entry undoEntry, pointerByBlock map[uint64]blockPointer, total summary) (summary, error) {
	for _, block := range entry.blocks {
		if block.number >= countBlocks(s.baseline.Length) {
			continue
		}
		pointer, isFound := pointerByBlock[block.number]
		if !isFound {
			current, err := s.object.getPage(block.number / pageBlocks)
			if err != nil {
				return total, err
			}
			pointer = current.getPointer(block.number)
		}
		removed, removedError := s.summarizeBlock(block.number, pointer)
		restored, restoredError := s.summarizeBlock(block.number, block.pointer)
		if err := errors.Join(removedError, restoredError); err != nil {
			return total, err
		}
		total = total.subtract(removed).add(restored)
		pointerByBlock[block.number] = block.pointer
	}
	return total, nil
}

// readBlockVersion fills content, which is zeroed, with a block that may be dead.
func (s *Store) readBlockVersion(pointer blockPointer, content []byte) error {
	if pointer.location == holeLocation {
		return nil
	}
	if _, hasSegment := s.space.getUsage(pointer.location.getSegment()); pointer.isDamaged() || !hasSegment {
		return errUndoImpossible
	}
	isRead := s.log.readUnwritten(pointer.location, content) || s.files.readCached(pointer.location, content) == nil
	if !isRead || computeChecksum(content) != pointer.checksum {
		return errUndoImpossible
	}
	return nil
}

// rewriteBlocks writes the given versions of blocks again. It changes nothing unless all are readable and fit.
func (o *lockedObject) rewriteBlocks(pointerByBlock map[uint64]blockPointer) error {
	var numbers []uint64
	var holes []span
	for _, number := range slices.Sorted(maps.Keys(pointerByBlock)) {
		switch last := len(holes) - 1; {
		case pointerByBlock[number].location != holeLocation:
			numbers = append(numbers, number)
		case last >= 0 && holes[last].end == number && number%pageBlocks != 0:
			holes[last].end++
		default:
			holes = append(holes, span{number, number + 1})
		}
	}
	if uint64(len(numbers))*blockSize > o.store.space.getTotals().undoBytes {
		return errUndoImpossible
	}
	if err := o.store.readBlockRuns(numbers, pointerByBlock, func(span, []byte) error { return nil }); err != nil {
		return err
	}
	for _, blocks := range holes {
		if _, err := o.commitRecord(record{header: o.entry.header, clearedBlocks: blocks}); err != nil {
			return err
		}
	}
	return o.store.readBlockRuns(numbers, pointerByBlock, func(bytes span, data []byte) error {
		o.store.log.awaitQueueSpace()
		return o.writeChunk(record{header: o.entry.header}, bytes, data)
	})
}

// readBlockRuns passes the blocks with the ascending numbers to visit, in runs that fit in a record.
func (s *Store) readBlockRuns(numbers []uint64, pointerByBlock map[uint64]blockPointer, visit func(bytes span, data []byte) error) error {
	for len(numbers) > 0 {
		count := 1
		for count < min(len(numbers), maxRecordBlocks) && numbers[count] == numbers[0]+uint64(count) {
			count++
		}
		data := make([]byte, count*blockSize)
		for index, number := range numbers[:count] {
			if err := s.readBlockVersion(pointerByBlock[number], getBlockAt(data, index)); err != nil {
				return err
			}
		}
		if err := visit(span{numbers[0], numbers[0] + uint64(count)}.scaleUp(blockSize), data); err != nil {
			return err
		}
		numbers = numbers[count:]
	}
	return nil
}
