package objectstore

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/durabledir"
)

// damagedSegmentSuffix names an empty file beside each segment whose check a restart must repeat.
const damagedSegmentSuffix = ".damaged"

// addDamagedSegment requests the check of segment. Its marker file is optional, because the disk may be full.
func (s *Store) addDamagedSegment(segment segmentID) {
	if _, isKnown := s.damagedSegments.LoadOrStore(segment, nil); isKnown {
		return
	}
	marker, err := s.config.FileSystem.Create(s.files.getPath(segment)+damagedSegmentSuffix, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(marker.Close(), durabledir.Sync(s.config.FileSystem, s.files.getDirectory(segment)))
	}
	if err != nil {
		s.config.Logger.Warn("the check of a damaged segment will not survive a restart", "segment", segment, "error", err)
	}
}

func (s *Store) loadDamagedSegments() error {
	segments, err := s.files.listAllFiles(damagedSegmentSuffix)
	for _, segment := range segments {
		s.damagedSegments.Store(segment, nil)
	}
	return err
}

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
			err := s.scrubSegment(ctx, segment.(segmentID))
			if _, isRequestedAgain := s.damagedSegments.Load(segment); err == nil && ctx.Err() == nil && !isRequestedAgain {
				err = s.config.FileSystem.RemoveAll(s.files.getPath(segment.(segmentID)) + damagedSegmentSuffix)
			}
			if err != nil && ctx.Err() == nil {
				s.config.Logger.Warn("scrub of a damaged segment failed", "segment", segment, "error", err)
			}
		}
	}
}

// scrubSegment finds the segment's pages from its frame headers. If those are
// damaged too, it searches the whole index.
func (s *Store) scrubSegment(ctx context.Context, segment segmentID) error {
	// An unreadable frame shows as live blocks that were not found.
	pages, _ := s.scanPageList(segment, ctx.Err)
	if len(pages) == 0 {
		pages, _ = s.readPageList(segment) // An extent segment has no frames.
	}
	foundCount := 0
	for _, reference := range pages.sortUnique() {
		blockCount, err := s.scrubPageOfSegment(reference, segment)
		if err != nil || ctx.Err() != nil {
			return err
		}
		foundCount += blockCount
	}
	if usage, _ := s.space.getUsage(segment); foundCount < int(usage.liveCount) {
		return s.scrubSegmentByIndex(ctx, segment)
	}
	return nil
}

func (s *Store) scrubSegmentByIndex(ctx context.Context, segment segmentID) error {
	for cursor := (ScrubCursor{}); ctx.Err() == nil; cursor.Offset += pageBytes {
		var found bool
		var err error
		if cursor, found, err = s.findNextPageGroup(cursor); !found {
			return err
		}
		if _, err := s.scrubPageOfSegment(cursor.getPage(), segment); err != nil {
			return err
		}
	}
	return nil
}

// scrubPageOfSegment scrubs a page if it has blocks in segment, and returns how many of those remain live.
func (s *Store) scrubPageOfSegment(reference pageReference, segment segmentID) (blockCount int, err error) {
	blocks, err := s.listStoredBlocks(reference, segment.containsBlock)
	if len(blocks) == 0 {
		return 0, err
	}
	if _, err := s.scrubPageGroup(reference); err != nil {
		return 0, err
	}
	blocks, err = s.listStoredBlocks(reference, segment.containsBlock)
	return len(blocks), err
}
