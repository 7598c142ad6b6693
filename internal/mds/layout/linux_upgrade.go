package layout

import (
	"slices"
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/nfs4"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// A Linux host gives up its read layout before it gets a write layout, which also serves reads. Otherwise every
// change of the size would recall both, and concurrent flushes would each get a grant that cancels the other's writes.
// NFS4ERR_BAD_STATEID makes it do so without a LAYOUTRETURN, for which an exiting process would not wait.

// discardReadLayout precedes every LAYOUTGET, and returns any status with which Linux must repeat it.
// The layout ends with the first attempt that has no layout stateid. It may unlock entry meanwhile.
func (m *Manager) discardReadLayout(entry *filestate.Entry, client clientstate.Key, args *nfs4.LayoutGetArgs) error {
	if !m.Sessions.IsLinuxClient(client) || args.Length == nfs4.LengthToEOF {
		return nil
	}
	id, state := parseStateID(args.StateID), m.getClient(client)
	if layout := findDiscardableLayout(entry, client); layout != nil && id == 0 && layout.RefusedGrantCount == layout.GrantCount {
		m.removeLayout(entry, client)
	} else if layout != nil && id == layout.ID && args.IOMode == nfs4.IOModeReadWrite && m.probeLayoutServers(entry, client) && findDiscardableLayout(entry, client) == layout {
		if state.recordDiscardedLayout(id) {
			layout.RefusedGrantCount = layout.GrantCount
			return nfs4.ErrBadStateID
		}
	}
	if _, isDiscarded := state.discardedLayouts.Load(id); isDiscarded {
		// NFS4ERR_BAD_STATEID would now run the host's state manager, during which exiting processes skip their flushes.
		return nfs4.ErrOldStateID
	}
	return nil
}

// recordDiscardedLayout records that the host gives up the layout with id, and reports whether that is new.
func (c *clientState) recordDiscardedLayout(id uint64) bool {
	_, wasDiscarded := c.discardedLayouts.LoadOrStore(id, nil)
	if !wasDiscarded {
		time.AfterFunc(holdTimeout, func() { c.discardedLayouts.Delete(id) })
	}
	return !wasDiscarded
}

func findDiscardableLayout(entry *filestate.Entry, client clientstate.Key) *filestate.Layout {
	layout := entry.Layouts[client]
	if layout == nil || !layout.HasRead || findLayoutGrant(entry, client) != nil || layout.Returned != nil || layout.MayBeShared {
		return nil
	}
	return layout
}

// probeLayoutServers reports whether every server of the layout of client answers. No recall
// could cancel a read of a discarded layout at a hung server. It unlocks entry meanwhile.
func (m *Manager) probeLayoutServers(entry *filestate.Entry, client clientstate.Key) bool {
	record := m.getLayoutRecord(client, entry.File.ID)
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	return !slices.ContainsFunc(record.stores, func(store object.StoreID) bool { return !m.probeServer(store) })
}
