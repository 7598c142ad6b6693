package ds

import (
	"context"
	"errors"
	"fmt"

	"github.com/marrick-sequencing/mirrorfs/internal/ds/witnessstore"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/diskerror"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/witness"
)

// witnessService answers the witness calls of the metadata server.
type witnessService struct {
	id      object.StoreID
	records *witnessstore.Store
}

// mergeRecord calls stopServer after a failed sync, as for any other of the disk.
func (w witnessService) mergeRecord(request control.WitnessRequest, stopServer context.CancelCauseFunc) (witness.Reply, error) {
	if request.Store != w.id {
		return witness.Reply{}, fmt.Errorf("store is %016x, expected %016x", w.id, request.Store)
	}
	reply, err := w.records.MergeRecord(request.Record)
	if errors.Is(err, witnessstore.ErrWriteFailed) && !diskerror.IsFull(err) {
		stopServer(err)
	}
	return reply, err
}

func (s controlService) MergeWitnessRecord(_ context.Context, request control.WitnessRequest) (witness.Reply, error) {
	// A position from before the admission would hide a rollback of this server's own disk.
	if current := s.admission.current.Load(); current == nil || current.term != request.Record.Committed.Term {
		request.Record.Committed = witness.Position{}
	}
	// A run that resumes from a snapshot is still admitted, but has lost its connections. A probe follows the check of its disk.
	if s.lastProbeTime.Load() != s.probeTimeAtAccept {
		s.advanceHistory(request.Record.Committed)
	}
	return s.witness.mergeRecord(request, s.endRun)
}

// advanceHistory ignores a position of another term than the admitted one.
func (s *server) advanceHistory(committed witness.Position) {
	s.state.changeState(func(state *serviceState) {
		state.advanceHistory(control.HistoryPosition{Term: committed.Term, Nonce: state.history.Nonce, Index: committed.Index})
	})
}
