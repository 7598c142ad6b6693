package ds

import (
	"context"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

func (s controlService) EstimateRelease(ctx context.Context, request control.ReleaseRequest) (object.ReleaseEstimate, error) {
	if err := s.admission.checkHeader(request.Header); err != nil {
		return object.ReleaseEstimate{}, err
	}
	return s.store.EstimateRelease(ctx, request.Pending, request.Candidates)
}
