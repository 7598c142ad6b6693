package serverregistry

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ReadSurvivingRanges returns what clients wrote to a partial mirror that is fenced at epoch, or the data of
// any other, in blockCount blocks from the block-aligned offset. They must not exceed control.ChunkSize.
func (r *Registry) ReadSurvivingRanges(ctx context.Context, location recovery.Location, epoch object.Epoch, offset uint64, blockCount int) (control.CompareReply, error) {
	current := r.GetView(location.Store).connection
	if current == nil || current.header.Boot != location.Boot {
		return control.CompareReply{}, errUnavailable
	}
	mode := object.CopyDifferences
	if location.IsPartial {
		mode = object.CopyWrittenRanges
	}
	return current.ReadDifferences(ctx, control.CompareRequest{
		Source: control.CopySource{Header: current.header, Mode: mode, Epoch: epoch, Object: location.Object},
		Offset: offset, SubrangeLength: object.BlockSize, SubrangeCount: uint32(blockCount), Priority: object.CopyUnthrottled,
	}, make([]byte, blockCount*object.BlockSize))
}
