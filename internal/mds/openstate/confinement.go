package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/auth/export"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/xdr"
)

// Any rename or removal, also of an ancestor, can take an open file out of the subtree of a confined host.
// After a restart, only a record shows that the host had opened the file there. Each of its opens is therefore durable.

// maxSubtreePathLength exceeds the length of every export rule.
const maxSubtreePathLength = 1 << 16

// confinedOpens is the access of the opens that a client has while its export rule has subtreePath.
type confinedOpens struct {
	access      Share
	subtreePath string
}

func (o *confinedOpens) CodeXDR(c *xdr.Codec) {
	xdr.Uint32(c, &o.access)
	xdr.String(c, &o.subtreePath, maxSubtreePathLength)
}

// recordConfinedOpen follows an OPEN of h. subtreePath is OpenRequest.SubtreePath.
func (t *Table) recordConfinedOpen(f *file, h *holder, subtreePath string) {
	if subtreePath == "" {
		return
	}
	addOpens := func(opens *confinedOpens) (isChanged bool) {
		previous := *opens
		*opens = confinedOpens{previous.access | h.getAccess(), subtreePath}
		return *opens != previous
	}
	isChanged := addOpens(&h.confined)
	if h.unreclaimed != nil {
		isChanged = addOpens(&h.unreclaimed.confined)
	}
	if isChanged {
		t.saveRecord(f, h)
	}
}

// GetConfinedAccess returns the access that client may reclaim because it has opened a file within subtreePath.
func (t *Table) GetConfinedAccess(client clientstate.Key, id object.FileID, subtreePath string) (access Share) {
	t.visitHolder(client, id, func(_ *file, h *holder) {
		if h.unreclaimed != nil && (export.Access{Path: subtreePath}).IncludesReads(export.Access{Path: h.unreclaimed.confined.subtreePath}) {
			access = h.unreclaimed.confined.access
		}
	})
	return access
}
