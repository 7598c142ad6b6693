package mds

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/platform/contexttime"
)

const keptFileCheckInterval = time.Second

// releaseUnrepairableFiles deletes the unrepairable files that only expired opens keep, because they have no path.
func (s *service) releaseUnrepairableFiles() {
	for contexttime.Sleep(s.ctx, keptFileCheckInterval) {
		if !s.nfs.HasKeptFiles() {
			continue
		}
		for _, file := range s.repairs.ListUnrepairableFiles() {
			s.nfs.ReleaseKeptFile(file)
		}
	}
}
