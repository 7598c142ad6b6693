package openstate

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// MayBeMappedElsewhere reports whether a mount other than client has an open of a file with both access modes.
func (t *Table) MayBeMappedElsewhere(client clientstate.Key, id object.FileID) bool {
	f := t.lockFile(id)
	defer t.unlockFile(f)
	return f.hadWriter && f.collectAccess(func(h *holder, o *open) bool { return h.client != client && h.receivesPushes && o.access == ShareBoth }) != 0
}
