package control

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// SampleRequest asks for a uniform sample of the data blocks of Object.
type SampleRequest struct {
	Header Header
	Object object.ID
}

// CodeXDR implements xdr.Value.
func (v *SampleRequest) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	codeID(c, &v.Object)
}

// BlockSamples is a list of at most object.MaxSampleCount samples.
type BlockSamples []object.BlockSample

// CodeXDR implements xdr.Value.
func (v *BlockSamples) CodeXDR(c *xdr.Codec) {
	xdr.SliceFunc(c, (*[]object.BlockSample)(v), object.MaxSampleCount, func(c *xdr.Codec, sample *object.BlockSample) {
		xdr.Uint64(c, &sample.Block)
		xdr.Uint64(c, &sample.Checksum)
	})
}

// MissingBlocksRequest asks which of Samples the family of Origin lacks.
type MissingBlocksRequest struct {
	Header  Header
	Origin  object.FileID
	Samples BlockSamples
}

// CodeXDR implements xdr.Value.
func (v *MissingBlocksRequest) CodeXDR(c *xdr.Codec) {
	v.Header.CodeXDR(c)
	xdr.Uint64(c, &v.Origin)
	v.Samples.CodeXDR(c)
}

// SampleBlocks returns all data blocks of an object that has at most object.MaxSampleCount.
func (c *Client) SampleBlocks(ctx context.Context, request SampleRequest) (BlockSamples, error) {
	return callProcedure[BlockSamples](ctx, c, procedureSampleBlocks, &request, nil)
}

// FindMissingBlocks returns the samples that a copy to the DS would have to store.
func (c *Client) FindMissingBlocks(ctx context.Context, request MissingBlocksRequest) (BlockSamples, error) {
	return callProcedure[BlockSamples](ctx, c, procedureFindMissingBlocks, &request, nil)
}
