package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushbarrier"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkDeclaration serves an object.IndirectReportWriteBack. It withdraws the layouts of a host
// whose write-backs contradict its declaration linux-sync. It unlocks entry meanwhile.
func (m *Manager) checkDeclaration(entry *filestate.Entry, call object.IndirectCall) {
	file, client := entry.File.ID, entry.File.Intent.Client
	grant := flushquery.FindLayoutGrant(entry, client)
	// Each mirror reports the same write-back.
	if grant == nil || grant.Epoch != call.Epoch || len(grant.Locations) == 0 || grant.Locations[0].Store != call.ID.Store {
		return
	}
	// With sync, a page stays dirty after a store to a mapping, or a kill in a write that waited for a layout or a recovery.
	mayFollowKill := grant.IsForFlush && time.Since(grant.Time) < flushbarrier.WriteBackTimeout || entry.Barrier.Marks[client] != nil || entry.Barrier.Guards[client] != nil
	if mayFollowKill || time.Since(grant.Time) < object.WriteBackIdlePeriod || !m.marks.HasSyncMounts(client) {
		return
	}
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	if m.opens.HasMappableOpen(client, file) || m.opens.MayHaveSkippedFlush(client, file) || !m.getClient(client).writeBacks.RecordWriteBack(time.Now()) {
		return
	}
	m.Sessions.RecordMissingSync(client)
	m.Logger.Warn("a host with the export option linux-sync has a mount without sync, and is relayed from now on", "host", m.Sessions.GetHost(client), "file", file)
}
