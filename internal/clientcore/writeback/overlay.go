package writeback

import "slices"

// Overlay is a copy of the unsaved bytes in a range, oldest first.
type Overlay []patch

type patch struct {
	offset uint64
	data   []byte
}

// CopyRange returns the unsaved bytes in [offset, offset+length).
func (s *State) CopyRange(offset uint64, length int) Overlay {
	var overlay Overlay
	end := offset + uint64(length)
	for index := range s.records {
		unsaved := &s.records[index]
		if !unsaved.overlaps(offset, end) {
			continue
		}
		from := max(offset, unsaved.offset)
		to := min(end, unsaved.getEnd())
		if from == offset && to == end {
			overlay = overlay[:0]
		}
		overlay = append(overlay, patch{offset: from, data: slices.Clone(unsaved.data[from-unsaved.offset : to-unsaved.offset])})
	}
	return overlay
}

// IsComplete reports whether the overlay is known to supply every byte of the
// range, of the given length, that it was copied from.
func (o Overlay) IsComplete(length int) bool { return len(o) > 0 && len(o[0].data) == length }

// Apply copies the overlay into buffer, which holds the file's bytes from offset.
func (o Overlay) Apply(offset uint64, buffer []byte) {
	for _, unsaved := range o {
		copy(buffer[unsaved.offset-offset:], unsaved.data)
	}
}
