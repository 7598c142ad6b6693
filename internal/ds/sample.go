package ds

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

func (s controlService) SampleBlocks(_ context.Context, request control.SampleRequest) (control.BlockSamples, error) {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return nil, err
	}
	return s.store.SampleBlocks(request.Object)
}

func (s controlService) FindMissingBlocks(_ context.Context, request control.MissingBlocksRequest) (control.BlockSamples, error) {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return nil, err
	}
	return s.store.FindMissingBlocks(request.Origin, request.Samples)
}
