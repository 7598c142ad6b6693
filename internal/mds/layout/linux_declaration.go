package layout

import (
	"time"

	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/linux/flushquery"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// checkDeclaration serves an object.IndirectReportWriteBack, and reports whether the mirror should probe that write-back.
// It withdraws the layouts of a host whose repetitions contradict its declaration linux-sync. It unlocks entry meanwhile.
func (m *Manager) checkDeclaration(entry *filestate.Entry, call object.IndirectCall) (needsProbe bool) {
	file, client := entry.File.ID, entry.File.Intent.Client
	grant := flushquery.FindLayoutGrant(entry, client)
	// Each mirror reports the same write-back.
	if grant == nil || grant.Epoch != call.Epoch || len(grant.Locations) == 0 || grant.Locations[0].Store != call.ID.Store {
		return false
	}
	// The write-back of a killed write can be the first use of a grant.
	isNewGrant := time.Since(grant.Time) < object.WriteBackIdlePeriod
	if isNewGrant || entry.Barrier.Marks[client] != nil || !m.marks.HasSyncMounts(client) {
		return false
	}
	m.Files.Suspend(entry)
	defer m.Files.Resume(entry)
	switch writeBacks := &m.getClient(client).writeBacks; {
	case m.opens.HasMappableOpen(client, file): // The option does not cover stores to a mapping.
	case call.FollowsProbe:
		if writeBacks.RecordLateRepetition(time.Now()) {
			m.Sessions.RecordMissingSync(client)
			m.Logger.Warn("a host with the export option linux-sync has a mount without sync, and is relayed from now on", "host", m.Sessions.GetHost(client), "file", file)
		}
	// The page of a write that was killed in a recovery also waits for the write-back.
	case !m.opens.MayHaveSkippedFlush(client, file) && writeBacks.AdmitProbe(time.Now()):
		m.opens.ProtectKilledWrite(client, file)
		return true
	}
	return false
}
