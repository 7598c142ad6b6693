package objectstore

import (
	"maps"
	"slices"
)

// Cleaning a segment of an almost full store copies several live bytes for each dead one. Where the dead blocks
// form long runs, as after the deletion of a large object, the store punches holes into the file instead.
// The frame headers stay, because a rebuild of the index needs them.
//
// The cleaner only plans the holes. The next checkpoint punches them when it removes the dead
// segments, so no recovery can return to a state that references their blocks.

// minHoleBlocks keeps the later segments, which the file system puts into the holes, fast on a rotating disk.
const minHoleBlocks = 512 << 10 / blockSize

// holeCount is the number of a segment's blocks that are in holes.
type holeCount uint32

func (c holeCount) appendEncoding(buffer []byte) []byte { return appendIntegers(buffer, uint64(c)) }

func decodeHoleCount(d *decoder) holeCount { return holeCount(d.readBoundedInteger(1 << segmentShift)) }

// holeList has the block numbers of all holes of one segment, including those that are already punched.
type holeList []span

func (l holeList) countBlocks() (count holeCount) {
	for _, hole := range l {
		count += holeCount(hole.end - hole.start)
	}
	return count
}

// planHoles reports whether the next checkpoint will return at least half of the dead blocks of segment.
func (s *Store) planHoles(segment segmentID) bool {
	usage, _ := s.space.getUsage(segment)
	// A store with free space cleans only sparse segments, which is cheap and keeps that space contiguous.
	// An extent segment has no frame headers, which findHoles needs.
	if s.hasPunchFailed.Load() || s.isHybrid() || !s.space.getTotals().isLow() || usage.isAlmostEmpty() {
		return false
	}
	// Reading the headers of small frames would read the whole segment, and find no room for a hole.
	if s.space.getHeaderCount(segment)*minHoleBlocks > usage.blockCount {
		return false
	}
	holes, deadCount, err := s.findHoles(segment, usage, minHoleBlocks)
	// After an error the segment is cleaned, which reports or tolerates it.
	addedCount := int(holes.countBlocks()) - int(usage.holeCount)
	if err != nil || addedCount <= 0 || 2*addedCount < deadCount-int(usage.holeCount) {
		return false
	}
	return s.space.setPlannedHoles(segment, holes)
}

// findHoles returns the runs of at least minRunLength dead data blocks, and the number of all dead data blocks. It examines
// every page that a frame names, and omits a frame with a damaged header, so it relies on no page list.
func (s *Store) findHoles(segment segmentID, usage segmentUsage, minRunLength int) (holes holeList, deadCount int, err error) {
	var pages pageList
	var frames []span
	err = scanFrameHeaders(s.files, makeLocation(segment, 0), s.superblock.salt, func(header *frameHeader) {
		// A torn tail can follow the counted blocks.
		if start := header.location.getBlock(); start+header.countBlocks() <= uint64(usage.blockCount) {
			pages = pages.appendFrame(header)
			frames = append(frames, span{start + 1, start + header.countBlocks()})
		}
	})
	if err != nil {
		return nil, 0, err
	}
	isLive := make([]bool, usage.blockCount)
	for _, reference := range pages.sortUnique() {
		blocks, err := s.listBlocks(reference, func(pointer blockPointer) bool { return segment.containsBlock(pointer.getOccupiedLocation()) })
		if err != nil {
			return nil, 0, err
		}
		for _, block := range blocks {
			isLive[block.pointer.getOccupiedLocation().getBlock()] = true
		}
	}
	// A block gets its undoEntry before it dies, so this order misses none.
	for _, block := range s.listPinnedBlocks(segment) {
		if block < uint64(len(isLive)) {
			isLive[block] = true
		}
	}
	for _, frame := range frames {
		for start := frame.start; start < frame.end; {
			runLength := slices.Index(isLive[start:frame.end], true)
			if runLength < 0 {
				runLength = int(frame.end - start)
			}
			if runLength >= minRunLength {
				holes = append(holes, span{start, start + uint64(runLength)})
			}
			deadCount += runLength
			start += uint64(runLength) + 1
		}
	}
	return holes, deadCount, nil
}

// punchHoles requires a durable checkpoint that started after the holes were planned, and s.checkpointMutex.
func (s *Store) punchHoles(holesBySegment map[segmentID]holeList) {
	for segment, holes := range holesBySegment {
		if err := s.files.punchHoles(segment, holes); err == nil {
			s.space.setHoleCount(segment, holes.countBlocks())
		} else if !s.hasPunchFailed.Swap(true) {
			s.config.Logger.Warn("holes cannot be punched, so the cleaner copies segments", "segment", segment, "error", err)
		}
		s.space.finishPlannedHoles(segment)
	}
}

// loadHoleCounts follows the loading of the segments. The count of the last holes before
// a crash may be missing. They then count as dead blocks until they are punched again.
func (s *Store) loadHoleCounts(source *index) error {
	return scanTable(source, holeTable, decodeHoleCount, func(key indexKey, count holeCount) bool {
		s.space.setHoleCount(segmentID(key.fields[0]), count)
		return true
	})
}

func (m *spaceMap) setPlannedHoles(segment segmentID, holes holeList) (isAllowed bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.undoBySegment[segment].isPinned() {
		return false
	}
	// A running checkpoint may be removing a segment without live blocks.
	if m.usageBySegment[segment].liveCount > 0 {
		m.plannedHoles[segment] = holes
	}
	return true
}

func (m *spaceMap) listPlannedHoles() map[segmentID]holeList {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return maps.Clone(m.plannedHoles)
}

// finishPlannedHoles counts as progress even after a failure, because the segment can now be cleaned.
func (m *spaceMap) finishPlannedHoles(segment segmentID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.plannedHoles, segment)
	m.changed[segment] = struct{}{}
	m.freedSegmentCount++
}

func (m *spaceMap) setHoleCount(segment segmentID, count holeCount) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if previous, isFound := m.usageBySegment[segment]; isFound {
		usage := previous
		usage.holeCount = min(count, holeCount(usage.blockCount-usage.liveCount))
		m.setUsage(segment, previous, usage)
	}
}
