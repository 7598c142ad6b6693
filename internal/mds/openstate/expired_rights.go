package openstate

import (
	"cmp"
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// expiredRights is what the opens of an expired client have permitted. It lets that client open its files again,
// although their modes, owners or names have changed since the first opens.
type expiredRights struct {
	// rights is sorted by file.
	rights []expiredRight
	// subtreePath is the widest confinedOpens.subtreePath of rights.
	subtreePath string
	// relayedFiles is sorted, and holds the files whose write descriptors use no layout.
	relayedFiles []object.FileID
}

// expiredRight describes either the open of one user, or the confinedOpens of a file.
type expiredRight struct {
	file                   object.FileID
	uid                    uint32
	access, confinedAccess Share
	mayNeedRoot            bool
}

func (r *expiredRight) CodeXDR(c *xdr.Codec) {
	xdr.Uint64(c, &r.file)
	xdr.Uint32(c, &r.uid)
	xdr.Uint32(c, &r.access)
	xdr.Uint32(c, &r.confinedAccess)
	xdr.Bool(c, &r.mayNeedRoot)
}

func (e *expiredRights) CodeXDR(c *xdr.Codec) {
	xdr.Slice(c, &e.rights, maxExpiredRightCount)
	xdr.String(c, &e.subtreePath, maxSubtreePathLength)
	if c.HasMoreFields() {
		xdr.SliceFunc(c, &e.relayedFiles, maxExpiredRightCount, xdr.Uint64[object.FileID])
	}
}

// maxExpiredRightCount has room for each open of a client, for as many unreclaimed ones, and for the confinedOpens of their files.
const maxExpiredRightCount = 4 * MaxStateIDCount

// collectExpiredRights requires that files is sorted.
func (t *Table) collectExpiredRights(client clientstate.Key, files []object.FileID) (e expiredRights) {
	addConfined := func(id object.FileID, opens confinedOpens) {
		if opens.access == 0 {
			return
		}
		e.rights = append(e.rights, expiredRight{file: id, confinedAccess: opens.access})
		if e.subtreePath == "" || len(opens.subtreePath) < len(e.subtreePath) {
			e.subtreePath = opens.subtreePath
		}
	}
	for _, id := range files {
		t.visitHolder(client, id, func(_ *file, h *holder) {
			for _, o := range h.opens {
				e.rights = append(e.rights, expiredRight{file: id, uid: o.uid, access: o.access, mayNeedRoot: o.mayNeedRoot})
			}
			for _, right := range h.listUnreclaimedRights() {
				e.rights = append(e.rights, expiredRight{file: id, uid: right.uid, access: right.access, mayNeedRoot: right.mayNeedRoot})
			}
			if h.hasRelayedWrites() || h.unreclaimed != nil && h.relay == relayActive {
				e.relayedFiles = append(e.relayedFiles, id)
			}
			if h.unreclaimed != nil {
				addConfined(id, h.unreclaimed.confined)
			} else {
				addConfined(id, h.confined)
			}
		})
	}
	return e
}

// visitExpiredRights passes each right of the expired clients with ownerID in a file to visit, with its subtree path.
func (t *Table) visitExpiredRights(id object.FileID, ownerID string, visit func(right expiredRight, subtreePath string)) {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	if t.expired.countByFile[id] == 0 {
		return
	}
	for _, client := range t.expired.clients {
		if client.ownerID != ownerID {
			continue
		}
		index, _ := slices.BinarySearchFunc(client.rights, id, func(right expiredRight, id object.FileID) int { return cmp.Compare(right.file, id) })
		for ; index < len(client.rights) && client.rights[index].file == id; index++ {
			visit(client.rights[index], client.subtreePath)
		}
	}
}

// GetExpiredAccess returns the access that the user uid of the client with ownerID had when its state ended.
// Unless trustsRoot is set, it omits the opens with OpenRequest.MayNeedRoot.
func (t *Table) GetExpiredAccess(id object.FileID, ownerID string, uid uint32, trustsRoot bool) (access Share) {
	t.visitExpiredRights(id, ownerID, func(right expiredRight, _ string) {
		if right.uid == uid && (trustsRoot || !right.mayNeedRoot) {
			access |= right.access
		}
	})
	return access
}

// GetExpiredConfinedAccess is GetConfinedAccess for the expired client with ownerID.
func (t *Table) GetExpiredConfinedAccess(id object.FileID, ownerID, subtreePath string) (access Share) {
	t.visitExpiredRights(id, ownerID, func(right expiredRight, formerPath string) {
		if (export.Access{Path: subtreePath}).IncludesReads(export.Access{Path: formerPath}) {
			access |= right.confinedAccess
		}
	})
	return access
}

// HadRelayedWrites is HasRelayedWrites for the latest expired client with ownerID that had the file open.
func (t *Table) HadRelayedWrites(id object.FileID, ownerID string) (wasRelayed bool) {
	t.expired.mutex.Lock()
	defer t.expired.mutex.Unlock()
	if t.expired.countByFile[id] == 0 {
		return false
	}
	for _, client := range t.expired.clients {
		if client.ownerID == ownerID && slices.Contains(client.files, id) {
			_, wasRelayed = slices.BinarySearch(client.relayedFiles, id)
		}
	}
	return wasRelayed
}
