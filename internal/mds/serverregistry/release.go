package serverregistry

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// EstimateRelease asks store what its unfinished deletions will free, and what the deletion of up to
// control.MaxReleaseCount candidates would free after them. Only a data server knows which blocks are shared.
func (r *Registry) EstimateRelease(ctx context.Context, store object.StoreID, candidates []object.ID) (object.ReleaseEstimate, error) {
	s := r.findServer(store)
	view := s.view.Load()
	if view.connection == nil {
		return object.ReleaseEstimate{}, errUnavailable
	}
	s.deletions.mutex.Lock()
	pending := slices.Concat(s.deletions.sending, s.deletions.objects)
	s.deletions.mutex.Unlock()
	request := control.ReleaseRequest{Header: view.connection.header, Pending: pending[:min(len(pending), control.MaxReleaseCount)], Candidates: candidates}
	estimate, err := view.connection.EstimateRelease(ctx, request)
	switch {
	case errors.Is(err, rpc.ErrProcedureUnavailable):
		// A data server that has yet to be upgraded is taken to share no block.
		return object.ReleaseEstimate{FreeBytes: view.Health.FreeBytes, Releases: make([]object.Release, len(candidates))}, nil
	case err == nil && len(estimate.Releases) != len(candidates):
		err = fmt.Errorf("release estimate has %d results, expected %d", len(estimate.Releases), len(candidates))
	}
	return estimate, err
}
