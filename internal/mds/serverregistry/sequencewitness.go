package serverregistry

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

const (
	// assignmentInterval separates the calls that repeat a server's assignment and reveal a stall.
	assignmentInterval = 500 * time.Millisecond
	// stallBackoff is how long a server does without the witnesses of a stall, so that its writers seldom wait for another.
	stallBackoff = 10 * time.Second
	// replacementDelay exceeds the time between the detections of two servers that fail together.
	replacementDelay = 2 * time.Second
)

// witnessStores ends with zeros if there are fewer witnesses.
type witnessStores [control.SequenceWitnessCount]object.StoreID

func (w witnessStores) listStores() []object.StoreID {
	return slices.DeleteFunc(w[:], func(store object.StoreID) bool { return store == 0 })
}

// sequenceWitnesses is the part of a serverRecord for package sequencewitness of the data server.
//
// Invariant: every write that the run Boot has acknowledged to a Linux host as durable is covered
// by serverRecord.Sequence or by a quorum of Stores. model/sequence_witness.pml checks it.
type sequenceWitnesses struct {
	// Boot is zero if no run has witnesses.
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
	return r.Witnesses.Boot != 0 && r.Witnesses.Boot == r.PreviousBoot
}

// witnessKeeper is the only writer of a server's sequenceWitnesses.
type witnessKeeper struct {
	*server
	// selected is the result of selectSequenceWitnesses at the registry version selectedVersion.
	selected        witnessStores
	selectedVersion uint64
	// selectedTime is when selected last changed.
	selectedTime time.Time
	// stalled are the witnesses that the server could not reach at stallTime.
	stalled   witnessStores
	stallTime time.Time
}

// maintainSequenceWitnesses runs until the term ends. Each interval repeats a step that has failed.
func (s *server) maintainSequenceWitnesses() {
	keeper := witnessKeeper{server: s}
	for ctx := s.registry.ctx; contexttime.Sleep(ctx, assignmentInterval); {
		if record, _ := s.getRecord(); record.hasUncheckedRun() {
			keeper.checkPreviousRun(ctx, record)
		}
		if record, current := s.getRecord(); current != nil && !record.hasUncheckedRun() {
			keeper.updateAssignment(ctx, record.Witnesses, current)
		}
	}
}

func (s *server) getRecord() (serverRecord, *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record, s.connection
}

// checkPreviousRun asks the witnesses of the previous run whether the admitted disk has all its writes.
// It clears them from the record once they have decided that, or never can.
func (k *witnessKeeper) checkPreviousRun(ctx context.Context, checked serverRecord) {
	confirmingCount := 0
	pendingCount := 0
	isOld := false
	stores := checked.Witnesses.Stores.listStores()
	_, readQuorum := control.GetSequenceQuorums(len(stores))
	for _, store := range stores {
		witness := k.registry.GetView(store)
		switch sequence, err := witness.readWitnessedSequence(ctx, checked.Store); {
		case err == nil && sequence > checked.BootSequence:
			isOld = true
		case err == nil:
			confirmingCount++
		case witness.State != recovery.ServerDead && !errors.Is(err, control.ErrDamaged):
			pendingCount++
		}
	}
	if isOld {
		k.registry.config.Logger.Error("data server has an old disk; files that Linux hosts were writing need another mirror", "server", checked.Name)
	} else if confirmingCount < readQuorum && confirmingCount+pendingCount >= readQuorum {
		return
	}
	k.updateRecord(func(record *serverRecord) {
		if record.Boot == checked.Boot {
			record.IsPreviousBootConfirmed = !isOld && confirmingCount >= readQuorum
			record.Sequence = max(record.Sequence, record.BootSequence)
			record.Witnesses = sequenceWitnesses{}
		}
	})
}

func (v *View) readWitnessedSequence(ctx context.Context, subject object.StoreID) (uint64, error) {
	if v.connection == nil {
		return 0, errUnavailable
	}
	record, err := v.connection.MergeSequence(ctx, control.SequenceRecord{Witness: v.Store, Subject: subject})
	return record.Sequence, err
}

// updateAssignment sends the run behind current its witnesses. During a change the server may use
// either set, so the record durably names none until the reply has arrived.
func (k *witnessKeeper) updateAssignment(ctx context.Context, recorded sequenceWitnesses, current *connection) {
	r := k.registry
	next := k.chooseWitnesses(recorded, current.header.Boot)
	if next != recorded {
		k.updateRecord(func(record *serverRecord) { record.Witnesses = sequenceWitnesses{} })
		if r.config.Leader.WaitDurable(ctx) != nil {
			<-ctx.Done() // The term is ending, and the stored record may still name the former witnesses.
			return
		}
	}
	assignment := control.WitnessAssignment{Header: current.header, Epoch: r.AllocateEpoch()}
	for _, store := range next.Stores.listStores() {
		assignment.Witnesses = append(assignment.Witnesses, control.SequenceWitness{Store: store, Address: r.GetView(store).ControlAddress})
	}
	switch reply, err := current.AssignWitnesses(ctx, assignment); {
	case err != nil: // The monitor logs an unreachable server.
	case next != recorded:
		k.updateRecord(func(record *serverRecord) {
			if record.Boot == next.Boot {
				record.Sequence = max(record.Sequence, reply.Sequence)
				record.Witnesses = next
			}
		})
	case reply.IsStalled:
		r.config.Logger.Warn("data server cannot reach its sequence witnesses", "server", k.view.Load().Name)
		k.stalled, k.stallTime = recorded.Stores, time.Now()
		k.updateAssignment(ctx, recorded, current)
	}
}

// chooseWitnesses keeps the recorded witnesses while one is absent but not dead. The same
// failure may be about to stop this server, and a change would leave it without any.
func (k *witnessKeeper) chooseWitnesses(recorded sequenceWitnesses, boot object.BootID) sequenceWitnesses {
	r := k.registry
	isAbsent := func(store object.StoreID) bool {
		state := r.GetView(store).State
		return state == recovery.ServerDown || state == recovery.ServerConnecting
	}
	if version := r.GetRegistryVersion(); version != k.selectedVersion {
		if selected := selectSequenceWitnesses(r.ListViews(), k.view.Load().Store); selected != k.selected {
			k.selected, k.selectedTime = selected, time.Now()
		}
		k.selectedVersion = version
	}
	// A smaller set confirms nothing while one of its witnesses is down.
	isReplaceable := slices.Contains(recorded.Stores[:], 0) && k.selected != witnessStores{} && time.Since(k.selectedTime) > replacementDelay
	hasStalled := func(stores witnessStores) bool { return stores == k.stalled && time.Since(k.stallTime) < stallBackoff }
	switch {
	case recorded.Boot == boot && !hasStalled(recorded.Stores) && !isReplaceable && slices.ContainsFunc(recorded.Stores.listStores(), isAbsent):
		return recorded
	case k.selected != witnessStores{} && !hasStalled(k.selected):
		return sequenceWitnesses{Boot: boot, Stores: k.selected}
	}
	return sequenceWitnesses{}
}

// selectSequenceWitnesses takes the reachable servers that follow subject in the ring of views, which
// spreads the load. Servers in distinct failure domains come first. No write quorum waits for one slow disk.
func selectSequenceWitnesses(views []*View, subject object.StoreID) (selected witnessStores) {
	subjectIndex := slices.IndexFunc(views, func(view *View) bool { return view.Store == subject })
	ring := slices.DeleteFunc(slices.Concat(views[subjectIndex:], views[:subjectIndex]), func(view *View) bool {
		return view.Store != subject && view.State != recovery.ServerUp
	})
	sortAcrossDomains(ring)
	others := ring[1:]
	if len(others) == 1 {
		others = slices.DeleteFunc(others, func(view *View) bool { return view.IsSlow })
	}
	for index := range min(len(others), len(selected)) {
		selected[index] = others[index].Store
	}
	return selected
}
