package ds

import (
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/filehandle"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs3"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// recordRanges precedes endWrite, for a write with the result err.
func (t *flushTable) recordRanges(handle filehandle.Handle, extents []nfs3.Extent, isUnstable bool, err error) {
	t.updateFlush(flushKey{handle.Object, handle.Epoch}, func(f *flush) {
		state := &f.state
		for _, extent := range extents {
			written := object.Range{Offset: extent.Offset, Length: uint64(len(extent.Data))}
			state.WrittenRanges = state.WrittenRanges.AddRange(written).GetSuperset()
			if err == nil && isUnstable || isRefusal(err) {
				state.UnsavedRanges = state.UnsavedRanges.AddRange(written).GetSubset()
			} else if err == nil {
				f.recordSavedRanges(written)
			}
		}
	})
}

func (f *flush) recordSavedRanges(ranges ...object.Range) {
	f.state.UnsavedRanges = f.state.UnsavedRanges.RemoveRanges(ranges...).GetSubset()
}
