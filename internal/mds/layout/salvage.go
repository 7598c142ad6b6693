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
		applyExtents(reply, offset, content, isWritten)
	}
	for _, target := range salvage.Targets {
		if err := m.overlayCopiedBlocks(ctx, target, salvage.Epoch, offset, content, isWritten); err != nil {
			return nil, nil, err
		}
	}
	return content, isWritten, nil
}

// applyExtents writes the data of reply into content, which starts at offset, and marks it in isWritten.
func applyExtents(reply control.CompareReply, offset uint64, content []byte, isWritten []bool) {
	for _, extent := range reply.Extents {
		start := extent.Offset - offset
		reply.Data = reply.Data[copy(content[start:start+extent.Length], reply.Data):]
		for index := range extent.Length {
			isWritten[start+index] = true
		}
	}
}

// overlayCopiedBlocks adds the bytes that copies have brought up to date on target.
func (m *Manager) overlayCopiedBlocks(ctx context.Context, target recovery.SalvageTarget, epoch object.Epoch, offset uint64, content []byte, isValid []bool) error {
	stored := make([]byte, len(content))
	readBytes := func(isPartial bool) (isReturned []bool, hasDamage bool, _ error) {
		target.IsPartial, isReturned = isPartial, make([]bool, len(content))
		reply, err := m.Registry.ReadSurvivingRanges(ctx, target.Location, epoch, offset, len(content)/object.BlockSize)
		applyExtents(reply, offset, stored, isReturned)
		return isReturned, reply.DamagedBlockCount > 0, err
	}
	isData, hasDamage, err := readBytes(false)
	if err != nil {
		return err
	}
	for index := range min(uint64(len(content)), target.CurrentLength-min(target.CurrentLength, offset)) {
		// The reply omits both holes and damaged blocks.
		if isData[index] || !hasDamage {
			content[index], isValid[index] = stored[index], true
		}
	}
	if !target.HasCurrentBlocks {
		return nil
	}
	isClientByte, hasDamage, err := readBytes(true)
	if err != nil || hasDamage {
		return err // After damage, the reply omits written ranges.
	}
	// A copy writes whole blocks, and only a copy can have left a byte other than zero where no client has written.
	for index := 0; index < len(stored); index++ {
		if stored[index] != 0 && !isClientByte[index] {
			start := index - index%object.BlockSize
			copy(content[start:], stored[start:][:object.BlockSize])
			copy(isValid[start:], slices.Repeat([]bool{true}, object.BlockSize))
			index = start + object.BlockSize - 1
		}
	}
	return nil
}
