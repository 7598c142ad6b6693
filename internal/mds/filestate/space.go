package filestate

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"
)

func (t *Table) isOnFullServer(mirror recovery.Mirror) bool {
	return t.registry.GetServer(mirror.Store).IsFull
}

// recordReleasedSpace makes writers wait until a full server has freed the space of removed data, as do the file's other servers, whose
// reports can be later. Any other server can have temporary files, whose deletions would postpone an ENOSPC without end.
func (t *Table) recordReleasedSpace(mirrors []recovery.Mirror, byteCount uint64) {
	if slices.ContainsFunc(mirrors, t.isOnFullServer) {
		for _, mirror := range mirrors {
			t.registry.RecordReleasedSpace(mirror.Store, byteCount)
		}
	}
}
