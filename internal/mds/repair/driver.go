package repair

import (
	"math/rand/v2"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// driver performs the actions of one file, one at a time. Its methods are
// entered and left with the entry locked.
type driver struct {
	*Scheduler
	entry *filestate.Entry
	wake  chan struct{}
	// slot is for the next copy that no client waits for, or nil.
	slot *slotRequest
	// reservation is for the start of the next copy that no client waits for, or nil.
	reservation *reservation
	// hasEstimatedSpace means that the driver has reserved space for existing targets, and has planned no copy yet.
	hasEstimatedSpace bool
	// hasMeasuredSharing means that the driver has answered a recovery.SharingQuery since its latest copy.
	hasMeasuredSharing bool
}

// startDriver starts or wakes the driver of a locked entry. It calls onExit,
// which may be nil, when a new driver exits, or at once if one is running.
func (s *Scheduler) startDriver(entry *filestate.Entry, onExit func()) {
	if onExit == nil {
		onExit = func() {}
	}
	if entry.Driver != nil {
		signal(entry.Driver)
		onExit()
		return
	}
	d := &driver{Scheduler: s, entry: entry, wake: make(chan struct{}, 1)}
	entry.Driver = d.wake
	// The reservations of existing targets ended with an earlier driver or term, except those of reserveOfflineTargets.
	_, hasReservation := s.offlineTargetsByFile.LoadAndDelete(entry.File.ID)
	if bytesByStore := entry.File.EstimateTargetSpace(); bytesByStore != nil || hasReservation {
		s.Registry.ReplaceReservedSpace(entry.File.ID, bytesByStore)
		d.hasEstimatedSpace = true
	}
	s.Files.Pin(entry)
	go func() {
		defer onExit()
		s.Files.Resume(entry)
		d.run()
		d.releaseSlot()
		d.endReservation()
		if d.hasEstimatedSpace {
			s.Registry.ReplaceReservedSpace(entry.File.ID, nil) // No usage report is pending.
		}
		s.Registry.ReleaseSpace(entry.File.ID)
		s.reserveOfflineTargets(entry)
		entry.Driver = nil
		entry.WakeWaiters()
		s.Files.Unlock(entry)
	}()
}

func (d *driver) run() {
	for file := d.entry.File; d.ctx.Err() == nil && !d.entry.IsDeleted(); {
		if source, isDue := file.FindDuePause(); isDue {
			file.PostponePause(d.getStartDelay(source, control.ChunkSize))
		}
		action := file.Plan()
		d.recordBlocker(action)
		if action.Kind != recovery.ActionCopy {
			d.releaseSlot()
		} else if d.hasEstimatedSpace {
			d.Registry.ReplaceReservedSpace(file.ID, file.EstimateTargetSpace())
			d.hasEstimatedSpace = false
		}
		var err error
		switch action.Kind {
		case recovery.ActionNone:
			if !d.measureSharing() && !d.queryDamage() {
				return
			}
		case recovery.ActionWait:
			d.wait(d.alignVerification(action.Until))
		case recovery.ActionSync:
			err = d.sync(action)
		case recovery.ActionFence:
			err = d.fence(action)
		case recovery.ActionCopy:
			err = d.copy(action.Copy)
		}
		if err != nil {
			if d.ctx.Err() == nil && !d.entry.IsDeleted() {
				d.Logger.Error("repair step failed", "file", file.ID, "error", err)
			}
			return
		}
	}
}

// measureSharing lets a clone move to a server that has room only for the blocks that it lacks. It reports whether the file must be planned again.
func (d *driver) measureSharing() bool {
	query, isNeeded := d.entry.File.FindSharingQuery()
	if !isNeeded || d.hasMeasuredSharing {
		return false
	}
	d.hasMeasuredSharing = true
	var sharedBytesByStore map[object.StoreID]uint64
	d.runUnlocked(func() { sharedBytesByStore = d.Registry.MeasureSharing(query) })
	d.entry.File.ApplySharing(query, sharedBytesByStore)
	return true
}

// queryDamage reports whether the file must be planned again.
func (d *driver) queryDamage() bool {
	queries := d.entry.File.FindDamageQuery()
	if queries == nil {
		return false
	}
	var results []recovery.FenceResult
	d.runUnlocked(func() {
		if d.Leader.WaitDurable(d.ctx) == nil {
			results = d.Registry.FenceUntilDone(d.ctx, queries)
		}
	})
	if results != nil {
		d.entry.File.ApplyDamageQuery(queries[0], results[0])
	}
	return true
}

// runUnlocked stores the file's effects and runs work without the entry's lock.
func (d *driver) runUnlocked(work func()) {
	d.Files.Suspend(d.entry)
	work()
	d.Files.Resume(d.entry)
}

// alignVerification rounds the start of a verification up, so that the fences of
// many files share one call to each server. It leaves other times unchanged.
func (d *driver) alignVerification(until time.Time) time.Time {
	const interval = 250 * time.Millisecond
	if d.entry.GetPriority() != filestate.PriorityVerification {
		return until
	}
	return until.Add(interval - time.Duration(until.UnixNano())%interval)
}

func (d *driver) wait(until time.Time) {
	d.runUnlocked(func() {
		timer := time.NewTimer(time.Until(until))
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-d.wake:
		case <-d.ctx.Done():
		}
	})
}

func (d *driver) sync(action recovery.Action) (err error) {
	d.runUnlocked(func() { err = d.Leader.WaitDurable(d.ctx) })
	if err == nil {
		d.entry.File.ApplySync(action)
	}
	return err
}

func (d *driver) fence(action recovery.Action) (err error) {
	var results []recovery.FenceResult
	d.runUnlocked(func() { results, err = d.Registry.Fence(action.Fences) })
	if err != nil {
		return err
	}
	inode, err := d.Namespace.GetInode(d.entry.File.ID)
	if err == nil {
		d.entry.File.ApplyFences(action, results, inode.Size)
	}
	return err
}

// copy runs a planned copy. One that no client waits for first takes a slot on its
// target and waits for its pacer. It is planned again after each wait, which therefore blocks no writer.
func (d *driver) copy(planned recovery.Copy) error {
	if !planned.IsUrgent {
		if d.entry.File.CloneWaiter == recovery.NoCloneWaiter && !d.requestSlot(planned) {
			d.awaitSlot()
			return nil
		}
		if delay := d.getStartDelay(planned.Target.Store, planned.Length); delay > 0 {
			d.wait(time.Now().Add(delay))
			return nil
		}
	}
	d.endReservation()
	file := d.entry.File
	if err := file.StartCopy(planned); err != nil {
		return err
	}
	d.Files.Suspend(d.entry)
	reply, err := d.Registry.Copy(planned, d.isCopyAwaited)
	d.releaseSlot()
	d.Files.Resume(d.entry)
	if err != nil && d.ctx.Err() == nil {
		d.Logger.Warn("copy failed and will be retried", "file", file.ID, "target", d.Registry.GetView(planned.Target.Store).Name, "error", err)
	}
	d.bytesCopied.Add(reply.BytesCopied)
	d.hasMeasuredSharing = false
	file.ApplyCopy(planned, reply, err)
	return nil
}

// requestSlot reports whether the driver has a slot. It keeps an earlier request for the same queue, so that the wake-ups for a file's readers do not delay its repair.
func (d *driver) requestSlot(planned recovery.Copy) bool {
	slots, isLastCopy := d.getCopySlots(planned), d.entry.GetPriority() == filestate.PriorityLastCopy
	if d.slot == nil || d.slot.slots != slots || isLastCopy && !d.slot.isLastCopy && !d.slot.isGranted() {
		d.releaseSlot()
		d.slot = slots.requestSlot(d.ctx, isLastCopy)
	}
	return d.slot.isGranted()
}

func (d *driver) awaitSlot() {
	d.runUnlocked(func() {
		select {
		case <-d.slot.granted:
		case <-d.wake:
		case <-d.ctx.Done():
		}
	})
}

// isCopyAwaited runs in another goroutine, without the entry's lock.
func (d *driver) isCopyAwaited() bool {
	entry := d.Files.LockIfActive(d.entry.File.ID)
	if entry == nil {
		return false
	}
	defer d.Files.Unlock(entry)
	return entry.File.IsCopyAwaited()
}

// getStartDelay returns how long to wait before asking again, or zero if a copy of
// length bytes may start. The first call makes a reservation on store.
func (d *driver) getStartDelay(store object.StoreID, length uint64) time.Duration {
	if d.reservation == nil {
		d.reservation = d.getPacer(store).reserveStart(length, rand.Float64(), time.Now())
	}
	return d.reservation.getDelay(time.Now())
}

func (d *driver) endReservation() {
	if d.reservation != nil {
		d.reservation.release()
		d.reservation = nil
	}
}

func (d *driver) releaseSlot() {
	if d.slot != nil {
		d.slot.release()
		d.slot = nil
	}
}
