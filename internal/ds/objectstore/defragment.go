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
	// A rewrite moves all versions of a page group, so a larger group stays fragmented.
	maxRewrittenVersionCount = 8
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
		reference, blockCount, err := d.store.selectInactivePage(key, now)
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

// selectInactivePage returns the page with the given marker, and its length. That is zero if its object is deleted or was written recently.
func (s *Store) selectInactivePage(markerKey indexKey, now time.Time) (_ pageReference, blockCount int, _ error) {
	o, err := s.lockObject(markerKey.getObject(), lockShared)
	if err != nil {
		return pageReference{}, 0, err
	}
	defer o.unlock()
	header := o.entry.header
	reference := pageReference{header.getRoot(o.id), markerKey.getPosition()}
	if header.Presence != fencing.Present || now.Sub(time.Unix(0, header.writeTime)).Abs() < defragmentationDelay {
		return reference, 0, nil
	}
	if header.hasFamily() {
		// Only one version of a group can be contiguous, so each marker causes one attempt.
		s.changeGate.RLock()
		s.index.setValue(markerKey, nil)
		s.changeGate.RUnlock()
		if group, err := s.loadPageGroup(reference); err != nil || len(group.versions) > maxRewrittenVersionCount {
			return reference, 0, err
		}
	}
	current, err := o.getPage(reference.page)
	if current == nil || header.hasFamily() && !current.isFragmented() {
		return reference, 0, err
	}
	return reference, len(current.pointers), nil
}
