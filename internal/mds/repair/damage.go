package repair

import (
	"sync"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/serverregistry"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// damageVersion identifies the damage that one run of a server has found so far.
type damageVersion struct {
	boot  object.BootID
	count uint64
}

func getDamageVersion(view *serverregistry.View) damageVersion {
	return damageVersion{boot: view.Boot, count: view.Health.DamageCount}
}

// HasUnreportedDamage reports whether a server that is up knows of damage for which a file may have no evidence yet.
func (s *Scheduler) HasUnreportedDamage(view *serverregistry.View) bool {
	reported, _ := s.reportedDamage.Load(view.Store)
	return view.State == recovery.ServerUp && view.Health.DamageCount != 0 && reported != getDamageVersion(view)
}

// watchDamage gives evidence to every file with a damaged object. A probe lists only a few of those.
// Each server has its own scan, because a failing disk may be slow.
func (s *Scheduler) watchDamage() {
	var scans sync.WaitGroup
	defer scans.Wait()
	var scannedStores sync.Map
	for s.waitForCheck(nil) {
		for _, view := range s.Registry.ListViews() {
			if !s.HasUnreportedDamage(view) {
				continue
			}
			if _, isRunning := scannedStores.LoadOrStore(view.Store, nil); !isRunning {
				scans.Go(func() {
					defer scannedStores.Delete(view.Store)
					s.logFailure("scan of a data server's damaged objects failed", s.scanDamage(view))
				})
			}
		}
	}
}

func (s *Scheduler) scanDamage(view *serverregistry.View) error {
	for after := (object.ID{}); ; s.requestRescan() {
		ids, err := s.Registry.ListDamagedObjects(view.Store, after)
		if err != nil {
			return err
		}
		if len(ids) == 0 {
			s.reportedDamage.Store(view.Store, getDamageVersion(view))
			return nil
		}
		for _, after = range ids {
			if err := s.updateFile(after.File, func(entry *filestate.Entry) {
				if hasObject(entry.File, after) {
					entry.File.ReportDamage(view.Store)
				}
			}); err != nil {
				return err
			}
		}
	}
}
