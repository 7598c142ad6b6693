package nfsserver

import "github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"

// RecordTakeover precedes a change of a file's permissions from those of before to those of after, and finish follows it.
// It keeps the opens reclaimable that checkReclaimPermission would refuse afterwards.
func (s *Server) RecordTakeover(before, after *namespace.Inode) (finish func()) {
	if before.Type != namespace.TypeRegular || getUnprivilegedAccess(before)&^getUnprivilegedAccess(after) == 0 {
		return func() {}
	}
	// The first record is durable before the change. The second covers the opens during it.
	s.opens.RecordOpens(before.ID, getUnprivilegedAccess(before))
	return func() { s.opens.RecordOpens(before.ID, 0) }
}
