package serverregistry

import (
	"slices"
	"sync"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/metastore"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/records"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/control"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxQueuedDeletionCount limits the deletions of one server that are held in memory.
const maxQueuedDeletionCount = 16 * control.MaxFenceCount

// deletionRetention is how long a dead server is down before its deletion records are discarded.
const deletionRetention = time.Hour

// deletionQueue caches a server's durable deletion records.
type deletionQueue struct {
	// wake is signaled by every probe, which batches the deletions in between.
	wake chan struct{}

	mutex   sync.Mutex
	objects []object.ID
	// sending has the deletions that were taken and are not finished.
	sending []object.ID
	// isIncomplete means that the metastore may hold records that objects lacks.
	isIncomplete bool
	// isDiscarded means that no deletion has been queued since discardDeletions.
	isDiscarded bool
	// completeTime precedes every deletion that is not finished.
	completeTime time.Time
}

func makeDeletionKey(store object.StoreID, id object.ID) []byte {
	return records.MakeKey(records.PrefixDeletion, uint64(store), uint64(id.File), uint64(id.Serial))
}

// RecordDeletion adds the deletion of an object to batch. The caller submits the
// batch and then calls ScheduleDeletion.
func RecordDeletion(batch *metastore.Batch, store object.StoreID, id object.ID) {
	batch.Set(makeDeletionKey(store, id), nil)
}

// ScheduleDeletion queues a submitted deletion. It runs when the server is up.
func (r *Registry) ScheduleDeletion(store object.StoreID, id object.ID) {
	queue := &r.findServer(store).deletions
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	queue.isDiscarded = false
	if len(queue.objects) < maxQueuedDeletionCount {
		queue.objects = append(queue.objects, id)
	} else {
		queue.isIncomplete = true
	}
}

// CountPendingDeletions returns a lower bound of the objects to delete on servers that are not dead.
func (r *Registry) CountPendingDeletions() (count int) {
	for _, s := range r.servers.Load().list {
		if s.view.Load().State != recovery.ServerDead {
			s.deletions.mutex.Lock()
			count += len(s.deletions.objects) + len(s.deletions.sending)
			s.deletions.mutex.Unlock()
		}
	}
	return count
}

// HasFinishedDeletions reports whether store is known to have run all deletions that were scheduled before scheduleTime.
func (r *Registry) HasFinishedDeletions(store object.StoreID, scheduleTime time.Time) bool {
	return !r.findServer(store).deletions.getCompleteTime().Before(scheduleTime)
}

func (queue *deletionQueue) getCompleteTime() time.Time {
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	return queue.completeTime
}

func (s *server) sendDeletions() {
	for {
		select {
		case <-s.deletions.wake:
		case <-s.registry.ctx.Done():
			return
		}
		for {
			startTime := time.Now()
			objects, err := s.takeDeletions()
			if err == nil && len(objects) > 0 {
				err = s.deleteObjects(objects)
			}
			s.deletions.mutex.Lock()
			s.deletions.sending = nil
			s.deletions.isIncomplete = s.deletions.isIncomplete || err != nil
			if !s.deletions.isIncomplete && len(objects) < control.MaxFenceCount {
				s.deletions.completeTime = startTime
				s.released.recordCompletion(time.Now(), startTime)
			}
			s.deletions.mutex.Unlock()
			if err != nil || len(objects) < control.MaxFenceCount {
				break
			}
		}
	}
}

// takeDeletions returns the next batch, from memory or else from the metastore.
func (s *server) takeDeletions() (objects []object.ID, err error) {
	queue := &s.deletions
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	if queue.isIncomplete && len(queue.objects) < control.MaxFenceCount {
		queue.objects = nil
		prefix := records.MakeKey(records.PrefixDeletion, uint64(s.view.Load().Store))
		err = records.ScanKeys(s.registry.config.Leader, prefix, nil, func(key, _ []byte) bool {
			id := object.ID{File: object.FileID(records.GetKeyField(key, 1)), Serial: object.Epoch(records.GetKeyField(key, 2))}
			queue.objects = append(queue.objects, id)
			return len(queue.objects) < control.MaxFenceCount
		})
		queue.isIncomplete = len(queue.objects) == control.MaxFenceCount
	}
	count := min(len(queue.objects), control.MaxFenceCount)
	queue.sending, queue.objects = queue.objects[:count], queue.objects[count:]
	return queue.sending, err
}

// deleteObjects deletes objects once the records that dropped them are durable.
func (s *server) deleteObjects(objects []object.ID) error {
	leader, view := s.registry.config.Leader, s.view.Load()
	if view.connection == nil {
		return errUnavailable
	}
	if err := leader.WaitDurable(s.registry.ctx); err != nil {
		return err
	}
	var batch metastore.Batch
	epoch := s.registry.AllocateEpoch()
	fences := make([]object.Fence, len(objects))
	for index, id := range objects {
		fences[index] = object.Fence{Object: id, Epoch: epoch, Purpose: object.FenceToDelete, TruncateLength: object.NoTruncate}
		batch.Delete(makeDeletionKey(view.Store, id))
	}
	if _, err := s.callFence(view.connection, fences); err != nil {
		return err
	}
	leader.Submit(&batch)
	return nil
}

// ExpireDeletions discards the deletion records of a store that has been dead for
// deletionRetention, if isEmpty reports that no file has a mirror on it.
func (r *Registry) ExpireDeletions(store object.StoreID, isEmpty func(object.StoreID) (bool, error)) error {
	s := r.findServer(store)
	s.mutex.Lock()
	downTime, state := s.downTime, s.getState()
	s.mutex.Unlock()
	s.deletions.mutex.Lock()
	isDiscarded := s.deletions.isDiscarded
	s.deletions.mutex.Unlock()
	if isDiscarded || state != recovery.ServerDead || time.Since(downTime) < deletionRetention {
		return nil
	}
	isExpired, err := isEmpty(store)
	if err != nil || !isExpired {
		return err
	}
	s.update(func() {
		// A store that has been up meanwhile may have new mirrors.
		if isExpired = s.downTime.Equal(downTime); isExpired {
			s.requestOrphanCollection()
		}
	})
	if !isExpired {
		return nil
	}
	return s.discardDeletions()
}

// requestOrphanCollection makes a store without mirrors count as rolled back, so
// that its objects are deleted if it returns. It needs s.mutex.
func (s *server) requestOrphanCollection() { s.record.RollbackEpoch = s.registry.AllocateEpoch() }

// discardDeletions removes the server's deletion records without sending them.
func (s *server) discardDeletions() error {
	s.deletions.mutex.Lock()
	s.deletions.objects, s.deletions.isIncomplete, s.deletions.isDiscarded = nil, true, true
	s.deletions.mutex.Unlock()
	leader, prefix := s.registry.config.Leader, records.MakeKey(records.PrefixDeletion, uint64(s.view.Load().Store))
	for after := []byte(nil); ; {
		var batch metastore.Batch
		count := 0
		err := records.ScanKeys(leader, prefix, after, func(key, _ []byte) bool {
			batch.Delete(key)
			if count++; count == control.MaxFenceCount {
				after = slices.Clone(key)
			}
			return count < control.MaxFenceCount
		})
		if err != nil || count == 0 {
			return err
		}
		leader.Submit(&batch)
		if err := leader.WaitDurable(s.registry.ctx); err != nil || count < control.MaxFenceCount {
			return err
		}
	}
}

// DeleteOrphan queues the deletion of an object that no file lists.
func (r *Registry) DeleteOrphan(store object.StoreID, id object.ID) {
	var batch metastore.Batch
	RecordDeletion(&batch, store, id)
	r.config.Leader.Submit(&batch)
	r.ScheduleDeletion(store, id)
}

// IsDeletionQueued reports whether the deletion of an object is recorded and unfinished.
func (r *Registry) IsDeletionQueued(store object.StoreID, id object.ID) (bool, error) {
	return HasDeletionRecord(r.config.Leader, store, id)
}

// HasDeletionRecord is IsDeletionQueued for metadata that has no Registry.
func HasDeletionRecord(leader *metastore.Leader, store object.StoreID, id object.ID) (bool, error) {
	_, found, err := leader.Get(makeDeletionKey(store, id))
	return found, err
}

// CancelStoredDeletion removes a deletion record from metadata that has no Registry.
func CancelStoredDeletion(leader *metastore.Leader, store object.StoreID, id object.ID) {
	records.Delete(leader, makeDeletionKey(store, id))
}
