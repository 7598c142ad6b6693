package serverregistry

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// assignmentInterval separates the calls that repeat a server's assignment. Only tests change it.
var assignmentInterval = 500 * time.Millisecond

// witnessStores ends with zeros if there are fewer witnesses.
type witnessStores [control.SequenceWitnessCount]object.StoreID

func (w witnessStores) listStores() []object.StoreID {
	return slices.DeleteFunc(w[:], func(store object.StoreID) bool { return store == 0 })
}

// sequenceWitnesses is the part of a serverRecord for package sequencewitness of the data server.
//
// Invariant: every write that the run Boot has acknowledged to a Linux host as durable is covered
// by serverRecord.Sequence or by a quorum of Stores. model/sequence_witness.pml checks it.
// Later runs get no witnesses until that one has been checked, so serverRecord.Sequence covers all their writes.
type sequenceWitnesses struct {
	// Boot is zero if nothing is known to cover the writes of the current run, as after an upgrade or a restore.
	Boot   object.BootID
	Stores witnessStores
}

// CodeXDR implements xdr.Value.
func (w *sequenceWitnesses) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &w.Boot)
	for index := range w.Stores {
		xdr.Uint64(c, &w.Stores[index])
	}
}

func (r *serverRecord) hasUncheckedRun() bool {
	return r.Witnesses.Boot != 0 && r.Witnesses.Boot != r.Boot
}

// listConfirmedRuns returns the finished runs since whose start the store has lost no write of a Linux host.
func (r *serverRecord) listConfirmedRuns() (boots []object.BootID) {
	for _, run := range slices.Concat([]earlierRun{{Boot: r.PreviousBoot}}, r.EarlierRuns[:]) {
		if run.Boot == 0 || run.Boot == r.UnconfirmedBoot || run.Boot == r.Witnesses.Boot {
			break
		}
		boots = append(boots, run.Boot)
	}
	return boots
}

// IsRunConfirmed implements recovery.Environment.
func (r *Registry) IsRunConfirmed(store object.StoreID, boot object.BootID) bool {
	return slices.Contains(r.GetView(store).confirmedRuns, boot)
}

// upgradeWitnesses converts a record that described only the previous run, and whose witnesses could be
// absent or fewer than a quorum. Only the result for that run and a full set of the current run stay valid.
func (r *serverRecord) upgradeWitnesses(isPreviousBootConfirmed bool) {
	if slices.Contains(r.Witnesses.Stores[:], 0) || r.Witnesses.Boot != r.Boot {
		r.Witnesses = sequenceWitnesses{}
	}
	r.UnconfirmedBoot = r.PreviousBoot
	if isPreviousBootConfirmed {
		r.UnconfirmedBoot = r.EarlierRuns[0].Boot
	}
}

// witnessKeeper checks and replaces a server's sequenceWitnesses.
type witnessKeeper struct {
	*server
	// selected is the result of selectSequenceWitnesses at the registry version selectedVersion.
	selected        witnessStores
	selectedVersion uint64
}

// maintainSequenceWitnesses runs until the term ends. Each interval repeats a step that has failed.
//
// A server gains witnesses at once, because its Linux writers depend on this process until then. It loses one only
// at an interval: a change first withdraws them all, and the fault of that witness may also be stopping this process.
func (s *server) maintainSequenceWitnesses() {
	ctx, keeper := s.registry.ctx, witnessKeeper{server: s}
	ticker := time.NewTicker(assignmentInterval)
	defer ticker.Stop()
	for isDue := false; ctx.Err() == nil; {
		changed := s.registry.Changed()
		if isDue || keeper.canGainWitnesses() {
			keeper.updateWitnesses(ctx)
		}
		select {
		case <-ctx.Done():
		case <-changed:
			isDue = false
		case <-ticker.C:
			isDue = true
		}
	}
}

// canGainWitnesses reports whether the server is up, and its run is new or could have more witnesses.
func (k *witnessKeeper) canGainWitnesses() bool {
	record, current := k.getRecord()
	recorded := record.Witnesses
	return current != nil && (recorded.Boot != record.Boot || len(k.chooseWitnesses(recorded.Stores).listStores()) > len(recorded.Stores.listStores()))
}

func (k *witnessKeeper) updateWitnesses(ctx context.Context) {
	if record, _ := k.getRecord(); record.hasUncheckedRun() {
		k.checkWitnessedRun(ctx, record)
	}
	if record, current := k.getRecord(); current != nil && !record.hasUncheckedRun() {
		k.updateAssignment(ctx, record, current)
	}
}

func (s *server) getRecord() (serverRecord, *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record, s.connection
}

// checkWitnessedRun asks the witnesses of a finished run whether the admitted disk has all its writes.
// It clears them from the record once they have decided that, or never can. A witness that has only timed out still can.
func (k *witnessKeeper) checkWitnessedRun(ctx context.Context, checked serverRecord) {
	missingCount := 0
	lostCount := 0
	timedOutCount := 0
	isOld := false
	for _, store := range checked.Witnesses.Stores.listStores() {
		witness := k.registry.GetView(store)
		sequence, err := witness.readWitnessedSequence(ctx, checked.Store)
		if err == nil {
			isOld = isOld || !checked.hasSurvived(checked.Witnesses.Boot, sequence)
			continue
		}
		if missingCount++; witness.IsAbandoned || errors.Is(err, control.ErrDamaged) {
			lostCount++
		} else if witness.State == recovery.ServerDead {
			timedOutCount++
		}
	}
	hasQuorum := missingCount < control.SequenceWriteQuorum
	if isOld {
		k.registry.config.Logger.Error("data server has an old disk; files that Linux hosts were writing need another mirror", "server", checked.Name)
	} else if !hasQuorum && lostCount < control.SequenceWriteQuorum {
		k.update(func() { k.isConfirmationOverdue = lostCount+timedOutCount >= control.SequenceWriteQuorum })
		return
	}
	k.updateRecord(func(record *serverRecord) {
		if record.Boot != checked.Boot {
			return
		}
		if isOld || !hasQuorum {
			record.UnconfirmedBoot = checked.Witnesses.Boot
		}
		record.Sequence = max(record.Sequence, record.BootSequence)
		record.Witnesses = sequenceWitnesses{Boot: record.Boot}
		k.isConfirmationOverdue = false
	})
}

// ListMissingWitnesses returns the names of the offline sequence witnesses whose return can still confirm the disk of store.
func (r *Registry) ListMissingWitnesses(store object.StoreID) (names []string) {
	for _, witnessStore := range r.GetView(store).uncheckedWitnesses.listStores() {
		if witness := r.GetView(witnessStore); witness.State != recovery.ServerUp && !witness.IsAbandoned {
			names = append(names, witness.Name)
		}
	}
	return names
}

func (v *View) readWitnessedSequence(ctx context.Context, subject object.StoreID) (uint64, error) {
	if v.connection == nil {
		return 0, errUnavailable
	}
	record, err := v.connection.MergeSequence(ctx, control.SequenceRecord{Witness: v.Store, Subject: subject})
	return record.Sequence, err
}

// recordRequestedSequences stands in for the witnesses of the run behind current, until that connection ends.
func (s *server) recordRequestedSequences(ctx context.Context, current *connection) {
	recorded := control.RunSequence{Boot: current.header.Boot}
	for {
		required, err := current.AwaitUnrecordedSequence(ctx, recorded)
		if err != nil || !s.recordSequence(recorded.Boot, required.Sequence) || s.registry.config.Leader.WaitDurable(ctx) != nil {
			return
		}
		recorded.Sequence = required.Sequence
	}
}

// updateAssignment sends the run behind current its witnesses. Before a change it withdraws
// the recorded ones, so the server only ever uses witnesses that the durable record names.
func (k *witnessKeeper) updateAssignment(ctx context.Context, subject serverRecord, current *connection) {
	r := k.registry
	recorded := subject.Witnesses
	stores := subject.selectUsableWitnesses(k.chooseWitnesses(recorded.Stores), func(store object.StoreID) (uint64, error) {
		return r.GetView(store).readWitnessedSequence(ctx, subject.Store)
	})
	next := sequenceWitnesses{Boot: current.header.Boot, Stores: stores}
	if next != recorded {
		reply, err := current.AssignWitnesses(ctx, control.WitnessAssignment{Header: current.header, Epoch: r.AllocateEpoch()})
		if err != nil {
			return // The monitor logs an unreachable server.
		}
		k.updateRecord(func(record *serverRecord) {
			if record.Boot == next.Boot {
				record.Sequence = max(record.Sequence, reply.Sequence)
				record.Witnesses = next
			}
		})
		if r.config.Leader.WaitDurable(ctx) != nil {
			<-ctx.Done() // The term is ending, and the stored record may still name the former witnesses.
			return
		}
	}
	assignment := control.WitnessAssignment{Header: current.header, Epoch: r.AllocateEpoch()}
	for _, store := range next.Stores.listStores() {
		assignment.Witnesses = append(assignment.Witnesses, control.SequenceWitness{Store: store, Address: r.GetView(store).ControlAddress})
	}
	if _, err := current.AssignWitnesses(ctx, assignment); err == nil {
		k.update(func() { k.assignedWitnesses = next })
	}
}

// selectUsableWitnesses omits each new candidate whose sequence number for the store may exceed r.Sequence. A witness keeps
// that number after a rollback of the store, so the next check would take an intact disk for an old one.
// It returns none if the rest would form no quorum.
func (r *serverRecord) selectUsableWitnesses(candidates witnessStores, readSequence func(object.StoreID) (uint64, error)) (selected witnessStores) {
	usable := slices.DeleteFunc(candidates.listStores(), func(store object.StoreID) bool {
		if slices.Contains(r.Witnesses.Stores[:], store) {
			return false
		}
		sequence, err := readSequence(store)
		if err != nil {
			return !errors.Is(err, control.ErrDamaged) // The next flush replaces a damaged record.
		}
		return sequence > r.Sequence
	})
	if len(usable) >= control.SequenceWriteQuorum {
		copy(selected[:], usable)
	}
	return selected
}

// chooseWitnesses keeps the recorded witnesses until this term has tried each of them.
func (k *witnessKeeper) chooseWitnesses(recorded witnessStores) witnessStores {
	r := k.registry
	if slices.ContainsFunc(recorded.listStores(), func(store object.StoreID) bool { return r.GetView(store).State == recovery.ServerConnecting }) {
		return recorded
	}
	if version := r.GetRegistryVersion(); version != k.selectedVersion {
		k.selected, k.selectedVersion = selectSequenceWitnesses(r.ListViews(), k.view.Load().Store), version
	}
	return k.selected
}

// selectSequenceWitnesses takes the reachable servers that follow subject in the ring of views, which
// spreads the load. It skips subject's failure domain, whose disks may be rolled back together with subject's.
// Only the servers that a quorum needs may share a domain. It takes none if they would form no quorum.
func selectSequenceWitnesses(views []*View, subject object.StoreID) (selected witnessStores) {
	subjectIndex := slices.IndexFunc(views, func(view *View) bool { return view.Store == subject })
	ring := slices.DeleteFunc(slices.Concat(views[subjectIndex:], views[:subjectIndex]), func(view *View) bool {
		return view.FailureDomain == views[subjectIndex].FailureDomain || view.State != recovery.ServerUp
	})
	sortAcrossDomains(ring)
	if len(ring) < control.SequenceWriteQuorum {
		return selected
	}
	domains := domainSet{}
	for _, view := range ring {
		domains[view.FailureDomain] = true
	}
	for index := range min(max(len(domains), control.SequenceWriteQuorum), len(selected)) {
		selected[index] = ring[index].Store
	}
	return selected
}
