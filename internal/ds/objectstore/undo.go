package objectstore

import (
	"errors"
	"maps"
	"math/bits"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A fence with a baseline undoes the client writes that the baseline lacks. The store does not know which
// those are, but a digest is a sum over blocks, so it can compute the digest without any set of writes.
//
// Invariant: an undo starts only once its result is known to have the baseline's length and digest, and
// all its blocks have passed their checksums. A missing or outdated undoEntry can therefore only prevent it.

// reorderWindow is the number of overwrites before and after the baseline's last write that
// two mirrors may have applied in different orders. The search takes 2^reorderWindow steps.
const reorderWindow = 16

var errBaselineUnreachable = errors.New("the undo log does not lead to the baseline")

// restoreBaseline gives the object the content of baseline, or returns errBaselineUnreachable and changes nothing.
func (o *lockedObject) restoreBaseline(baseline object.Status) error {
	if o.entry.header.Presence != fencing.Present || o.entry.header.Length < baseline.Length {
		return errBaselineUnreachable
	}
	// The blocks of confirmed entries must not disappear between their check and their copy.
	for _, entry := range o.store.listUndoEntries(o.id) {
		o.store.space.addUndoReferences(entry, 0, 1)
		defer o.store.space.addUndoReferences(entry, 0, -1)
	}
	search := undoSearch{object: o, baseline: baseline}
	pointerByBlock, err := search.findReplacedBlocks()
	if err == nil {
		err = o.rewriteBlocks(pointerByBlock)
	}
	if err != nil {
		return err
	}
	header := o.entry.header
	if len(pointerByBlock) > 0 || header.Length > baseline.Length {
		header.Length, header.writeEpoch, header.writeCount = baseline.Length, baseline.WriteEpoch, baseline.WriteCount
	}
	header.writeTime = object.BaselineWriteTime
	return o.replaceHeader(header)
}

// undoSearch finds the overwrites that separate an object from a baseline that is not longer.
type undoSearch struct {
	object   *lockedObject
	baseline object.Status
}

// findReplacedBlocks returns the blocks that must be rewritten, apart from the truncate to the baseline's length.
func (s undoSearch) findReplacedBlocks() (map[uint64]blockPointer, error) {
	current, err := s.sumCurrentBlocks()
	if err != nil {
		return nil, err
	}
	difference := summary{digest: s.baseline.Digest}.subtract(current)
	entries := s.object.store.listUndoEntries(s.object.id)
	_, changes, err := s.simulateUndo(entries)
	if err != nil {
		return nil, err
	}
	pointerByBlock, changes, err := s.simulateUndo(selectUndoneEntries(entries[:len(changes)], changes, difference, s.baseline.GetLastWrite()))
	if err == nil && sumSummaries(changes).digest != difference.digest {
		return s.findMissingAppends(difference)
	}
	return pointerByBlock, err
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

// simulateUndo returns the blocks after the undo of entries, and the change of the object's
// summary by each entry. changes ends before the first entry for which that is unknown.
func (s undoSearch) simulateUndo(entries []undoEntry) (pointerByBlock map[uint64]blockPointer, changes []summary, err error) {
	pointerByBlock = map[uint64]blockPointer{}
	for _, entry := range entries {
		var change summary
		for _, block := range entry.blocks {
			if block.number >= countBlocks(s.baseline.Length) {
				continue
			}
			pointer, isFound := pointerByBlock[block.number]
			if !isFound {
				current, err := s.object.getPage(block.number / pageBlocks)
				if err != nil {
					return nil, nil, err
				}
				pointer = current.getPointer(block.number)
			}
			removed, removedError := s.summarizeBlock(block.number, pointer)
			restored, restoredError := s.summarizeBlock(block.number, block.pointer)
			if removedError != nil || restoredError != nil {
				return s.simulateUndo(entries[:len(changes)])
			}
			change = change.subtract(removed).add(restored)
			pointerByBlock[block.number] = block.pointer
		}
		changes = append(changes, change)
	}
	return pointerByBlock, changes, nil
}

// selectUndoneEntries returns entries whose changes add up to the digest of difference, if it finds
// any. entries is newest first and parallel to changes. lastWrite is that of the baseline.
func selectUndoneEntries(entries []undoEntry, changes []summary, difference summary, lastWrite object.WritePosition) []undoEntry {
	remainder, laterCount := difference, 0
	for index, entry := range entries {
		if remainder.digest == (object.Digest{}) {
			return entries[:index]
		}
		remainder = remainder.subtract(changes[index])
		if entry.position.Compare(lastWrite) > 0 {
			laterCount++
		}
	}
	if remainder.digest == (object.Digest{}) {
		return entries
	}
	// A meet-in-the-middle search for a subset of the entries around lastWrite.
	start, end := max(0, laterCount-reorderWindow), min(len(entries), laterCount+reorderWindow)
	remainder = difference.subtract(sumSummaries(changes[:start]))
	laterMaskByRemainder := map[object.Digest]int{}
	for mask, sum := range sumSubsets(changes[start:laterCount]) {
		laterMaskByRemainder[remainder.subtract(sum).digest] = mask
	}
	for earlierMask, sum := range sumSubsets(changes[laterCount:end]) {
		if laterMask, isFound := laterMaskByRemainder[sum.digest]; isFound {
			selected := slices.Clone(entries[:start])
			for mask := uint64(earlierMask)<<(laterCount-start) | uint64(laterMask); mask != 0; mask &= mask - 1 {
				selected = append(selected, entries[start+bits.TrailingZeros64(mask)])
			}
			return selected
		}
	}
	return selectWithDisplacedEntry(entries, changes, difference)
}

func sumSummaries(summaries []summary) (total summary) {
	for _, term := range summaries {
		total = total.add(term)
	}
	return total
}

// sumSubsets returns the sum of each subset of terms, at the index that is its bit mask.
func sumSubsets(terms []summary) []summary {
	sums := make([]summary, 1, 1<<len(terms))
	for _, term := range terms {
		for _, sum := range sums {
			sums = append(sums, sum.add(term))
		}
	}
	return sums
}

// readBlockVersion fills content, which is zeroed, with a block that may be dead.
func (s *Store) readBlockVersion(pointer blockPointer, content []byte) error {
	if pointer.location == holeLocation {
		return nil
	}
	if _, hasSegment := s.space.getUsage(pointer.location.getSegment()); !hasSegment {
		return errBaselineUnreachable
	}
	isRead := s.log.readUnwritten(pointer.location, content) || s.files.readCached(pointer.location, content) == nil
	if !isRead || computeChecksum(content) != pointer.checksum {
		return errBaselineUnreachable
	}
	return nil
}

// rewriteBlocks writes the given versions of blocks again. It changes nothing unless all are readable and fit.
func (o *lockedObject) rewriteBlocks(pointerByBlock map[uint64]blockPointer) error {
	numbers := slices.Sorted(maps.Keys(pointerByBlock))
	// The write that has filled the store may be among the undone ones, so the undo can use half of the reserves.
	if totals := o.store.space.getTotals(); uint64(len(numbers))*blockSize > max(totals.freeBytes, totals.diskFreeBytes/2) {
		return errBaselineUnreachable
	}
	if err := o.store.readBlockRuns(numbers, pointerByBlock, func(span, []byte) error { return nil }); err != nil {
		return err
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
