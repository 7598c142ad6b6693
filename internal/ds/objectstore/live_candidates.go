package objectstore

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// liveCandidates finds the records of a closed segment that may have live blocks,
// with one index lookup for each page instead of one for each record. A dead block
// never becomes live again, so the result stays a superset of the live records.
type liveCandidates struct {
	store   *Store
	segment segmentID
	// loadedPages holds the pages whose blocks in the segment are marked in isReferenced.
	loadedPages  map[indexKey]struct{}
	isReferenced []bool
}

func newLiveCandidates(s *Store, segment segmentID) *liveCandidates {
	usage, _ := s.space.getUsage(segment)
	return &liveCandidates{store: s, segment: segment, loadedPages: map[indexKey]struct{}{}, isReferenced: make([]bool, usage.blockCount)}
}

// checkRecord reports whether a data block of r, whose first is at dataStart, may be live.
func (c *liveCandidates) checkRecord(r *record, dataStart location) (mayBeLive bool, err error) {
	if len(r.checksums) == 0 {
		return false, nil
	}
	pages := span{r.firstBlock, r.firstBlock + uint64(len(r.checksums))}.scaleDown(pageBlocks)
	for number := pages.start; number < pages.end; number++ {
		if err := c.loadPage(r.object, number); err != nil {
			return false, err
		}
	}
	blocks := span{dataStart.getBlock(), dataStart.getBlock() + uint64(len(r.checksums))}
	return blocks.end > uint64(len(c.isReferenced)) || slices.Contains(c.isReferenced[blocks.start:blocks.end], true), nil
}

func (c *liveCandidates) loadPage(id object.ID, number uint64) error {
	key := makeKey(pageTable, id, number)
	if _, isLoaded := c.loadedPages[key]; isLoaded {
		return nil
	}
	c.loadedPages[key] = struct{}{}
	o, err := c.store.lockObject(id, lockShared)
	if err != nil {
		return err
	}
	defer o.unlock()
	current, err := c.store.getPage(id, number)
	if current == nil {
		return err
	}
	for _, pointer := range current.pointers {
		if block := pointer.location.getBlock(); pointer.location.getSegment() == c.segment && block < uint64(len(c.isReferenced)) {
			c.isReferenced[block] = true
		}
	}
	return err
}
