package serverregistry

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Invariant: serverRecord.Sequence covers every write that a store has acknowledged to a Linux host as durable, so the
// next admission detects a disk that lacks one. The exceptions are runs from before a restore of the metadata, and runs
// that recorded their flushes on other data servers, as earlier releases did. See serverRecord.UnconfirmedBoot.

// recordFlushes records the sequence numbers that the flushes of the run behind current wait for, until that connection ends.
// Concurrent flushes share one record. A rollback of the metadata must not lose it, so it waits as a client's change does.
func (s *server) recordFlushes(ctx context.Context, current *connection) {
	defer current.Close() // The flushes would otherwise wait for as long as the probes succeed.
	if record, _ := s.getRecord(); current.ReportOutage(ctx, control.OutageNotice{Header: current.header, Epoch: record.OutageEpoch}) != nil {
		return
	}
	recorded := control.RunSequence{Boot: current.header.Boot}
	for {
		required, err := current.AwaitUnrecordedSequence(ctx, recorded)
		if err != nil {
			return
		}
		if required.Sequence > recorded.Sequence {
			recorded.Sequence = required.Sequence
			if !s.submitSequence(recorded) || s.registry.AwaitAcknowledgeable(ctx) != nil {
				return
			}
			if observeFlushes := s.registry.config.ObserveFlushes; observeFlushes != nil {
				record, _ := s.getRecord()
				observeFlushes(ctx, record.Store)
			}
		}
	}
}

// submitSequence is recordSequence, but also submits a record that has the number already: RecordReceipt does not.
func (s *server) submitSequence(reached control.RunSequence) (isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record.Boot != reached.Boot {
		return false
	}
	s.record.Sequence = max(s.record.Sequence, reached.Sequence)
	s.submitRecord()
	return true
}

// GetSavedSequence implements recovery.Environment.
func (r *Registry) GetSavedSequence(store object.StoreID) uint64 {
	if s := r.findServer(store); s != nil {
		if record, err := s.loadRecord(); err == nil && !record.HasUnrecordedFlushes {
			return record.Sequence
		}
	}
	return 0
}

// listConfirmedRuns returns the latest finished runs that have followed r.UnconfirmedBoot.
func (r *serverRecord) listConfirmedRuns() (boots []object.BootID) {
	for _, run := range slices.Concat([]earlierRun{{Boot: r.PreviousBoot}}, r.EarlierRuns[:]) {
		if run.Boot == 0 || run.Boot == r.UnconfirmedBoot {
			break
		}
		boots = append(boots, run.Boot)
	}
	return boots
}

// IsRunConfirmed implements recovery.Environment.
func (r *Registry) IsRunConfirmed(store object.StoreID, boot object.BootID) bool {
	view := r.GetView(store)
	return view.areAllRunsConfirmed || slices.Contains(view.confirmedRuns, boot)
}

// sequenceWitnesses is what the format versions before flushRecordVersion say about the records of a store's flushes.
type sequenceWitnesses struct {
	// stores recorded the flushes of the run boot, and the metadata server those of later runs. boot is zero if nobody recorded them.
	boot   object.BootID
	stores [3]object.StoreID
	// isPreviousBootConfirmed stands for UnconfirmedBoot before unconfirmedBootVersion.
	isPreviousBootConfirmed bool
}

// codeFlushRecord codes the fields from UnconfirmedBoot to OutageEpoch, or returns what an earlier version has in their place.
func (r *serverRecord) codeFlushRecord(c *xdr.Codec) (earlier sequenceWitnesses) {
	switch {
	case c.FormatVersion == 0 || c.FormatVersion >= flushRecordVersion:
		xdr.Uint64(c, &r.UnconfirmedBoot)
		xdr.Bool(c, &r.HasUnrecordedFlushes)
		xdr.Uint64(c, &r.OutageEpoch)
		return earlier
	case c.FormatVersion >= unconfirmedBootVersion:
		xdr.Uint64(c, &r.UnconfirmedBoot)
	case c.FormatVersion >= witnessesVersion:
		xdr.Bool(c, &earlier.isPreviousBootConfirmed)
	default:
		return earlier
	}
	xdr.Uint64(c, &earlier.boot)
	for index := range earlier.stores {
		xdr.Uint64(c, &earlier.stores[index])
	}
	return earlier
}

// upgradeFlushRecord converts a record of formatVersion. A finished run that its witnesses had not confirmed stays unconfirmed.
func (r *serverRecord) upgradeFlushRecord(witnesses sequenceWitnesses, formatVersion uint32) {
	hasWitnesses := witnesses.stores[0] != 0
	switch {
	case formatVersion < unconfirmedBootVersion:
		r.HasUnrecordedFlushes, r.UnconfirmedBoot = true, r.PreviousBoot
		if witnesses.isPreviousBootConfirmed {
			r.UnconfirmedBoot = r.EarlierRuns[0].Boot
		}
	case witnesses.boot == 0 || hasWitnesses && witnesses.boot == r.Boot:
		r.HasUnrecordedFlushes = true
	case hasWitnesses:
		r.UnconfirmedBoot = witnesses.boot
	}
	// These versions have a zero also if the unconfirmed run is unknown.
	r.UnconfirmedBoot = cmp.Or(r.UnconfirmedBoot, unknownBoot)
}

// unknownBoot is the UnconfirmedBoot of a store whose unconfirmed runs, if any, precede those that its record lists.
const unknownBoot = object.BootID(math.MaxUint64)
