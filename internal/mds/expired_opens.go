package mds

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const keptFileCheckInterval = time.Second

// unrepairableCauses lists the blockers that the operator ends with a command on the file's path.
var unrepairableCauses = []recovery.BlockerCause{
	recovery.BlockedByNoSource, recovery.BlockedByDamage, recovery.BlockedByRevokedWrites, recovery.BlockedByUnconfirmedMirrors,
}

// releaseUnrepairableFiles deletes the unrepairable files that only expired opens keep, because they have no path.
func (s *service) releaseUnrepairableFiles() {
	for contexttime.Sleep(s.ctx, keptFileCheckInterval) {
		if !s.nfs.HasKeptFiles() {
			continue
		}
		for file, blocker := range s.repairs.ListBlockers() {
			if slices.Contains(unrepairableCauses, blocker.Cause) {
				s.nfs.ReleaseKeptFile(file)
			}
		}
	}
}
