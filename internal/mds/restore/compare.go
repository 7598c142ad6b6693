package restore

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// objectPair is two fenced objects of one length. Their digests cannot show
// whether they differ only by damage, because a damage mark discards the checksum of its block.
type objectPair [2]foundObject

// hasEqualIntactBlocks reports whether every block is equal in both objects or damaged in one. It reads no hole.
func (p objectPair) hasEqualIntactBlocks(ctx context.Context) (bool, error) {
	length := uint64(control.ChunkSize)
	for length < p[0].status.Length {
		length *= control.MaxSubrangeCount
	}
	isEqual, err := p.compareRange(ctx, 0, length)
	if err != nil {
		return false, fmt.Errorf("compare the objects %s and %s: %w", p[0].id, p[1].id, err)
	}
	return isEqual, nil
}

func (p objectPair) compareRange(ctx context.Context, offset, length uint64) (isEqual bool, _ error) {
	if length == control.ChunkSize {
		return p.compareChunk(ctx, offset)
	}
	var dataOffsets []uint64
	for _, found := range p {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		reply, err := found.server.client.FindDifferences(callContext, found.makeCompareRequest(offset, length/control.MaxSubrangeCount))
		cancel()
		if err != nil {
			return false, err
		}
		for _, extent := range reply.Extents {
			dataOffsets = append(dataOffsets, extent.Offset)
		}
	}
	slices.Sort(dataOffsets)
	for _, dataOffset := range slices.Compact(dataOffsets) {
		if isEqual, err := p.compareRange(ctx, dataOffset, length/control.MaxSubrangeCount); !isEqual {
			return false, err
		}
	}
	return true, nil
}

func (p objectPair) compareChunk(ctx context.Context, offset uint64) (isEqual bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var blocks [len(p)]map[uint64][]byte
	for index, found := range p {
		if blocks[index], err = found.readIntactBlocks(ctx, offset); err != nil {
			return false, err
		}
	}
	for index, found := range p {
		for blockOffset, expected := range blocks[1-index] {
			block, isPresent := blocks[index][blockOffset]
			if isPresent && !bytes.Equal(block, expected) {
				return false, nil
			}
			if !isPresent {
				if isDamaged, err := found.isBlockDamaged(ctx, blockOffset); !isDamaged {
					return false, err
				}
			}
		}
	}
	return true, nil
}

func (f foundObject) makeCopySource() control.CopySource {
	return control.CopySource{Header: f.server.header, Epoch: getRestoreEpoch(f.server.header.Term), Object: f.id}
}

// makeCompareRequest compares the object with an empty one, so that the differences are its data.
func (f foundObject) makeCompareRequest(offset, subrangeLength uint64) control.CompareRequest {
	return control.CompareRequest{
		Source: f.makeCopySource(),
		Offset: offset, SubrangeLength: subrangeLength, Priority: object.CopyUnthrottled,
		SubrangeCount: uint32(min(control.MaxSubrangeCount, (f.status.Length-offset+subrangeLength-1)/subrangeLength)),
	}
}

// readIntactBlocks returns the blocks of the chunk at offset that are neither damaged nor all zeros, by their offsets.
func (f foundObject) readIntactBlocks(ctx context.Context, offset uint64) (map[uint64][]byte, error) {
	reply, err := f.server.client.ReadDifferences(ctx, f.makeCompareRequest(offset, object.BlockSize), make([]byte, control.ChunkSize))
	if err != nil {
		return nil, err
	}
	blocks := map[uint64][]byte{}
	for _, extent := range reply.Extents {
		for start := uint64(0); start < extent.Length; start += object.BlockSize {
			blocks[extent.Offset+start] = reply.Data[start:min(start+object.BlockSize, extent.Length)]
		}
		reply.Data = reply.Data[extent.Length:]
	}
	return blocks, nil
}

func (f foundObject) isBlockDamaged(ctx context.Context, offset uint64) (bool, error) {
	request := f.makeCompareRequest(offset, object.BlockSize)
	request.SubrangeCount = 1
	reply, err := f.server.client.ReadDifferences(ctx, request, make([]byte, object.BlockSize))
	return err == nil && reply.DamagedBlockCount > 0, err
}
