package layout

import (
	"slices"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// Every change of the size recalls the read layouts, and a recall beside a write layout leaves a mark.
// A Linux host therefore gives up its read layout before it gets a write layout, which also serves reads.
// NFS4ERR_BAD_STATEID makes it do so without a LAYOUTRETURN, for which an exiting process would not wait.

// discardReadLayout precedes the LAYOUTGET of a flush, and reports whether that must get NFS4ERR_BAD_STATEID.
// The layout ends with the host's next attempt, which has no layout stateid. It may unlock entry meanwhile.
func (m *Manager) discardReadLayout(entry *filestate.Entry, client clientstate.Key, hasLayoutStateID bool) bool {
	layout := entry.Layouts[client]
	isDiscardable := func() bool {
		return layout != nil && layout.HasRead && findLayoutGrant(entry, client) == nil && layout.Returned == nil && !layout.MayBeShared
	}
	if !isDiscardable() {
		return false
	}
	if !hasLayoutStateID {
		if layout.RefusedGrantCount == layout.GrantCount {
			m.removeLayout(entry, client)
		}
		return false
	}
	// No recall could cancel a read at a hung server afterwards.
	record := m.getLayoutRecord(client, entry.File.ID)
	m.Files.Suspend(entry)
	hasHungServer := slices.ContainsFunc(record.stores, func(store object.StoreID) bool { return !m.probeServer(store) })
	m.Files.Resume(entry)
	if entry.Layouts[client] == layout && (hasHungServer || !isDiscardable()) {
		return false
	}
	layout.RefusedGrantCount = layout.GrantCount
	return true
}
