package model

import (
	"bytes"
	"slices"
)

// MinimumAppendLength makes the content of each append unique.
const MinimumAppendLength = 16

// ResolveAppends verifies the final content of a file that has only appends. It
// must be a sequence of whole, distinct appends in the order of their calls, with
// every saved one among them.
//
// The Offset of an append in h is a lower bound, because an unsaved append can
// move. The result has the appends that are in content, at their true offsets.
func (h FileHistory) ResolveAppends(content []byte) (FileHistory, []Violation) {
	var resolved FileHistory
	remaining := slices.Clone(h)
	for offset := int64(0); offset < int64(len(content)); {
		index := slices.IndexFunc(remaining, func(c Change) bool { return bytes.HasPrefix(content[offset:], c.getContent()) })
		if index < 0 {
			return nil, []Violation{attachHistory(NewViolation(CheckAppend, "the data at offset %d of %d is a torn or repeated append, or a gap", offset, len(content)), h...)}
		}
		change := remaining[index]
		if offset < change.Offset {
			return nil, []Violation{attachHistory(NewViolation(CheckAppend, "an append is at offset %d, below the offset that its call returned", offset), h...)}
		}
		change.Offset = offset
		if lowerIndex := slices.IndexFunc(resolved, change.precedes); lowerIndex >= 0 {
			return nil, []Violation{attachHistory(NewViolation(CheckAppend, "the earlier append has the higher offset %d", offset), change, resolved[lowerIndex])}
		}
		resolved, remaining, offset = append(resolved, change), slices.Delete(remaining, index, index+1), offset+change.Length
	}
	if index := slices.IndexFunc(remaining, func(c Change) bool { return c.IsSaved }); index >= 0 {
		violation := attachHistory(NewViolation(CheckAppend, "the saved append (%v) is missing", remaining[index]), resolved...)
		violation.WrongByteCount = remaining[index].Length
		return nil, []Violation{violation}
	}
	return resolved, nil
}

func (c Change) getContent() []byte {
	data := make([]byte, c.Length)
	FillContent(data, c.Seed, 0)
	return data
}
