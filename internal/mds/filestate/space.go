package filestate

import "github.com/marrick-sequencing/mirrorfs/internal/mds/recovery"

func (t *Table) isOnFullServer(mirror recovery.Mirror) bool {
	return t.registry.GetServer(mirror.Store).IsFull
}

// recordReleasedSpace makes writers wait until a full server has freed the space of removed data. Any
// other server can have temporary files, whose deletions would postpone an ENOSPC without end.
func (t *Table) recordReleasedSpace(mirrors []recovery.Mirror, byteCount uint64) {
	for _, mirror := range mirrors {
		if t.isOnFullServer(mirror) {
			t.registry.RecordReleasedSpace(mirror.Store, byteCount)
		}
	}
}
