package nfsserver

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/namespace"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/openstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RecordTakeover precedes a change of a file's permissions from those of before to those of after, and finish follows it.
// It keeps the opens reclaimable that checkReclaimPermission would refuse afterwards, and calls openstate.Table.RecordRights.
func (s *Server) RecordTakeover(before, after *namespace.Inode) (finish func()) {
	if before.Type != namespace.TypeRegular {
		return func() {}
	}
	formerAccess := getUnprivilegedAccess(before)
	isTakeover := formerAccess&^getUnprivilegedAccess(after) != 0
	recordOpens := func(unknownAccess openstate.Share) {
		if s.opens.RecordRights(before.ID, after.UID, isExecutable(after)); isTakeover {
			s.opens.RecordOpens(before.ID, unknownAccess)
		}
	}
	// The first record is durable before the change. The second covers the opens during it.
	recordOpens(formerAccess)
	return func() { recordOpens(0) }
}

func isExecutable(inode *namespace.Inode) bool { return inode.Mode&0o111 != 0 }

// recordRights follows the registration of an open, so that either it or RecordTakeover sees a concurrent change of the permissions.
func (o *opening) recordRights(file object.FileID) {
	inode, err := o.view.GetInode(file)
	if err != nil {
		return // The file of an open is never deleted, and another error ends the term.
	}
	if o.request.Access&openstate.ShareWrite != 0 && isExecutable(&inode) ||
		!o.request.MayNeedRoot && o.credentials.UID != inode.UID && checkDataPermission(o.credentials, &inode, o.request.Access, true) != nil {
		o.opens.RecordRights(file, inode.UID, isExecutable(&inode))
	}
}
