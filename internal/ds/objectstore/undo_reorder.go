package objectstore

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// appendWindowBlocks is the number of blocks at the end of a baseline in which findMissingAppends searches.
const appendWindowBlocks = 256 << 20 / blockSize

// selectWithDisplacedEntry is selectUndoneEntries for two orders that differ in the position of one entry, by any distance.
func selectWithDisplacedEntry(entries []undoEntry, changes []summary, difference summary) []undoEntry {
	countByRemainder := map[object.Digest]int{difference.digest: 0}
	for index, change := range changes {
		difference = difference.subtract(change)
		countByRemainder[difference.digest] = index + 1
	}
	for index, change := range changes {
		if count, isFound := countByRemainder[change.digest]; isFound && count <= index {
			return append(slices.Clone(entries[:count]), entries[index])
		}
		if count, isFound := countByRemainder[summary{}.subtract(change).digest]; isFound && count > index {
			return slices.Concat(entries[:index], entries[index+1:count])
		}
	}
	return nil
}

// findMissingAppends returns one run of blocks whose replacement by holes changes the digest by difference.
// The baseline has such a hole if a later append reached it first. Appends have no undoEntry.
func (s undoSearch) findMissingAppends(difference summary) (map[uint64]blockPointer, error) {
	end := countBlocks(s.baseline.Length)
	startBySum := map[object.Digest]uint64{}
	var sum summary
	for number := end - min(end, appendWindowBlocks); number < end; {
		current, err := s.object.getPage(number / pageBlocks)
		if err != nil {
			return nil, err
		}
		for pageEnd := min(end, (number/pageBlocks+1)*pageBlocks); number < pageEnd; number++ {
			startBySum[sum.digest] = number
			blockSummary, err := s.summarizeBlock(number, current.getPointer(number))
			if err != nil {
				return nil, err
			}
			sum = sum.add(blockSummary)
			if start, isFound := startBySum[sum.add(difference).digest]; isFound {
				pointerByBlock := map[uint64]blockPointer{}
				for ; start <= number; start++ {
					pointerByBlock[start] = blockPointer{location: holeLocation}
				}
				return pointerByBlock, nil
			}
		}
	}
	return nil, errBaselineUnreachable
}
