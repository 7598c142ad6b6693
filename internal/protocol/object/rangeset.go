package object

import "slices"

// MaxRangeCount is the number of ranges that a RangeSet has at most after GetSubset or GetSuperset.
const MaxRangeCount = 64

// RangeSet is a set of offsets. Its ranges are sorted, not empty, and not adjacent.
// A method that returns a RangeSet may overwrite its receiver, as append does.
type RangeSet []Range

// findRanges returns the bounds of the part of s that overlaps r or is adjacent to it.
func (s RangeSet) findRanges(r Range) (first, last int) {
	for first < len(s) && s[first].GetEnd() < r.Offset {
		first++
	}
	for last = first; last < len(s) && s[last].Offset <= r.GetEnd(); {
		last++
	}
	return first, last
}

// AddRange returns s with the offsets of r, unless its end overflows.
func (s RangeSet) AddRange(r Range) RangeSet {
	if r.GetEnd() <= r.Offset {
		return s
	}
	first, last := s.findRanges(r)
	if first < last {
		r = r.Extend(s[first]).Extend(s[last-1])
	}
	return slices.Replace(s, first, last, r)
}

// RemoveRanges returns s without the offsets of ranges.
func (s RangeSet) RemoveRanges(ranges ...Range) RangeSet {
	for _, r := range ranges {
		first, last := s.findRanges(r)
		if r.GetEnd() <= r.Offset || first == last {
			continue
		}
		remainders := make([]Range, 0, 2)
		if offset := s[first].Offset; offset < r.Offset {
			remainders = append(remainders, Range{offset, r.Offset - offset})
		}
		if end := s[last-1].GetEnd(); end > r.GetEnd() {
			remainders = append(remainders, Range{r.GetEnd(), end - r.GetEnd()})
		}
		s = slices.Replace(s, first, last, remainders...)
	}
	return s
}

// CountBytes returns the number of offsets in s.
func (s RangeSet) CountBytes() (byteCount uint64) {
	for _, r := range s {
		byteCount += r.Length
	}
	return byteCount
}

// GetSubset returns the first MaxRangeCount ranges of s.
func (s RangeSet) GetSubset() RangeSet { return s[:min(len(s), MaxRangeCount)] }

// GetSuperset returns s with its shortest gaps filled, until MaxRangeCount ranges remain.
func (s RangeSet) GetSuperset() RangeSet {
	for len(s) > MaxRangeCount {
		var shortest Range
		for index, next := range s[1:] {
			if end := s[index].GetEnd(); index == 0 || next.Offset-end < shortest.Length {
				shortest = Range{end, next.Offset - end}
			}
		}
		s = s.AddRange(shortest)
	}
	return s
}
