package objectstore

import (
	"context"
	"errors"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	maxObjectsPerRound  = 4096
	maxSegmentsPerRound = 16
	// A round in a busy, almost full store cleans at most one in lowSpaceRoundDivisor segments.
	lowSpaceRoundDivisor = 64

	// A segment is cleaned when its live fraction is below the threshold for
	// the store's condition. Cleaning at fraction u rewrites u/(1-u) bytes for
	// each byte that it frees. A log of one-block groups is half headers, so a
	// busy store's threshold is below one half.
	ampleSpaceCleaningThreshold = 0.1
	busyCleaningThreshold       = 0.4
	idleCleaningThreshold       = 0.7
	lowSpaceCleaningThreshold   = 0.9

	// Deletions are spread over all segments, so a full store must also clean dense ones. While
	// writes wait, it rewrites at most 19 bytes for each byte that it frees, and otherwise 99.
	fullBusyDeadFraction = 0.05
	fullIdleDeadFraction = 0.01

	// A busy store with ample space cleans for a quarter of the time.
	cleaningPauseFactor = 3
	minCleaningStep     = 2 * time.Millisecond
	maxCleaningPause    = 200 * time.Millisecond
)

// runReclamation returns the space of deleted objects, tombstones and sparse segments,
// and defragments a quiet store, until ctx ends.
func (s *Store) runReclamation(ctx context.Context) error {
	defer s.backpressure.finishRound(true, 0)
	cleaner := newCleaner(s)
	defragmenter := newDefragmenter(s)
	for {
		hasMoreWork, err := s.reclaimForWriters(ctx, cleaner)
		if ctx.Err() != nil {
			return nil
		} else if err != nil {
			return err
		}
		if hasMoreWork {
			continue
		}
		// This goroutine is waiting, so the operations of the interval are those of requests.
		operationCount := s.countOperations()
		select {
		case <-ctx.Done():
			return nil
		case <-s.backpressure.requests:
		case <-time.After(maintenanceInterval):
			if s.countOperations()-operationCount > maxQuietOperationCount {
				continue
			}
			if err := defragmenter.rewritePages(ctx, s.ReadClock()); err != nil {
				return err
			}
		}
	}
}

// reclaimSpace does a bounded round of each task.
func (s *Store) reclaimSpace(ctx context.Context, cleaner *cleaner) (hasMoreWork bool, err error) {
	deletedCount, err := s.removeDeletedObjects(ctx)
	if err != nil {
		return false, err
	}
	watermarkKey := indexKey{tombstoneTable, [3]uint64{uint64(s.getWatermark())}}
	expired, err := s.listMarkedObjects(indexKey{table: tombstoneTable}, watermarkKey, maxObjectsPerRound)
	if err != nil {
		return false, err
	}
	for _, id := range expired {
		if err := s.expireTombstone(id); err != nil {
			return false, err
		}
	}
	hasDestaged, err := cleaner.destageIfDue(ctx)
	if err != nil {
		return false, err
	}
	cleanedCount, err := cleaner.cleanSparseSegments(ctx)
	return hasDestaged || deletedCount == maxObjectsPerRound || len(expired) == maxObjectsPerRound || cleanedCount > 0, err
}

// removeDeletedObjects removes the pages of up to maxObjectsPerRound deleted objects, and returns their number.
func (s *Store) removeDeletedObjects(ctx context.Context) (int, error) {
	deleted, err := s.listMarkedObjects(indexKey{table: garbageTable}, getTableEnd(garbageTable), maxObjectsPerRound)
	if err != nil {
		return 0, err
	}
	for _, id := range deleted {
		for nextBlock := uint64(0); nextBlock < maxBlockCount && ctx.Err() == nil; {
			if nextBlock, err = s.removeGarbage(id, nextBlock); err != nil {
				return 0, err
			}
		}
	}
	return len(deleted), nil
}

// removeGarbage removes some pages of a deleted object, which has none before
// firstBlock. It returns the block at which to continue.
func (s *Store) removeGarbage(id object.ID, firstBlock uint64) (nextBlock uint64, err error) {
	o, err := s.lockObject(id, lockExclusive)
	if err != nil {
		return 0, err
	}
	defer o.unlock()
	header := o.entry.header
	if !header.hasGarbage {
		return maxBlockCount, nil
	}
	step, err := o.limitPageCount(span{firstBlock, maxBlockCount}, maxClearedPages)
	if err != nil {
		return 0, err
	}
	header.hasGarbage = step.end < maxBlockCount
	_, err = o.commitRecord(makeRemovalRecord(header, step.scaleUp(blockSize)))
	return step.end, err
}

// expireTombstone also expires what remains of the root of the object's family.
func (s *Store) expireTombstone(id object.ID) error {
	root, err := s.removeExpiredEntry(id)
	if err == nil && root != id {
		_, err = s.removeExpiredEntry(root)
	}
	return err
}

// removeExpiredEntry leaves a root its family while that has pages. A restore of the metadata
// can make the root a copy target, which would otherwise take those pages for its own.
func (s *Store) removeExpiredEntry(id object.ID) (root object.ID, _ error) {
	o, err := s.lockObject(id, lockExclusive)
	if err != nil {
		return id, err
	}
	defer o.unlock()
	header, removal := o.entry.header, record{watermark: s.getWatermark()}
	if !header.CanExpire(removal.watermark) || header.hasGarbage {
		return id, nil
	}
	if header.family == id {
		if hasPages, err := s.hasPageGroups(id); err != nil {
			return id, err
		} else if hasPages {
			removal.header.family = id
		}
	}
	if removal.header != header {
		_, err = o.commitRecord(removal)
	}
	return header.getRoot(id), err
}

// cleaner moves the live blocks of sparse segments to the head of the log. A
// move is an ordinary record, and the emptied segment is freed by the next
// checkpoint, so cleaning has no crash-ordering rule of its own.
type cleaner struct {
	store *Store
	// skipped segments have live blocks that could not be found, because a
	// frame header is damaged or unreadable. Those blocks remain readable.
	skipped map[segmentID]struct{}
	// nextSearch limits the share of time spent on searching a large space map.
	nextSearch time.Time
	// destageTime is the start of the latest destaging.
	destageTime time.Time
}

func newCleaner(s *Store) *cleaner {
	return &cleaner{store: s, skipped: map[segmentID]struct{}{}, destageTime: time.Now()}
}

// selectCleaningThreshold raises a busy store's threshold gradually as its space
// runs out, because a segment that is cleaned later has fewer blocks to move.
func selectCleaningThreshold(totals spaceTotals, isIdle bool) float64 {
	switch {
	case totals.isFull() || (totals.isLow() && isIdle):
		return lowSpaceCleaningThreshold
	case totals.isLow():
		return lowSpaceCleaningThreshold - totals.getBusyHeadroom()*(lowSpaceCleaningThreshold-busyCleaningThreshold)
	case isIdle:
		return idleCleaningThreshold
	}
	return busyCleaningThreshold - totals.getSurplus()*(busyCleaningThreshold-ampleSpaceCleaningThreshold)
}

// selectMaxDeadFraction returns the share of dead blocks above which a segment is cleaned
// whatever its utilization. It rises with the free space, until the cleaning threshold takes over.
func selectMaxDeadFraction(totals spaceTotals, isIdle bool) float64 {
	if totals.isFull() {
		totals.freeBytes = 0
	}
	if isIdle {
		return fullIdleDeadFraction + totals.getHeadroom()*(1-idleCleaningThreshold)
	}
	return fullBusyDeadFraction + totals.getBusyHeadroom()
}

// selectSegments returns the candidates of one round in order, and how many of them to clean.
func (s *Store) selectSegments(threshold float64) (candidates []sparseSegment, maxCleanedCount int) {
	totals := s.space.getTotals()
	// Destaging empties the fast segments.
	end := min(location(s.log.writtenEnd.Load()).getSegment(), firstFastSegment)
	candidates = s.space.listSparseSegments(end, threshold, selectMaxDeadFraction(totals, s.isIdle()))
	if len(candidates) == 0 || s.isIdle() || totals.getBusyHeadroom() == 1 {
		return candidates, maxSegmentsPerRound
	}
	// The space is running out, and the best segment may be an old one that is denser than threshold.
	// A long round fills segments with old blocks alone, but must not free much more than writes need.
	maxCleanedCount = int(totals.logBytes / lowSpaceRoundDivisor / (s.space.segmentBlocks * blockSize))
	return s.space.listSparseSegments(end, threshold, fullBusyDeadFraction), min(max(1, maxCleanedCount), maxSegmentsPerRound)
}

func (c *cleaner) cleanSparseSegments(ctx context.Context) (cleanedCount int, err error) {
	s := c.store
	threshold := selectCleaningThreshold(s.space.getTotals(), s.isIdle())
	if s.needsCompactFiles() {
		if err := c.releaseHead(threshold); err != nil {
			return 0, err
		}
	}
	searchStart := time.Now()
	if searchStart.Before(c.nextSearch) && !s.isDelayingWrites() {
		return 0, nil
	}
	sparse, maxCleanedCount := s.selectSegments(threshold)
	c.nextSearch = searchStart.Add(100 * time.Since(searchStart))

	for _, candidate := range sparse {
		segment := candidate.id
		if cleanedCount == maxCleanedCount || ctx.Err() != nil {
			break
		}
		usage, _ := s.space.getUsage(segment)
		// Preallocation can take twice the moved bytes, and a failed write would stop the store.
		hasRoom := s.space.getTotals().diskFreeBytes > 2*(uint64(usage.liveCount)*blockSize+minPreallocationBytes)
		if _, isSkipped := c.skipped[segment]; isSkipped || !hasRoom || usage.liveCount == 0 || s.space.mustPostponeCleaning(segment) {
			continue
		}
		if err := c.cleanSegment(ctx, segment); err != nil {
			return cleanedCount, err
		}
		cleanedCount++
		s.backpressure.wakeWriters(false)
	}
	return cleanedCount, nil
}

// releaseHead removes recycled files, and ends the current segment if it is
// sparse or may occupy the whole of a recycled file.
func (c *cleaner) releaseHead(threshold float64) error {
	s := c.store
	if err := s.files.removeRecycledFiles(); err != nil {
		return err
	}
	if s.isHybrid() {
		if err := s.extents.releaseSparseSegment(threshold); err != nil {
			return err
		}
	}
	head, _ := s.log.getPosition()
	usage, _ := s.space.getUsage(head.getSegment())
	isSparse := usage.getUtilization() < threshold && uint64(usage.blockCount) >= min(s.space.segmentBlocks/2, 4*maxFrameBlocks)
	if isSparse || uint64(head.getSegment()) <= s.files.lastReusedSegment.Load() {
		return s.log.startSegment()
	}
	return nil
}

// selectCleaningPause returns the pause after workDuration of cleaning, which
// leaves the disk to writes. It shrinks to zero as the space runs out.
func selectCleaningPause(totals spaceTotals, isIdle bool, workDuration time.Duration) time.Duration {
	if isIdle || totals.isFull() {
		return 0
	}
	return min(maxCleaningPause, time.Duration(cleaningPauseFactor*totals.getHeadroom()*float64(workDuration)))
}

func (c *cleaner) cleanSegment(ctx context.Context, segment segmentID) error {
	s := c.store
	if s.planHoles(segment) {
		return s.writeCheckpointIf(s.space.getTotals().isFull)
	}
	moveError := s.emptySegment(ctx, segment)
	if err := s.Err(); err != nil || ctx.Err() != nil {
		return err
	}
	if usage, _ := s.space.getUsage(segment); usage.liveCount > 0 {
		s.config.Logger.Warn("segment cannot be cleaned", "segment", segment, "live_block_count", usage.liveCount, "error", moveError)
		c.skipped[segment] = struct{}{}
	}
	return s.writeCheckpointIf(s.space.getTotals().isFull)
}

// emptySegment moves the live blocks of segment. It reads nothing else of it, unless its page list is incomplete.
func (s *Store) emptySegment(ctx context.Context, segment segmentID) error {
	mover := newBlockMover(s)
	pages, err := s.readPageList(segment)
	if err != nil {
		return err
	}
	if err := mover.movePages(ctx, pages, segment.containsBlock); err != nil {
		return err
	}
	if usage, _ := s.space.getUsage(segment); usage.liveCount == 0 {
		return nil
	}
	pages, err = s.scanPageList(segment, func() error { return mover.yieldDisk(ctx) })
	return errors.Join(err, mover.movePages(ctx, pages, segment.containsBlock))
}
