package repair

import (
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

const (
	// queueRescanInterval retries blocked files even if no server changes.
	queueRescanInterval = time.Minute
	serverCheckInterval = 200 * time.Millisecond
	// filesPerObserver is the share of one goroutine in a scan of the active files, for which stalled writers wait.
	filesPerObserver = 4096
)

// updateFile runs update on the locked entry of a file, unless the file is gone.
func (s *Scheduler) updateFile(id object.FileID, update func(*filestate.Entry)) error {
	entry, err := s.Files.Lock(id)
	if errors.Is(err, syscall.ESTALE) {
		return nil
	} else if err != nil {
		return err
	}
	update(entry)
	s.Files.Unlock(entry)
	return nil
}

func (s *Scheduler) logFailure(message string, err error) {
	if err != nil && s.ctx.Err() == nil {
		s.Logger.Error(message, "error", err)
	}
}

// watchActiveFiles tells the files in memory of every change of a server, so
// that a writer on a failed server is recalled without waiting for its timeout.
// Its first pass covers the changes between the loading of the stored intents and Run.
func (s *Scheduler) watchActiveFiles() {
	for {
		changed := s.Registry.Changed()
		var observers sync.WaitGroup
		for files := range slices.Chunk(s.Files.ListActiveFiles(), filesPerObserver) {
			observers.Go(func() { s.observeServers(files) })
		}
		observers.Wait()
		s.requestRescan()
		select {
		case <-changed:
		case <-s.ctx.Done():
			return
		}
	}
}

func (s *Scheduler) observeServers(files []object.FileID) {
	for _, id := range files {
		if entry := s.Files.LockIfActive(id); entry != nil {
			entry.File.ObserveServers()
			s.Schedule(entry)
			s.Files.Unlock(entry)
		}
	}
}

func (s *Scheduler) requestRescan() {
	for _, rescan := range s.rescans {
		signal(rescan)
	}
}

// drainQueue starts the stored work of one priority. Each priority has its own
// scan, so that a new last copy does not wait for the end of a long backlog.
func (s *Scheduler) drainQueue(priority filestate.Priority) {
	slots := make(chan struct{}, maxBackgroundFileCount)
	releaseSlot := func() { <-slots }
	for {
		s.logFailure("scan of the repair queue failed", s.Files.ScanPending(priority, func(id object.FileID) bool {
			select {
			case slots <- struct{}{}:
			case <-s.ctx.Done():
				return false
			}
			if entry, err := s.Files.Lock(id); err != nil {
				releaseSlot()
			} else {
				s.startDriver(entry, releaseSlot)
				s.Files.Unlock(entry)
			}
			return true
		}))
		select {
		case <-s.rescans[priority]:
		case <-time.After(queueRescanInterval):
		case <-s.ctx.Done():
			return
		}
	}
}

// serverCondition is the part of a server's state that concerns its idle files.
type serverCondition struct {
	evacuationCount uint64
	rollbackEpoch   object.Epoch
}

// getUnscannedCondition returns the condition of view and whether its files have
// yet to learn of it. Only a complete scan is remembered, and only for this term.
func (s *Scheduler) getUnscannedCondition(view *serverregistry.View) (serverCondition, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	scanned := s.scanned[view.Store]
	isUnscanned := view.IsEvacuated() && scanned.evacuationCount != view.EvacuationCount ||
		view.NeedsRollbackScan && scanned.rollbackEpoch != view.RollbackEpoch
	return serverCondition{view.EvacuationCount, view.RollbackEpoch}, isUnscanned
}

// CountPendingServers returns the number of servers with failures that are not yet in the queue.
func (s *Scheduler) CountPendingServers() (count int) {
	for _, view := range s.Registry.ListViews() {
		if _, isUnscanned := s.getUnscannedCondition(view); isUnscanned || s.HasUnreportedDamage(view) {
			count++
		}
	}
	return count
}

// watchServers queues the files of dead, draining and rolled-back servers, and those with damaged blocks.
func (s *Scheduler) watchServers() {
	for isRunning := true; isRunning; {
		changed := s.Registry.Changed()
		for _, view := range s.Registry.ListViews() {
			if condition, isUnscanned := s.getUnscannedCondition(view); isUnscanned {
				s.logFailure("scan of a data server's files failed", s.scanServer(view.Store, condition))
			} else if view.NeedsRollbackScan && view.State == recovery.ServerUp {
				s.logFailure("collection of orphan objects failed", s.finishRollback(view))
			} else if view.State == recovery.ServerDead {
				s.logFailure("expiry of deletion records failed", s.Registry.ExpireDeletions(view.Store, s.Files.IsStoreEmpty))
			}
			for _, id := range view.Health.Damaged {
				s.logFailure("recording damage failed", s.updateFile(id.File, func(entry *filestate.Entry) {
					if view.State == recovery.ServerUp && hasObject(entry.File, id) && entry.File.ReportDamage(view.Store) {
						s.Schedule(entry)
					}
				}))
			}
		}
		isRunning = s.waitForCheck(changed)
	}
}

// waitForCheck waits for serverCheckInterval or for changed, which may be nil, and reports whether the term continues.
func (s *Scheduler) waitForCheck(changed <-chan struct{}) bool {
	select {
	case <-changed:
		return true
	case <-time.After(serverCheckInterval):
		return true
	case <-s.ctx.Done():
		return false
	}
}

// finishRollback follows the scan of a rolled-back server's files. The rollback
// stays on record until the server has been up for a whole orphan collection.
func (s *Scheduler) finishRollback(view *serverregistry.View) error {
	err := s.collectOrphans(view.Store)
	if err == nil {
		s.Registry.FinishRollbackScan(view.Store, view.RollbackEpoch)
	}
	return err
}

func hasObject(file *recovery.File, id object.ID) bool {
	return slices.ContainsFunc(file.ListObjects(), func(mirror recovery.Mirror) bool { return mirror.Serial == id.Serial })
}

// scanServer lets every file of store observe the server's condition. It reads
// the store's own index, not the namespace.
func (s *Scheduler) scanServer(store object.StoreID, condition serverCondition) error {
	var updateErr error
	scanErr := s.Files.ScanStore(store, func(id object.FileID) bool {
		updateErr = s.updateFile(id, func(entry *filestate.Entry) { entry.File.ObserveServers() })
		s.requestRescan()
		return updateErr == nil && s.ctx.Err() == nil
	})
	if err := errors.Join(scanErr, updateErr, s.ctx.Err()); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.scanned[store] = condition
	return nil
}
