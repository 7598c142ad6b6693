package objectstore

import "context"

// planHolesAroundPins lets the next checkpoint free the dead blocks of pinned segments that are not pinned. It is
// for a full store that can free nothing else, because a dead writer's entries stay unconfirmed until its lease ends.
func (s *Store) planHolesAroundPins(ctx context.Context) {
	plannedCount := 0
	for _, segment := range s.space.listPinnedSegments(location(s.log.writtenEnd.Load()).getSegment()) {
		if plannedCount == maxSegmentsPerRound || s.hasPunchFailed.Load() || ctx.Err() != nil {
			return
		}
		if s.planPinnedSegmentHoles(segment) {
			plannedCount++
		}
	}
}

func (s *Store) planPinnedSegmentHoles(segment segmentID) (isPlanned bool) {
	// A running checkpoint may be removing the segment, if its last pin has ended.
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	usage, isFound := s.space.getUsage(segment)
	if !isFound || s.isHybrid() && !segment.isFast() {
		return false
	}
	holes, _, err := s.findHoles(segment, usage, 1)
	if err != nil || holes.countBlocks() <= usage.holeCount {
		return false
	}
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.plannedHoles[segment] = holes
	return true
}

// listPinnedBlocks returns the blocks of segment to which an unconfirmed undoEntry points.
func (s *Store) listPinnedBlocks(segment segmentID) (blocks []uint64) {
	s.undo.mutex.Lock()
	defer s.undo.mutex.Unlock()
	for _, queue := range s.undo.unconfirmedByObject {
		for _, entry := range queue.entries {
			for _, block := range entry.blocks {
				if segment.containsBlock(block.pointer.location) {
					blocks = append(blocks, block.pointer.location.getBlock())
				}
			}
		}
	}
	return blocks
}

// countPinnedBytes returns the disk space of the blocks that unconfirmed entries need.
func (m *spaceMap) countPinnedBytes() uint64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return uint64(m.pinnedCount) * blockSize
}

// listPinnedSegments returns the pinned segments before end.
func (m *spaceMap) listPinnedSegments(end segmentID) (pinned []segmentID) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for segment, references := range m.undoBySegment {
		if segment < end && references.isPinned() {
			pinned = append(pinned, segment)
		}
	}
	return pinned
}
