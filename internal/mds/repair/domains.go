package repair

import (
	"errors"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// watchFailureDomains queues the files that have two mirrors in one failure domain. It has its own
// goroutine, because a scan after an upgrade reads every file and must not delay that of a dead server.
func (s *Scheduler) watchFailureDomains() {
	for isRunning := true; isRunning; {
		changed := s.Registry.Changed()
		for _, view := range s.Registry.ListViews() {
			if view.NeedsDomainScan {
				s.logFailure("scan for mirrors in one failure domain failed", s.scanDomain(view))
			}
		}
		isRunning = s.waitForCheck(changed)
	}
}

// scanDomain examines the files of one server, unless it is alone in its failure domain.
func (s *Scheduler) scanDomain(view *serverregistry.View) error {
	var scanErr, fileErr error
	if slices.ContainsFunc(s.Registry.ListViews(), func(other *serverregistry.View) bool {
		return other.Store != view.Store && other.SharesDomain(view.Server)
	}) {
		scanErr = s.Files.ScanStore(view.Store, func(id object.FileID) bool {
			fileErr = s.queueIfMisplaced(id)
			return fileErr == nil && s.ctx.Err() == nil
		})
	}
	err := errors.Join(scanErr, fileErr, s.ctx.Err())
	if err == nil {
		s.Registry.FinishDomainScan(view.Store, view.Boot)
	}
	return err
}

func (s *Scheduler) queueIfMisplaced(id object.FileID) error {
	file, err := filestate.LoadStoredFile(s.Leader, id)
	if err != nil || file.Record.FindMisplacedMirror(s.Registry) == nil {
		return err
	}
	defer s.requestRescan()
	return s.updateFile(id, func(entry *filestate.Entry) { entry.File.ObserveServers() })
}

// CountPendingDomainScans returns the number of servers that may have misplaced mirrors which are not yet in the queue.
func (s *Scheduler) CountPendingDomainScans() (count int) {
	for _, view := range s.Registry.ListViews() {
		if view.NeedsDomainScan {
			count++
		}
	}
	return count
}
