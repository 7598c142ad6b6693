package repair

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// maxBlockerCount limits the blocked files that are remembered for operators.
const maxBlockerCount = 100

type blockedFile struct {
	id       object.FileID
	priority filestate.Priority
	blocker  recovery.Blocker
	// isUnrepairable is the result of recovery.File.IsUnrepairable.
	isUnrepairable bool
}

// isQueuedAfter follows the order of the stored queue.
func (f blockedFile) isQueuedAfter(other blockedFile) bool {
	return cmp.Or(cmp.Compare(f.priority, other.priority), cmp.Compare(f.id, other.id)) > 0
}

// ListBlockers returns the most urgent of the files whose pending work makes no progress.
func (s *Scheduler) ListBlockers() map[object.FileID]recovery.Blocker {
	blockers := map[object.FileID]recovery.Blocker{}
	s.mutex.Lock()
	for id, blocked := range s.blockers {
		blockers[id] = blocked.blocker
	}
	s.mutex.Unlock()
	for id := range blockers {
		entry, err := s.Files.Lock(id)
		if err != nil || !entry.File.NeedsWork() {
			delete(blockers, id)
			s.removeBlocker(id)
		}
		if err == nil {
			s.Files.Unlock(entry)
		}
	}
	s.refillBlockers()
	return blockers
}

// ListUnrepairableFiles returns the files of ListBlockers that no expected return of a server can repair.
func (s *Scheduler) ListUnrepairableFiles() (files []object.FileID) {
	blockers := s.ListBlockers()
	s.mutex.Lock()
	for id := range blockers {
		if s.blockers[id].isUnrepairable {
			files = append(files, id)
		}
	}
	s.mutex.Unlock()
	return slices.DeleteFunc(files, s.hasOutageSinceChange)
}

// hasOutageSinceChange reports whether a mirror is on a server that has only timed out, and that failed after the
// file's ctime. The removal of such a file was no reaction to that outage, so nobody has given up on the server.
func (s *Scheduler) hasOutageSinceChange(id object.FileID) bool {
	entry, err := s.Files.Lock(id)
	if err != nil {
		return false
	}
	defer s.Files.Unlock(entry)
	inode, err := s.Namespace.GetInode(id)
	return err == nil && slices.ContainsFunc(entry.File.Mirrors, func(mirror recovery.Mirror) bool {
		view := s.Registry.GetView(mirror.Store)
		isTimedOut := view.State == recovery.ServerDead && !view.IsAbandoned
		return mirror.Coverage != recovery.CoverageEmpty && isTimedOut && view.DownTime.UnixNano() > inode.ChangeTime
	})
}

// refillBlockers plans the queue again once half of the remembered files have left it, as by their
// deletion. The omitted ones would otherwise reach the head of the queue without a reason.
func (s *Scheduler) refillBlockers() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.hasOmittedBlockers && len(s.blockers) < maxBlockerCount/2 {
		s.hasOmittedBlockers = false
		s.requestRescan()
	}
}

// recordBlocker remembers what the planned action waits for.
func (d *driver) recordBlocker(action recovery.Action) {
	switch file := d.entry.File; {
	case file.Evidence == 0 && action.Blocker.Cause != recovery.BlockedByServer:
	case action.Blocker.Cause != recovery.NotBlocked:
		d.addBlocker(blockedFile{
			id: file.ID, priority: d.entry.ComputePriority(), blocker: action.Blocker, isUnrepairable: file.IsUnrepairable(action.Blocker.Cause),
		})
	case action.Kind == recovery.ActionNone && file.HasIntent():
		// The writer has resumed because the repair is blocked, so the reason still holds.
	default:
		d.removeBlocker(file.ID)
	}
}

// addBlocker keeps the files at the head of the queue, because operators see those listed.
func (s *Scheduler) addBlocker(added blockedFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.blockers[added.id] = added
	if len(s.blockers) <= maxBlockerCount {
		return
	}
	last := added
	for _, blocked := range s.blockers {
		if blocked.isQueuedAfter(last) {
			last = blocked
		}
	}
	delete(s.blockers, last.id)
	s.hasOmittedBlockers = true
}

func (s *Scheduler) removeBlocker(id object.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.blockers, id)
}
