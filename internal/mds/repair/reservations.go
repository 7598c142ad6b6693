package repair

import (
	"maps"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// watchReservations retries the repairs that have found no target beside the reservations of others, once one of those has ended.
func (s *Scheduler) watchReservations() {
	for s.waitForCheck(nil) {
		if s.Registry.TakeAwaitedRelease() {
			s.requestRescan()
		}
		s.resumeReturnedTargets()
	}
}

// reserveOfflineTargets follows the exit of a driver. When a server returns, other files can be planned before this one, and would take the space
// of its targets. That space stays reserved on an offline server, where no file can use it, and on all while a server of the file is connecting.
func (s *Scheduler) reserveOfflineTargets(entry *filestate.Entry) {
	bytesByStore := entry.File.EstimateTargetSpace()
	if bytesByStore == nil || entry.IsDeleted() {
		return
	}
	stateByStore := map[object.StoreID]recovery.ServerState{}
	for _, mirror := range entry.File.Mirrors {
		if state := s.Registry.GetView(mirror.Store).State; state == recovery.ServerConnecting {
			stateByStore[mirror.Store] = state
		}
	}
	if len(stateByStore) == 0 {
		maps.DeleteFunc(bytesByStore, func(store object.StoreID, _ uint64) bool {
			return s.Registry.GetView(store).State != recovery.ServerDown
		})
		for store := range bytesByStore {
			stateByStore[store] = recovery.ServerDown
		}
	}
	if len(stateByStore) > 0 {
		s.Registry.ReplaceReservedSpace(entry.File.ID, bytesByStore)
		s.offlineTargetsByFile.Store(entry.File.ID, stateByStore)
	}
}

func (s *Scheduler) hasStateChanged(stateByStore map[object.StoreID]recovery.ServerState) bool {
	for store, state := range stateByStore {
		if s.Registry.GetView(store).State != state {
			return true
		}
	}
	return false
}

// resumeReturnedTargets passes each reservation of reserveOfflineTargets to a driver once its cause has ended, or releases it if its file is gone.
func (s *Scheduler) resumeReturnedTargets() {
	for key, stateByStore := range s.offlineTargetsByFile.Range {
		if !s.hasStateChanged(stateByStore.(map[object.StoreID]recovery.ServerState)) {
			continue
		}
		id, isFound := key.(object.FileID), false
		err := s.updateFile(id, func(entry *filestate.Entry) {
			isFound = true
			s.startDriver(entry, nil)
		})
		if s.logFailure("resuming a copy failed", err); !isFound {
			s.offlineTargetsByFile.Delete(id)
			s.Registry.ReleaseSpace(id)
		}
	}
}
