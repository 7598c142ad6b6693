package serverregistry

import (
	"context"
	"errors"
	"math"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
)

// A disk is current only if it continues the history that was admitted last. Its sequence number shows how
// far it has come, but two histories of one store use the same numbers. Its log position tells them
// apart: only an admitted run receives positions, and each new run's first one is above all earlier ones.

var errRevertedRun = errors.New("the server has resumed from a snapshot")

// revertedHistory is the recorded position of a run that has lost its state. No disk reaches it.
var revertedHistory = control.HistoryPosition{Term: math.MaxUint64}

// isAheadOf reports whether the disk of identity lacks something that r has recorded.
// For the recorded run, r must have been read before identity was requested.
func (r *serverRecord) isAheadOf(identity control.Identity) bool {
	sequence := identity.Sequence
	if identity.Boot != r.Boot {
		sequence = identity.BootSequence
	}
	return sequence < r.Sequence || identity.History.Precedes(r.History)
}

// loadRecord returns the record with the receipts of all terms.
func (s *server) loadRecord() (serverRecord, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := s.loadReceiptSequence()
	return s.record, err
}

// recordNewRun checks the disk of a run that is not the recorded one. It needs s.mutex.
func (s *server) recordNewRun(identity control.Identity) {
	record := &s.record
	if record.isAheadOf(identity) {
		s.registry.config.Logger.Error("data server has an old disk; its files will be checked and repaired",
			"server", identity.Name, "sequence", identity.BootSequence, "expected_sequence", record.Sequence,
			"log_position", identity.History, "expected_log_position", record.History)
		// The first probe sets the position, before any repair can use the disk.
		record.RollbackEpoch, record.History = s.registry.AllocateEpoch(), control.HistoryPosition{}
	}
	record.beginRun(identity.Boot, identity.BootSequence)
}

// recordRevertedRun records that the current run has an old disk, and prevents its admission.
func (s *server) recordRevertedRun() {
	s.updateRecord(func(record *serverRecord) {
		if record.History != revertedHistory {
			s.registry.config.Logger.Error("data server has resumed from a snapshot; it will restart, and its files will be checked and repaired", "server", record.Name)
			record.RollbackEpoch, record.History = s.registry.AllocateEpoch(), revertedHistory
		}
	})
}

// endRevertedRun replaces a run whose fences are reverted, but whose filehandles are still valid.
func (s *server) endRevertedRun(ctx context.Context, client *control.Client, identity control.Identity) error {
	s.recordRevertedRun()
	leader := s.registry.config.Leader
	if err := leader.WaitDurable(ctx); err != nil {
		return err
	}
	// The run may end before its reply. If it does not end, the next admission repeats the call.
	_ = s.callWithTicks(ctx, probeTickCount, func(ctx context.Context) error {
		return client.EndRun(ctx, control.Header{Term: leader.Term(), Boot: identity.Boot})
	})
	return errRevertedRun
}
