package objectstore

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const (
	// A batch of moves ends once it has maxMoveBlocks blocks, which bounds its memory.
	maxMoveBlocks = 64 << 20 / blockSize
	// One step reads up to maxStepReadCount extents in parallel, and ends once it has maxStepBlocks blocks.
	maxStepReadCount = 16
	maxStepBlocks    = 4 << 20 / blockSize
	// The move of a page group with many versions releases the family's lock after maxMoveLockDuration,
	// or after the duration of the search that each hold repeats, if that is longer.
	maxMoveLockDuration = 100 * time.Millisecond
)

// blockMove is a block that was live at pointer. content is unverified.
type blockMove struct {
	block   uint64
	pointer blockPointer
	content []byte
	// destination, unless it is zero, has a verified copy in an extent.
	destination location
}

// isFollowedBy reports whether one record can move next after b.
func (b blockMove) isFollowedBy(next blockMove) bool {
	return next.block == b.block+1 && (next.destination == b.destination+1 || next.destination|b.destination == 0)
}

// pageMove holds the blocks to move of one page, in order.
type pageMove struct {
	pageReference
	blocks []blockMove
}

// blockMover copies live blocks to the head of the log, or in a hybrid store to extents. It reads them in log order, and
// writes them in object order, so that consecutive blocks of an object become one extent.
//
// It reads without a lock. Locations are never reused, so a block that still has the same
// pointer under the object's lock was live, in a file that existed, during the whole read.
type blockMover struct {
	store *Store
	// workStart is the end of the last pause.
	workStart time.Time
	// selectLockDuration returns how long one hold of a family's lock moves versions, after its search for shared blocks.
	selectLockDuration func(searchDuration time.Duration) time.Duration
}

func newBlockMover(s *Store) *blockMover {
	return &blockMover{store: s, workStart: time.Now(), selectLockDuration: func(searchDuration time.Duration) time.Duration {
		return max(maxMoveLockDuration, searchDuration)
	}}
}

// yieldDisk pauses in proportion to the work since the last pause.
func (m *blockMover) yieldDisk(ctx context.Context) error {
	if workDuration := time.Since(m.workStart); workDuration >= minCleaningStep {
		select {
		case <-ctx.Done():
		case <-time.After(selectCleaningPause(m.store.space.getTotals(), m.store.isIdle(), workDuration)):
		}
		m.workStart = time.Now()
	}
	return ctx.Err()
}

// movePages moves the stored blocks of pages whose location isSelected accepts. It reorders pages.
func (m *blockMover) movePages(ctx context.Context, pages pageList, isSelected func(location) bool) error {
	for pages = pages.sortUnique(); len(pages) > 0; {
		var batch []pageMove
		for blockCount := 0; len(pages) > 0 && blockCount < maxMoveBlocks; pages = pages[1:] {
			blocks, err := m.store.listStoredBlocks(pages[0], isSelected)
			if err != nil {
				return err
			}
			if len(blocks) > 0 {
				batch = append(batch, pageMove{pages[0], blocks})
				blockCount += len(blocks)
			}
			if err := m.yieldDisk(ctx); err != nil {
				return err
			}
		}
		if err := m.readBatch(ctx, batch); err != nil {
			return err
		}
		if err := m.writeBatch(ctx, batch); err != nil {
			return err
		}
	}
	return nil
}

// listStoredBlocks omits unreadable blocks, which keep their segment until they are restored or replaced.
func (s *Store) listStoredBlocks(reference pageReference, isSelected func(location) bool) ([]blockMove, error) {
	return s.listBlocks(reference, func(pointer blockPointer) bool { return pointer.isStored() && isSelected(pointer.location) })
}

// listBlocks lists a block once, however many versions of a page group point to it.
func (s *Store) listBlocks(reference pageReference, isSelected func(blockPointer) bool) (blocks []blockMove, err error) {
	o, err := s.lockRoot(reference.object, lockShared)
	if err != nil {
		return nil, err
	}
	defer o.unlock()
	group, err := s.loadPageGroup(reference)
	if err != nil {
		return nil, err
	}
	for _, version := range group.listVersions() {
		current, err := s.getPageVersion(reference, version)
		if err != nil {
			return nil, err
		}
		for slot := 0; current != nil && slot < len(current.pointers); slot++ {
			if pointer := current.pointers[slot]; isSelected(pointer) {
				blocks = append(blocks, blockMove{block: reference.page*pageBlocks + uint64(slot), pointer: pointer})
			}
		}
	}
	slices.SortFunc(blocks, compareBlockMoves)
	return slices.CompactFunc(blocks, func(a, b blockMove) bool { return compareBlockMoves(a, b) == 0 }), nil
}

func compareBlockMoves(a, b blockMove) int {
	return cmp.Or(cmp.Compare(a.block, b.block), cmp.Compare(a.pointer.location, b.pointer.location))
}

func compareBlockLocations(a, b blockMove) int {
	return cmp.Compare(a.pointer.location, b.pointer.location)
}

// readBatch sets the content of each block.
func (m *blockMover) readBatch(ctx context.Context, batch []pageMove) error {
	var blocks []*blockMove
	for _, move := range batch {
		for index := range move.blocks {
			blocks = append(blocks, &move.blocks[index])
		}
	}
	slices.SortFunc(blocks, func(a, b *blockMove) int { return compareBlockLocations(*a, *b) })
	for len(blocks) > 0 {
		segment := blocks[0].pointer.location.getSegment()
		count := 1
		for count < len(blocks) && blocks[count].pointer.location.getSegment() == segment {
			count++
		}
		if err := m.readBlocks(ctx, segment, blocks[:count]); err != nil {
			return err
		}
		blocks = blocks[count:]
	}
	return nil
}

// readBlocks reads blocks of one segment, which are in log order. It ignores the
// errors of the file: commitMove reads each wrong block again, and classifies the error.
func (m *blockMover) readBlocks(ctx context.Context, segment segmentID, blocks []*blockMove) error {
	buffer := allocateAligned(len(blocks) * blockSize)
	for index, block := range blocks {
		block.content = getBlockAt(buffer, index)
	}
	file, err := m.store.files.openDirect(segment)
	if err != nil {
		return ctx.Err()
	}
	defer file.Close()
	for len(blocks) > 0 {
		var reads sync.WaitGroup
		stepBlockCount := 0
		for readCount := 0; len(blocks) > 0 && readCount < maxStepReadCount && stepBlockCount < maxStepBlocks; readCount++ {
			start := blocks[0].pointer.location
			count := 1
			for count < min(len(blocks), maxRecordBlocks) && blocks[count].pointer.location == start+location(count) {
				count++
			}
			extent := buffer[:count*blockSize]
			reads.Go(func() { _ = readPadded(file, extent, start) })
			buffer = buffer[len(extent):]
			blocks = blocks[count:]
			stepBlockCount += count
		}
		reads.Wait()
		if err := m.yieldDisk(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (m *blockMover) writeBatch(ctx context.Context, batch []pageMove) error {
	if m.store.isHybrid() {
		extents, err := m.store.prewriteBatch(batch)
		if err != nil {
			return err
		}
		defer m.store.extents.releaseExtents(extents)
	}
	unsyncedCount := 0
	for _, move := range batch {
		if err := m.commitMove(ctx, move); err != nil {
			return err
		}
		// The log is durable in order, so a client's sync waits for every queued move.
		if unsyncedCount += len(move.blocks); unsyncedCount >= maxRecordBlocks && !m.store.isHybrid() && !m.store.space.getTotals().isLow() {
			unsyncedCount = 0
			if err := m.store.Sync(); err != nil {
				return err
			}
		}
		if err := m.yieldDisk(ctx); err != nil {
			return err
		}
	}
	return nil
}

// commitMove rewrites those blocks of move whose pointers are unchanged.
func (m *blockMover) commitMove(ctx context.Context, move pageMove) error {
	s := m.store
	var sharedFailures []blockFailure
	for end := pageVersion(math.MaxUint32); ; {
		startTime := time.Now()
		next, failures, err := m.moveVersions(move, end)
		if err != nil {
			return err
		}
		if sharedFailures, end = append(sharedFailures, failures...), next; end == rootVersion {
			break
		}
		// Without this pause, a queue of deletions in the family would advance by one for each hold of the lock.
		contexttime.Sleep(ctx, time.Since(startTime))
		// The blocks of deleted versions need no move, and their removal has no other goroutine.
		if _, err := s.removeDeletedObjects(ctx); err != nil {
			return err
		}
	}
	slices.SortFunc(sharedFailures, func(a, b blockFailure) int { return cmp.Compare(a.location, b.location) })
	return s.recordFamilyDamage(move.object, slices.Compact(sharedFailures))
}

// moveVersions is commitMove for the versions below end, newest first, during one hold of the lock. It returns the next end.
func (m *blockMover) moveVersions(move pageMove, end pageVersion) (_ pageVersion, sharedFailures []blockFailure, _ error) {
	s := m.store
	o, err := s.lockRoot(move.object, lockExclusive)
	if err != nil {
		return 0, nil, err
	}
	defer o.unlock()
	startTime := time.Now()
	group, err := s.loadPageGroup(move.pageReference)
	if err != nil {
		return 0, nil, err
	}
	isShared, err := group.findSharedLocations()
	if err != nil {
		return 0, nil, err
	}
	deadline := time.Now().Add(m.selectLockDuration(time.Since(startTime)))
	for _, version := range group.listVersions() {
		if version >= end {
			continue
		}
		failures, err := o.moveVersion(move, group, version, isShared)
		if _, isListed := group.findVersion(version); isListed {
			sharedFailures = append(sharedFailures, failures...)
		} else if err == nil {
			_, err = o.markDamaged(failures)
		}
		if err != nil || time.Now().After(deadline) {
			return version, sharedFailures, err
		}
	}
	return rootVersion, sharedFailures, nil
}

// findSharedLocations returns the set of the locations to which several versions point.
func (g *pageGroup) findSharedLocations() (map[location]bool, error) {
	isShared := map[location]bool{}
	for _, counted := range g.versions {
		current, err := g.getPage(counted.version)
		if err != nil {
			return nil, err
		}
		for occupied := range current.iterateLocations {
			_, isSeen := isShared[occupied]
			isShared[occupied] = isSeen
		}
	}
	return isShared, nil
}

// moveVersion rewrites the blocks of move to which version points.
func (o *lockedObject) moveVersion(move pageMove, group *pageGroup, version pageVersion, isShared map[location]bool) (failures []blockFailure, _ error) {
	current, err := group.getPage(version)
	if current == nil {
		return nil, err
	}
	template := record{header: o.entry.header}
	if _, isListed := group.findVersion(version); isListed {
		template = record{link: link{kind: linkMovedBlocks, version: version}, group: group}
	}
	// A damaged block must not move: recovery would take its frame for a torn write.
	var live []blockMove
	for slot, pointer := range current.pointers {
		index, isFound := slices.BinarySearchFunc(move.blocks, blockMove{block: move.page*pageBlocks + uint64(slot), pointer: pointer}, compareBlockMoves)
		if !isFound {
			continue
		}
		candidate := move.blocks[index]
		var failure *blockFailure
		if computeChecksum(candidate.content) != pointer.checksum {
			if failure, err = o.store.rereadBlock(candidate.block, pointer, candidate.content); err != nil {
				return nil, err
			}
		}
		if failure == nil {
			live = append(live, candidate)
		} else {
			failures = append(failures, *failure)
		}
	}
	for len(live) > 0 {
		r := template
		r.firstBlock, r.extentStart = live[0].block, live[0].destination
		var parts [][]byte
		hasSharedBlock := false
		for isInRun := true; isInRun; live = live[1:] {
			isInRun = len(live) > 1 && live[0].isFollowedBy(live[1])
			r.checksums = append(r.checksums, live[0].pointer.checksum)
			parts = append(parts, live[0].content)
			hasSharedBlock = hasSharedBlock || isShared[live[0].pointer.location]
		}
		if r.link.kind == linkMovedBlocks && !hasSharedBlock {
			r.link.span = span{r.firstBlock, r.firstBlock + uint64(len(parts))}
		}
		o.store.log.awaitQueueSpace()
		if _, err := o.commitRecord(r, parts...); err != nil {
			return nil, err
		}
	}
	return failures, nil
}
