package repair

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// IsOrphan reports whether no file lists an object and its deletion is not
// queued. A mirror is recorded before its object can exist, and a Serial is
// never reused, so an orphan never becomes a mirror again.
func (s *Scheduler) IsOrphan(store object.StoreID, id object.ID) (bool, error) {
	isListed := false
	if err := s.updateFile(id.File, func(entry *filestate.Entry) { isListed = hasObject(entry.File, id) }); err != nil || isListed {
		return false, err
	}
	isQueued, err := s.Registry.IsDeletionQueued(store, id)
	return err == nil && !isQueued, err
}

// collectOrphans deletes the objects that an old disk has brought back. It keeps
// those from before a restore, whose files the restored metadata may lack.
func (s *Scheduler) collectOrphans(store object.StoreID) error {
	for after := (object.ID{}); ; {
		objects, err := s.Registry.ListObjects(store, after)
		if err != nil || len(objects) == 0 {
			return err
		}
		for _, after = range objects {
			if s.Registry.PrecedesRestore(after.Serial) {
				continue
			}
			if isOrphan, err := s.IsOrphan(store, after); err != nil {
				return err
			} else if isOrphan {
				s.Registry.DeleteOrphan(store, after)
			}
		}
	}
}
