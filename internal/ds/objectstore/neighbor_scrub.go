package objectstore

import (
	"context"
	"slices"
	"time"
)

// runNeighborScrubs checks all live blocks of each segment in which damage is found,
// until ctx ends. A fault rarely ends at the border of an object, and the regular
// scrub would reach the neighbors only after days.
func (s *Store) runNeighborScrubs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(maintenanceInterval):
		}
		for segment := range s.damagedSegments.Range {
			s.damagedSegments.Delete(segment)
			if err := s.scrubSegment(ctx, segment.(segmentID)); err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("scrub of a damaged segment failed", "segment", segment, "error", err)
			}
		}
	}
}

// scrubSegment finds the segment's pages from its frame headers. If those are
// damaged too, it searches the whole index.
func (s *Store) scrubSegment(ctx context.Context, segment segmentID) error {
	candidates := newLiveCandidates(s, segment)
	// An unreadable frame shows as live blocks that were not found.
	_ = scanFrames(s.files, makeLocation(segment, 0), s.superblock.salt, func(header *frameHeader, _ []byte) error {
		for index := range header.records {
			if _, err := candidates.checkRecord(&header.records[index], header.location); err != nil {
				return err
			}
		}
		return ctx.Err()
	})
	foundCount := len(slices.DeleteFunc(candidates.isReferenced, func(isReferenced bool) bool { return !isReferenced }))
	if usage, _ := s.space.getUsage(segment); foundCount < int(usage.liveCount) {
		return s.scrubSegmentByIndex(ctx, segment)
	}
	for key := range candidates.loadedPages {
		if _, err := s.scrubPage(key.getObject(), key.getPosition()); err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

func (s *Store) scrubSegmentByIndex(ctx context.Context, segment segmentID) error {
	for cursor := (ScrubCursor{}); ctx.Err() == nil; cursor.Offset += pageBytes {
		var found bool
		var err error
		if cursor, found, err = s.findNextPage(cursor); !found {
			return err
		}
		if found, err = s.hasBlockInSegment(cursor, segment); found {
			_, err = s.scrubPage(cursor.Object, cursor.Offset/pageBytes)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) hasBlockInSegment(cursor ScrubCursor, segment segmentID) (bool, error) {
	o, err := s.lockObject(cursor.Object, lockShared)
	if err != nil {
		return false, err
	}
	defer o.unlock()
	current, err := s.getPage(cursor.Object, cursor.Offset/pageBytes)
	isInSegment := func(pointer blockPointer) bool { return pointer.location.getSegment() == segment }
	return current != nil && slices.ContainsFunc(current.pointers, isInSegment), err
}
