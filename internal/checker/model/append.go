package model

import (
	"cmp"
	"slices"
)

// UnknownOffset is the offset of an append whose call failed.
const UnknownOffset = -1

// ExpandUnknownOffsets replaces each append at UnknownOffset by an unsaved append
// at each offset where the file can have ended during the call.
func (h FileHistory) ExpandUnknownOffsets() FileHistory {
	expanded := slices.DeleteFunc(slices.Clone(h), func(c Change) bool { return c.Offset == UnknownOffset })
	for _, failed := range h {
		if failed.Offset != UnknownOffset {
			continue
		}
		view := View{RevalidatedAt: failed.Start, Start: failed.Start, End: failed.End}
		possible := expanded.listPossible(view)
		for _, previous := range possible {
			if failed.Offset = previous.Offset + previous.Length; checkMinimumSize(possible, view, failed.Offset) == nil {
				expanded = append(expanded, failed)
			}
		}
	}
	return expanded
}

// CheckAppends verifies the offsets in a history that has only appends. Saved
// appends do not overlap, are in the order of their calls, and leave no gap that
// an unsaved append does not explain.
func (h FileHistory) CheckAppends() []Violation {
	sorted := slices.SortedFunc(slices.Values(h), func(a, b Change) int { return cmp.Compare(a.Offset, b.Offset) })
	var coveredLimit int64
	var saved []Change
	for _, change := range sorted {
		if change.IsSaved {
			if change.Offset > coveredLimit {
				return []Violation{attachHistory(NewViolation(CheckAppend, "no append covers the offsets %d to %d", coveredLimit, change.Offset), change)}
			}
			for _, lower := range saved {
				if lower.getLimit() > change.Offset {
					return []Violation{attachHistory(NewViolation(CheckAppend, "two saved appends overlap at offset %d", change.Offset), lower, change)}
				}
				if change.precedes(lower) {
					return []Violation{attachHistory(NewViolation(CheckAppend, "the later append has the lower offset %d", lower.Offset), change, lower)}
				}
			}
			saved = append(saved, change)
		}
		coveredLimit = max(coveredLimit, change.getLimit())
	}
	return nil
}
