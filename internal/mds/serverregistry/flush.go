package serverregistry

import (
	"context"
	"errors"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/rpc"
)

// spareBytes is more than clients write to one server between its probe and the next change of their policy.
const spareBytes = 4 << 30

// QueryFlush sends query, with the Header and the Object of mirror.
func (r *Registry) QueryFlush(ctx context.Context, mirror recovery.Location, query control.FlushQuery) (object.FlushState, error) {
	current := r.GetView(mirror.Store).connection
	if current == nil || current.header.Boot != mirror.Boot {
		return object.FlushState{}, errUnavailable
	}
	query.Header, query.Object = current.header, mirror.Object
	state, err := current.QueryFlush(ctx, query)
	if errors.Is(err, rpc.ErrProcedureUnavailable) {
		return object.FlushState{}, nil // The server has not been upgraded yet.
	}
	return state, err
}

// PrecedesExportRules reports whether a grant with epoch is from before the latest change of the export rules.
func (r *Registry) PrecedesExportRules(epoch object.Epoch) bool {
	return epoch < r.config.InitialWatermark
}

// HasSpareSpace reports whether enough servers have ample space to replace the full mirrors of a layout.
func (r *Registry) HasSpareSpace() bool {
	spareCount := 0
	for _, s := range r.servers.Load().list {
		if view := s.view.Load(); view.State == recovery.ServerUp && !view.IsDraining && view.Health.FreeBytes >= spareBytes {
			spareCount++
		}
		if spareCount == recovery.MinimumMirrorCount {
			return true
		}
	}
	return false
}
