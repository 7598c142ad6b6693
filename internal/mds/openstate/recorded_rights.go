package openstate

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Two kinds of plain open are durable, because the next term needs them before their reclaim, or without one. The open of
// a user who may have lost the permission becomes an expiredRight. The write open of a program excludes its execution.

// recordedRight is the durable form of such an open.
type recordedRight struct {
	uid         uint32
	access      Share
	mayNeedRoot bool
}

func (r *recordedRight) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &r.uid)
	xdr.Uint32(c, &r.access)
	xdr.Bool(c, &r.mayNeedRoot)
}

// addRight adds the recorded access of o to rights, unless they have it or are full.
func addRight(rights []recordedRight, o *open) []recordedRight {
	right := recordedRight{uid: o.uid, access: o.recordedAccess, mayNeedRoot: o.mayNeedRoot}
	if right.access == 0 || len(rights) == MaxStateIDCount || slices.Contains(rights, right) {
		return rights
	}
	return append(rights, right)
}

// RecordRights makes those opens of a file durable. The user ownerUID can always open it again, and root's opens end with its rights.
func (t *Table) RecordRights(id object.FileID, ownerUID uint32, isExecutable bool) {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	for _, h := range f.holderByClient {
		isChanged := false
		for _, o := range h.opens {
			if o.recordedAccess != o.access && (o.uid != ownerUID && !o.mayNeedRoot || isExecutable && o.access&ShareWrite != 0) {
				if o.recordedAccess, isChanged = o.access, true; h.unreclaimed != nil {
					h.unreclaimed.rights = addRight(h.unreclaimed.rights, o)
				}
			}
		}
		if isChanged {
			t.saveRecord(f, h)
		}
	}
}

// GetRecordedUserAccess returns the access that the user uid of client had before the restart without root's rights, as far as RecordRights has saved it.
func (t *Table) GetRecordedUserAccess(client clientstate.Key, id object.FileID, uid uint32) (access Share) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		for _, right := range h.listUnreclaimedRights() {
			if right.uid == uid && !right.mayNeedRoot {
				access |= right.access
			}
		}
	})
	return access
}

func (h *holder) listUnreclaimedRights() []recordedRight {
	if h.unreclaimed == nil {
		return nil
	}
	return h.unreclaimed.rights
}

// hasUnreclaimedWriter reports whether a client other than client may reclaim a write open that RecordRights has saved.
func (f *file) hasUnreclaimedWriter(client clientstate.Key) bool {
	return slices.ContainsFunc(f.recorded, func(h *holder) bool {
		return h.client != client && slices.ContainsFunc(h.listUnreclaimedRights(), func(right recordedRight) bool { return right.access&ShareWrite != 0 })
	})
}
