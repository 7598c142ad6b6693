// Package rangelock computes the byte ranges that an owner holds after its locks and unlocks.
// The metadata server and the client share it, so that a client reclaims exactly what it was granted.
package rangelock

import (
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
)

// Range is the byte range from First to Last, both included.
type Range struct {
	First, Last uint64
}

// NewRange converts an NFS offset and length, where the highest length means
// "to the end of any file" (RFC 8881 section 18.10.3).
func NewRange(offset, length uint64) (Range, error) {
	switch {
	case length == math.MaxUint64:
		return Range{First: offset, Last: math.MaxUint64}, nil
	case length == 0 || length > math.MaxUint64-offset:
		return Range{}, nfs4.ErrInval
	}
	return Range{First: offset, Last: offset + length - 1}, nil
}

// GetLength returns the NFS length of r.
func (r Range) GetLength() uint64 {
	if r.Last == math.MaxUint64 {
		return math.MaxUint64
	}
	return r.Last - r.First + 1
}

// Overlaps reports whether r and other share a byte.
func (r Range) Overlaps(other Range) bool { return r.First <= other.Last && other.First <= r.Last }

// Lock is a shared or exclusive lock of a byte range.
type Lock struct {
	Range
	IsExclusive bool
}

// ConflictsWith reports whether different owners cannot hold l and other together.
func (l Lock) ConflictsWith(other Lock) bool {
	return (l.IsExclusive || other.IsExclusive) && l.Overlaps(other.Range)
}

// Covers reports whether l has every byte of other, and is at least as exclusive.
func (l Lock) Covers(other Lock) bool {
	return (l.IsExclusive || !other.IsExclusive) && l.First <= other.First && other.Last <= l.Last
}

// Set holds the locks of one owner with POSIX semantics: they are sorted
// and disjoint, and adjacent locks differ in type. It is immutable.
type Set []Lock

// ReplaceRange returns s with the locks in r removed, splitting those that
// cross its ends, and with the replacement, if any, in their position.
func (s Set) ReplaceRange(r Range, replacement ...Lock) Set {
	result := make(Set, 0, len(s)+2)
	for _, lock := range s {
		if lock.First < r.First {
			lock.Last = min(lock.Last, r.First-1)
			result = append(result, lock)
		}
	}
	for _, lock := range replacement {
		result = result.appendMerged(lock)
	}
	for _, lock := range s {
		if lock.Last > r.Last {
			lock.First = max(lock.First, r.Last+1)
			result = result.appendMerged(lock)
		}
	}
	return result
}

// Overlaps reports whether s holds a byte of r.
func (s Set) Overlaps(r Range) bool {
	return slices.ContainsFunc(s, func(held Lock) bool { return held.Overlaps(r) })
}

func (s Set) appendMerged(lock Lock) Set {
	if last := len(s) - 1; last >= 0 && s[last].IsExclusive == lock.IsExclusive && s[last].Last+1 == lock.First {
		s[last].Last = lock.Last
		return s
	}
	return append(s, lock)
}
