// Package coverage finds the holes in a sequence whose ranges arrive in any order.
package coverage

import "github.com/tidwall/btree"

// Tracker describes one sequence, which starts at offset 0. Its zero value is empty. It is not safe for concurrent use.
type Tracker struct {
	length uint64
	// holeStartByEnd holds disjoint ranges below length. The end is exclusive.
	holeStartByEnd btree.Map[uint64, uint64]
}

// AddRange records the offsets from start up to, but not including, end.
func (t *Tracker) AddRange(start, end uint64) {
	if start >= end {
		return
	}
	for {
		holeStart, holeEnd := t.findHole(start)
		if holeStart >= min(end, t.length) {
			break
		}
		t.holeStartByEnd.Delete(holeEnd)
		t.addHole(holeStart, start)
		t.addHole(end, holeEnd)
	}
	t.addHole(t.length, start)
	t.length = max(t.length, end)
}

func (t *Tracker) addHole(start, end uint64) {
	if start < end {
		t.holeStartByEnd.Set(end, start)
	}
}

// findHole returns the first hole that ends after offset, or an empty range at the end of the sequence.
func (t *Tracker) findHole(offset uint64) (start, end uint64) {
	start, end = t.length, t.length
	t.holeStartByEnd.Ascend(offset+1, func(holeEnd, holeStart uint64) bool {
		start, end = holeStart, holeEnd
		return false
	})
	return start, end
}

// GetLength returns the highest end of a range.
func (t *Tracker) GetLength() uint64 { return t.length }

// GetContiguousLength returns the length up to the first hole.
func (t *Tracker) GetContiguousLength() uint64 {
	start, _ := t.findHole(0)
	return start
}

// CountMissing returns the number of offsets below limit that are in holes.
func (t *Tracker) CountMissing(limit uint64) (count uint64) {
	t.holeStartByEnd.Scan(func(end, start uint64) bool {
		count += min(end, limit) - min(start, limit)
		return end < limit
	})
	return count
}
