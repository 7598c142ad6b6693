package client

import (
	"math"
	"slices"
)

// lockRange is a held lock on the bytes [offset, end). An end of
// math.MaxUint64 extends to the end of any file.
type lockRange struct {
	offset, end uint64
	lockType    LockType
}

func newLockRange(lock Lock) lockRange {
	if lock.Length == 0 || lock.Length > math.MaxUint64-lock.Offset {
		return lockRange{lock.Offset, math.MaxUint64, lock.Type}
	}
	return lockRange{lock.Offset, lock.Offset + lock.Length, lock.Type}
}

func (r lockRange) toLock(ownerID uint64) Lock {
	return Lock{Owner: ownerID, Type: r.lockType, Offset: r.offset, Length: r.end - r.offset}
}

// getWireLength returns the length as NFSv4 encodes it (RFC 8881 section 18.10.3).
func (r lockRange) getWireLength() uint64 {
	if r.end == math.MaxUint64 {
		return math.MaxUint64
	}
	return r.end - r.offset
}

func (r lockRange) overlaps(other lockRange) bool {
	return r.offset < other.end && other.offset < r.end
}

// lockRanges are the locks of one owner on one file, which the client needs in
// order to reclaim them. They are disjoint, and adjacent ranges differ in type.
type lockRanges []lockRange

func (ranges lockRanges) overlaps(other lockRange) bool {
	return slices.ContainsFunc(ranges, other.overlaps)
}

func (ranges lockRanges) remove(removed lockRange) lockRanges {
	var result lockRanges
	for _, held := range ranges {
		if held.offset < removed.offset {
			result = append(result, lockRange{held.offset, min(held.end, removed.offset), held.lockType})
		}
		if held.end > removed.end {
			result = append(result, lockRange{max(held.offset, removed.end), held.end, held.lockType})
		}
	}
	return result
}

func (ranges lockRanges) add(added lockRange) lockRanges {
	var result lockRanges
	for _, held := range ranges.remove(added) {
		if held.lockType == added.lockType && (held.end == added.offset || held.offset == added.end) {
			added.offset, added.end = min(added.offset, held.offset), max(added.end, held.end)
		} else {
			result = append(result, held)
		}
	}
	return append(result, added)
}

// downgrade turns the held parts of shared into read locks.
func (ranges lockRanges) downgrade(shared lockRange) lockRanges {
	result := ranges
	for _, held := range ranges {
		if held.overlaps(shared) {
			result = result.add(lockRange{max(held.offset, shared.offset), min(held.end, shared.end), ReadLock})
		}
	}
	return result
}
