package fusefs

import "github.com/tidwall/btree"

// byteRange holds the offsets from start up to, but not including, end.
type byteRange struct{ start, end uint64 }

func newByteRange(offset uint64, length int) byteRange {
	return byteRange{offset, offset + uint64(length)}
}

// extendTo returns the smallest range that covers r and other, which is not empty.
func (r byteRange) extendTo(other byteRange) byteRange {
	if r.start == r.end {
		return other
	}
	return byteRange{min(r.start, other.start), max(r.end, other.end)}
}

// intersect returns a range whose start is not below its end unless r and other overlap.
func (r byteRange) intersect(other byteRange) byteRange {
	return byteRange{max(r.start, other.start), min(r.end, other.end)}
}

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
		added = added.extendTo(old)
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

// listOverlaps returns the parts of r that are in the set, in order.
func (s *byteRangeSet) listOverlaps(r byteRange) (overlaps []byteRange) {
	for _, member := range s.listTouching(r) {
		if overlap := member.intersect(r); overlap.start < overlap.end {
			overlaps = append(overlaps, overlap)
		}
	}
	return overlaps
}
