package layout

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/mds/filestate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// ReturnUndeliveredGrant ends an intent from before the restart whose layout client never received.
// It does what the client would have done, so the file is verified like any other, and not repaired.
func (m *Manager) ReturnUndeliveredGrant(client clientstate.Key, file object.FileID) {
	m.notifyFile(file, func(entry *filestate.Entry) {
		entry.File.ReclaimOpen(client)
		entry.File.CompleteReclaim(client)
		entry.File.ReturnIntent(client)
	})
}
