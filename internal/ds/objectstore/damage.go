package objectstore

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A block that fails its checksum is damaged for good. A block that the disk does not return is unreadable:
// it counts as damaged too, but keeps its location and checksum, because the error may end and the block
// may be the last copy. Each later access reads it again, and rewrites it if it is intact.

const (
	// maxRetryDuration ends the reads of unreadable blocks under one lock. A disk can take seconds for each.
	maxRetryDuration = time.Second
	// transientErrorDelay precedes the second read of frames, whose loss cannot be undone.
	transientErrorDelay = time.Second
	// unreadableRetryInterval separates the background attempts to read them.
	unreadableRetryInterval = time.Minute
)

// blockFailure is a block whose content at location could not be read correctly.
type blockFailure struct {
	block    uint64
	location location
	// isUnreadable means that the read gave an error instead of wrong bytes.
	isUnreadable bool
}

func newDamagedError(id object.ID, failures []blockFailure) error {
	return fmt.Errorf("object %v, offset %d: %w", id, failures[0].block*blockSize, ErrDamaged)
}

// rereadBlock gives a suspect block a second read, from the disk itself: readahead that races
// with a direct write can leave a stale page in the page cache. It returns nil if the block is
// intact, and an error if the read says nothing about the block.
func (s *Store) rereadBlock(block uint64, pointer blockPointer, destination []byte) (_ *blockFailure, err error) {
	if !s.log.readUnwritten(pointer.location, destination) {
		err = s.files.readDirect(pointer.location, destination)
	}
	switch {
	case diskerror.IsUnreadable(err) || errors.Is(err, fs.ErrNotExist):
		// Every read of a detached disk fails, but marks would still reach it through the log's descriptor.
		if err := s.files.checkPresence(); err != nil {
			s.stop(err)
			return nil, err
		}
		return &blockFailure{block: block, location: pointer.location, isUnreadable: true}, nil
	case err != nil || computeChecksum(destination) == pointer.checksum:
		return nil, err
	}
	return &blockFailure{block: block, location: pointer.location}, nil
}

// readAroundErrors is readPadded that gives zeros for the blocks that stay unreadable.
// If no block is readable, the whole disk may have failed, and it returns the error.
func readAroundErrors(file vfs.File, buffer []byte, start location) error {
	windowErr := readPadded(file, buffer, start)
	if !diskerror.IsUnreadable(windowErr) {
		return windowErr
	}
	time.Sleep(transientErrorDelay)
	for index := range len(buffer) / blockSize {
		switch _, err := file.ReadAt(getBlockAt(buffer, index), (start + location(index)).getFileOffset()); {
		case err == nil:
			windowErr = nil
		case diskerror.IsUnreadable(err) || errors.Is(err, io.EOF):
			clear(getBlockAt(buffer, index))
		default:
			return err
		}
	}
	return windowErr
}

// recordDamage is markDamaged for a caller that holds no lock.
func (s *Store) recordDamage(id object.ID, failures []blockFailure) (isRestored bool, err error) {
	o, err := s.lockObject(id, lockExclusive)
	if err != nil {
		return false, err
	}
	defer o.unlock()
	return o.markDamaged(failures)
}

// markDamaged durably marks the failed blocks that have not been replaced since they were read, and retries
// those that were already marked as unreadable. isRestored means that none of the blocks is damaged now.
func (o *lockedObject) markDamaged(failures []blockFailure) (isRestored bool, err error) {
	markedCount, restoredCount, remainingCount := 0, 0, 0
	startTime := time.Now()
	for _, failure := range failures {
		current, err := o.getPage(failure.block / pageBlocks)
		if err != nil {
			return false, err
		}
		switch pointer := current.getPointer(failure.block); {
		case pointer.isStored() && pointer.location == failure.location:
			damaged := record{header: o.entry.header, damagedBlocks: span{failure.block, failure.block + 1}, isUnreadable: failure.isUnreadable}
			_, err = o.commitRecord(damaged)
			o.store.addDamagedSegment(failure.location.getSegment())
			markedCount++
		case pointer.isUnreadable() && time.Since(startTime) < maxRetryDuration:
			var isIntact bool
			if isIntact, err = o.restoreBlock(failure.block, pointer); isIntact {
				restoredCount++
			} else {
				remainingCount++
			}
		case pointer.isDamaged():
			remainingCount++
		}
		if err != nil {
			return false, err
		}
	}
	if restoredCount > 0 {
		o.store.config.Logger.Info("unreadable blocks are readable again", "object", o.id, "block_count", restoredCount)
	}
	if markedCount > 0 {
		o.store.damageCount.Add(1)
		o.store.config.Logger.Error("blocks failed verification", "object", o.id, "offset", failures[0].block*blockSize, "block_count", markedCount)
	}
	if markedCount+restoredCount > 0 {
		err = o.store.Sync()
	}
	return markedCount+remainingCount == 0, err
}

// restoreBlock rewrites an unreadable block if the disk now returns it intact.
func (o *lockedObject) restoreBlock(block uint64, unreadable blockPointer) (isIntact bool, err error) {
	content := make([]byte, blockSize)
	pointer := blockPointer{location: unreadable.getOccupiedLocation(), checksum: unreadable.checksum}
	if failure, err := o.store.rereadBlock(block, pointer, content); failure != nil || err != nil {
		return false, err
	}
	_, err = o.commitRecord(record{header: o.entry.header, firstBlock: block, checksums: []uint64{pointer.checksum}}, content)
	return err == nil, err
}

// discardUnreadableBlocks makes the damage in blocks permanent. It follows a copy's failed write, which has outdated them.
func (o *lockedObject) discardUnreadableBlocks(blocks span) error {
	for block := blocks.start; block < blocks.end; block++ {
		current, err := o.getPage(block / pageBlocks)
		if err == nil && current.getPointer(block).isUnreadable() {
			_, err = o.commitRecord(record{header: o.entry.header, damagedBlocks: span{block, block + 1}})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runUnreadableRetries lets a repair that is blocked by damage continue without a client's read.
func (s *Store) runUnreadableRetries(ctx context.Context) {
	for contexttime.Sleep(ctx, unreadableRetryInterval) {
		if err := s.retryUnreadableBlocks(ctx); err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("retry of unreadable blocks failed", "error", err)
		}
	}
}

func (s *Store) retryUnreadableBlocks(ctx context.Context) error {
	ids, err := s.ListDamagedObjects(object.ID{}, math.MaxInt)
	for _, id := range ids {
		pages, listErr := s.listDamagedPages(id, span{0, maxBlockCount})
		err = errors.Join(err, listErr)
		for ; len(pages) > 0 && err == nil && ctx.Err() == nil; pages = pages[1:] {
			var failures []blockFailure
			for block := pages[0] * pageBlocks; block < getPageSpan(pages[0]).end; block++ {
				failures = append(failures, blockFailure{block: block})
			}
			_, err = s.recordDamage(id, failures)
		}
	}
	return err
}

// listDamagedPages returns the pages that touch blocks and have damage.
func (s *Store) listDamagedPages(id object.ID, blocks span) (pages []uint64, err error) {
	err = s.scanSummaries(id, blocks, func(number uint64, pageSummary summary) bool {
		if pageSummary.damagedCount > 0 {
			pages = append(pages, number)
		}
		return true
	})
	return pages, err
}

// ListDamagedObjects returns up to limit objects with damaged blocks and IDs above after, in order.
func (s *Store) ListDamagedObjects(after object.ID, limit int) ([]object.ID, error) {
	return s.listMarkedObjects(makeKey(damagedTable, after, math.MaxUint64), getTableEnd(damagedTable), limit)
}
