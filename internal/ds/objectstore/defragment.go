package objectstore

import (
	"context"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/fencing"
)

const (
	// defragmentationDelay after its last write, an object is unlikely to be appended to or deleted soon.
	defragmentationDelay = time.Minute
	// A store is quiet if a maintenance interval had at most maxQuietOperationCount reads and log frames.
	maxQuietOperationCount = 10
	// A round examines maxCandidatesPerRound pages, and ends once it has selected maxStepBlocks blocks.
	maxCandidatesPerRound = 256
)

// defragmenter rewrites each fragmented page as one extent. Small appends to many objects are
// interleaved in the log, and a cold read of such an object needs a disk request for each of them.
type defragmenter struct {
	store *Store
	// cursor rotates through fragmentedTable, so that objects still being written do not hide the others.
	cursor indexKey
}

func newDefragmenter(s *Store) *defragmenter {
	return &defragmenter{store: s, cursor: indexKey{table: fragmentedTable}}
}

// countOperations returns a number that grows with each read and each log frame.
func (s *Store) countOperations() uint64 {
	_, sequence := s.log.getPosition()
	return sequence + s.readCount.Load()
}

// rewritePages does one round, which is short so that new requests find the disk free soon.
func (d *defragmenter) rewritePages(ctx context.Context, now time.Time) error {
	s := d.store
	// Each moved block leaves a dead one, which is costly to reclaim in an almost full store.
	if s.space.getTotals().isLow() {
		return nil
	}
	pages, err := d.selectPages(now)
	if err != nil || len(pages) == 0 {
		return err
	}
	err = newBlockMover(s).movePages(ctx, pages, func(location) bool { return true })
	if err != nil && ctx.Err() == nil {
		s.config.Logger.Warn("pages cannot be defragmented", "page_count", len(pages), "error", err)
	}
	return s.Err()
}

func (d *defragmenter) selectPages(now time.Time) (pages pageList, err error) {
	var candidates []indexKey
	err = scanValues(d.store.index, d.cursor, getTableEnd(fragmentedTable), decodeMarker, func(key indexKey, _ marker) bool {
		candidates = append(candidates, key)
		return len(candidates) <= maxCandidatesPerRound
	})
	if err != nil {
		return nil, err
	}
	d.cursor = indexKey{table: fragmentedTable}
	selectedBlockCount := 0
	for index, key := range candidates {
		if index == maxCandidatesPerRound || selectedBlockCount >= maxStepBlocks {
			d.cursor = key
			break
		}
		reference := pageReference{key.getObject(), key.getPosition()}
		blockCount, err := d.store.countInactiveBlocks(reference, now)
		if err != nil {
			return nil, err
		}
		if blockCount > 0 {
			pages = append(pages, reference)
			selectedBlockCount += blockCount
		}
	}
	return pages, nil
}

// countInactiveBlocks returns the length of a page, or zero if its object is deleted or was written recently.
func (s *Store) countInactiveBlocks(reference pageReference, now time.Time) (int, error) {
	o, err := s.lockObject(reference.object, lockShared)
	if err != nil {
		return 0, err
	}
	defer o.unlock()
	header := o.entry.header
	if header.Presence != fencing.Present || now.Sub(time.Unix(0, header.writeTime)).Abs() < defragmentationDelay {
		return 0, nil
	}
	current, err := o.getPage(reference.page)
	if current == nil {
		return 0, err
	}
	return len(current.pointers), nil
}
