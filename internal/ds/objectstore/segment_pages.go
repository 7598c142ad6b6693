package objectstore

import (
	"cmp"
	"maps"
	"slices"
	"sync"
)

func (segment segmentID) containsBlock(block location) bool { return block.getSegment() == segment }

// pageList names the pages that have received a block of one segment. A page can occur twice.
type pageList []pageReference

// sortUnique sorts l in place, in object order, and removes its duplicates.
func (l pageList) sortUnique() pageList {
	slices.SortFunc(l, func(a, b pageReference) int {
		return cmp.Or(cmp.Compare(a.object.File, b.object.File), cmp.Compare(a.object.Serial, b.object.Serial), cmp.Compare(a.page, b.page))
	})
	return slices.Compact(l)
}

// appendFrame adds the pages that received the data blocks of a frame.
func (l pageList) appendFrame(header *frameHeader) pageList {
	for _, r := range header.records {
		pages := span{r.firstBlock, r.firstBlock + uint64(len(r.checksums))}.scaleDown(pageBlocks)
		for number := pages.start; number < pages.end; number++ {
			l = append(l, pageReference{r.header.getRoot(r.object), number})
		}
	}
	return l
}

func (l pageList) appendEncoding(buffer []byte) []byte {
	for _, reference := range l {
		buffer = appendIntegers(buffer, uint64(reference.object.File), uint64(reference.object.Serial), reference.page)
	}
	return buffer
}

func decodePageList(d *decoder) (list pageList) {
	for len(d.remaining) > 0 {
		list = append(list, pageReference{decodeObjectID(d), d.readInteger()})
	}
	return list
}

// openPageLists holds the lists of the segments that still receive records, so that a write never reads one from the disk.
//
// The lists let the cleaner find live blocks without reading the segment. A store with one device can fall back
// on the frame headers. An extent segment has none, so the lists of a hybrid store must be complete.
type openPageLists struct {
	mutex         sync.Mutex
	listBySegment map[segmentID]pageList
}

// addSegmentPage records that a page has a block in segment. A link can name any earlier segment. The caller holds s.changeGate.
func (s *Store) addSegmentPage(segment segmentID, reference pageReference) (err error) {
	open := &s.pageLists
	open.mutex.Lock()
	defer open.mutex.Unlock()
	list, isOpen := open.listBySegment[segment]
	if !isOpen {
		if list, err = s.readPageList(segment); err != nil || slices.Contains(list, reference) {
			return err
		}
	} else if list[len(list)-1] == reference {
		return nil
	}
	if open.listBySegment == nil {
		open.listBySegment = map[segmentID]pageList{}
	}
	// An append changes no element of the shorter list that a snapshot may hold.
	open.listBySegment[segment] = append(list, reference)
	s.index.setValue(makePageListKey(segment), open.listBySegment[segment])
	return nil
}

// closeOtherPageLists bounds the memory of a replay, which visits the segments in order.
func (s *Store) closeOtherPageLists(segment segmentID) {
	if _, isOpen := s.pageLists.listBySegment[segment]; !isOpen {
		clear(s.pageLists.listBySegment)
	}
}

// closePageLists forgets the lists before segment head. The caller holds s.changeGate exclusively.
func (s *Store) closePageLists(head segmentID) {
	maps.DeleteFunc(s.pageLists.listBySegment, func(segment segmentID, _ pageList) bool { return segment < head })
}

// readPageList returns a copy. It uses a scan, because getValue would keep the large value in its cache.
func (s *Store) readPageList(segment segmentID) (list pageList, err error) {
	err = scanValues(s.index, makePageListKey(segment), makePageListKey(segment+1), decodePageList, func(_ indexKey, found pageList) bool {
		list = append(list, found...)
		return false
	})
	return list, err
}

// scanPageList is readPageList from the frame headers. After an error it returns the pages found so far.
func (s *Store) scanPageList(segment segmentID, yield func() error) (list pageList, err error) {
	err = scanFrames(s.files, makeLocation(segment, 0), s.superblock.salt, func(header *frameHeader, _ []byte) error {
		list = list.appendFrame(header)
		return yield()
	})
	return list, err
}
