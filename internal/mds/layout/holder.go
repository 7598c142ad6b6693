package layout

import (
	"github.com/marrick-sequencing/mirrorfs/internal/mds/clientstate"
	"github.com/marrick-sequencing/mirrorfs/internal/protocol/object"
)

// HoldsLayout implements nfsserver.Layouts.
func (m *Manager) HoldsLayout(client clientstate.Key, file object.FileID) bool {
	entry, err := m.Files.Lock(file)
	if err != nil {
		return false
	}
	defer m.Files.Unlock(entry)
	return entry.Layouts[client] != nil || entry.File.HasIntent() && entry.File.Intent.Client == client
}
