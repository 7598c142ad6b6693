package serverregistry

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ReadWrittenRanges returns what clients wrote to a partial mirror that is fenced at epoch,
// in blockCount blocks from the block-aligned offset. They must not exceed control.ChunkSize.
func (r *Registry) ReadWrittenRanges(ctx context.Context, location recovery.Location, epoch object.Epoch, offset uint64, blockCount int) (control.CompareReply, error) {
	current := r.GetView(location.Store).connection
	if current == nil || current.header.Boot != location.Boot {
		return control.CompareReply{}, errUnavailable
	}
	return current.ReadDifferences(ctx, control.CompareRequest{
		Source: control.CopySource{Header: current.header, Mode: object.CopyWrittenRanges, Epoch: epoch, Object: location.Object},
		Offset: offset, SubrangeLength: object.BlockSize, SubrangeCount: uint32(blockCount), Priority: object.CopyUnthrottled,
	}, make([]byte, blockCount*object.BlockSize))
}
