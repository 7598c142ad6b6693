package fusefs

import "github.com/tidwall/btree"

// byteRange holds the offsets from start up to, but not including, end.
type byteRange struct{ start, end uint64 }

func newByteRange(offset uint64, length int) byteRange {
	return byteRange{offset, offset + uint64(length)}
}

func (r byteRange) contains(offset uint64) bool { return r.start <= offset && offset < r.end }

// byteRangeSet is a set of offsets. The zero value is empty.
type byteRangeSet struct {
	// startByEnd holds ranges that neither overlap nor touch.
	startByEnd btree.Map[uint64, uint64]
}

// listTouching returns the ranges that overlap or touch r, in order.
func (s *byteRangeSet) listTouching(r byteRange) (touching []byteRange) {
	s.startByEnd.Ascend(r.start, func(end, start uint64) bool {
		if start <= r.end {
			touching = append(touching, byteRange{start, end})
		}
		return end < r.end
	})
	return touching
}

func (s *byteRangeSet) addRange(added byteRange) {
	for _, old := range s.listTouching(added) {
		s.startByEnd.Delete(old.end)
		added = byteRange{min(added.start, old.start), max(added.end, old.end)}
	}
	s.startByEnd.Set(added.end, added.start)
}

func (s *byteRangeSet) removeRange(removed byteRange) {
	for _, old := range s.listTouching(removed) {
		s.startByEnd.Delete(old.end)
		if old.start < removed.start {
			s.startByEnd.Set(removed.start, old.start)
		}
		if removed.end < old.end {
			s.startByEnd.Set(old.end, removed.end)
		}
	}
}

// listGaps returns the parts of r that are not in the set, in order.
func (s *byteRangeSet) listGaps(r byteRange) (gaps []byteRange) {
	for _, member := range s.listTouching(r) {
		if r.start < member.start {
			gaps = append(gaps, byteRange{r.start, member.start})
		}
		r.start = member.end
	}
	if r.start < r.end {
		gaps = append(gaps, r)
	}
	return gaps
}
