package layout

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// RecordStateRecovery implements nfsserver.Layouts. As during a reclaim, an exiting process gives up its flush then.
func (m *Manager) RecordStateRecovery(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { m.markPossibleInterruption(entry, client) })
}

// RecordReconnect implements nfsserver.Layouts. It delays only other hosts' changes, as a reclaim does.
func (m *Manager) RecordReconnect(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) { m.delayChangesAfterReclaim(entry, client) })
}
