package layout

import (
	"context"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// readSurvivingRanges fills data with the bytes at offset, or fails if one of them is missing.
func (m *Manager) readSurvivingRanges(ctx context.Context, salvage recovery.Salvage, offset uint64, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, holdTimeout)
	defer cancel()
	for len(data) > 0 {
		skippedCount := int(offset % object.BlockSize)
		end := min(skippedCount+len(data), control.ChunkSize)
		content, isWritten, err := m.overlayPartialMirrors(ctx, salvage, offset-uint64(skippedCount), (end+object.BlockSize-1)/object.BlockSize)
		if err != nil {
			return recovery.ErrMustWait
		}
		if slices.Contains(isWritten[skippedCount:end], false) {
			return salvage.MissingError
		}
		count := copy(data, content[skippedCount:end])
		data = data[count:]
		offset += uint64(count)
	}
	return nil
}

// overlayPartialMirrors returns blockCount blocks from offset on, and which of their bytes are valid.
func (m *Manager) overlayPartialMirrors(ctx context.Context, salvage recovery.Salvage, offset uint64, blockCount int) (content []byte, isWritten []bool, err error) {
	content = make([]byte, blockCount*object.BlockSize)
	isWritten = make([]bool, len(content))
	for _, location := range slices.Backward(salvage.Mirrors) {
		reply, err := m.Registry.ReadSurvivingRanges(ctx, location, salvage.Epoch, offset, blockCount)
		if err != nil {
			return nil, nil, err
		}
		if reply.DamagedBlockCount > 0 {
			// The reply omits writes at unknown offsets, which may have replaced those of older mirrors.
			clear(isWritten)
		} else if !location.IsPartial {
			isWritten = slices.Repeat([]bool{true}, len(content)) // The reply omits only holes.
		}
		for _, extent := range reply.Extents {
			start := extent.Offset - offset
			reply.Data = reply.Data[copy(content[start:start+extent.Length], reply.Data):]
			for index := range extent.Length {
				isWritten[start+index] = true
			}
		}
	}
	return content, isWritten, nil
}
